#include "services/cache_control.h"

#include <absl/functional/function_ref.h>
#include <sys/stat.h>

#include <array>
#include <future>
#include <numeric>
#include <thread>

#include "base/backoff.h"
#include "base/file.h"
#include "base/origin_generation.h"
#include "base/status.h"
#include "capsule/client.h"
#include "capsule/services/cache_origin.h"
#include "client/program_callback.h"
#include "client_limits/limits.h"
#include "security/crypto.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// In microseconds, 12.7 days.
constexpr Word kGenerationStep = Word{1} << 40;
static_assert(std::chrono::microseconds(kGenerationStep) > 11 * kMaxCacheAge);
// Keeps a state below the key tags.
constexpr Word kMaxGeneration = Word{1} << 60;
// With more inherited slots, an origin frees them and treats their writes as unregistered.
constexpr uint32_t kMaxInheritedSlotCount = kCacheControlWordCount - kFirstSlotIndex - 16;

bool IsRegistration(Word slot_word) { return (slot_word & kFingerprintMask) != 0; }

// Exceeds `last_generation` by over half a step. The low bits are the epoch, which a recovery never
// reuses, so the result is unique even if the store has lost an earlier generation.
Word ComputeNextGeneration(Word last_generation, uint32_t epoch) {
  return ((last_generation + kGenerationStep / 2) / kGenerationStep + 1) * kGenerationStep + epoch;
}

// Names the boot, the network namespace and `address`, which only one socket at a time can have.
std::string MakeSocketId(Address address) {
  std::string boot_id = ReadFile("/proc/sys/kernel/random/boot_id").value_or("");
  std::erase_if(boot_id, [](char character) { return character == '-' || character == '\n'; });
  struct stat status{};
  if (address.port == 0 || boot_id.empty() || stat("/proc/thread-self/ns/net", &status) != 0)
    return "";
  return fmt::format("{}/{:x}/{:x}:{:x}", boot_id, status.st_ino, address.ip, address.port);
}

class SocketTakeoverIo final : public TakeoverIo {
 public:
  SocketTakeoverIo(const Allocation& allocation, Channel& channel)
      : allocation_(allocation), channel_(channel) {}

  bool Submit(const Program& program, const Request& request) override {
    return channel_.Submit(allocation_, program, request);
  }
  TimePoint GetTime() const override { return Clock::now(); }
  void Sleep(Duration duration) override { std::this_thread::sleep_for(duration); }

  void WaitForCompletions(absl::FunctionRef<void(const Completion&)> handle_completion) override {
    while (channel_.GetPendingCount() > 0) {
      std::ranges::for_each(channel_.Poll(kCacheControlTimeout), handle_completion);
    }
  }

  absl::Status ChangeOrigin(const OriginChange& change, TimePoint deadline) override {
    const auto promise = std::make_shared<std::promise<absl::Status>>();
    std::future<absl::Status> result = promise->get_future();
    allocation_.RequestUpdate(
        {.marks_managed = true, .origin = change},
        client::LibraryCallback<absl::Status>{
            [promise](const absl::Status& status) { promise->set_value(status); }});
    if (result.wait_until(deadline) != std::future_status::ready) {
      return absl::UnavailableError("no allocator has answered");
    }
    absl::Status status = result.get();
    // The handle's watch may be behind.
    if (!status.ok()) allocation_.ConfirmRecord(Clock::now());
    return status;
  }

 private:
  const Allocation& allocation_;
  Channel& channel_;
};

// The steps of TakeOverCache.
class TakeoverRun {
 public:
  TakeoverRun(TakeoverIo& io, const Allocation& allocation, std::string socket_id, Word secret)
      : io_(io),
        allocation_(allocation),
        result_{.socket_id = std::move(socket_id),
                .slot_sequence = 1 + (MixWord(secret) >> 27),
                .secret = secret} {}

  absl::StatusOr<Takeover> Run() {
    // A silent switch fails the call here, before the earlier origin is fenced.
    CAPSULE_ASSIGN_OR_RETURN(const SwapResult owner_read, SwapWord(kOwnerIndex, 0, 0));
    result_.epoch = owner_read.epoch;
    const Word owner = owner_read.found;
    CAPSULE_ASSIGN_OR_RETURN(const AllocationSpec earlier_spec, RaiseGeneration(owner));
    CAPSULE_ASSIGN_OR_RETURN(const Word predecessor, ClaimOwnership(owner));
    // The origins of release 0.2 left no generation in the record.
    is_first_origin_ = earlier_spec.origin_generation == kNoOriginGeneration && predecessor == 0 &&
                       result_.epoch == 1;
    if (!is_first_origin_) {
      CAPSULE_RETURN_IF_ERROR(FenceSlots(/*keep_registrations=*/true));
      CAPSULE_RETURN_IF_ERROR(WaitForLease(earlier_spec));
      // Frees the slots that the predecessor has cleared meanwhile.
      CAPSULE_RETURN_IF_ERROR(FenceSlots(/*keep_registrations=*/true));
    }
    const bool lacks_slots = CountRegistrations() > kMaxInheritedSlotCount;
    CAPSULE_RETURN_IF_ERROR(PublishGeneration(lacks_slots));
    if (lacks_slots) CAPSULE_RETURN_IF_ERROR(FenceSlots(/*keep_registrations=*/false));
    result_.lease_start_time = io_.GetTime();
    CAPSULE_RETURN_IF_ERROR(CheckOwnership());

    const uint32_t free_count = kCacheControlWordCount - kFirstSlotIndex - CountRegistrations();
    for (uint32_t index = kFirstSlotIndex; index < kCacheControlWordCount; ++index) {
      auto& slots = IsRegistration(words_[index]) ? result_.inherited_slots : result_.own_slots;
      slots.push_back({index, words_[index]});
    }
    result_.own_slots.resize(free_count / 2);
    result_.has_unregistered_writes = words_[kCompletenessIndex] != kAllWritesRegistered;
    return result_;
  }

 private:
  // Afterwards no earlier origin can renew its lease at the allocators. Returns the replaced spec.
  absl::StatusOr<AllocationSpec> RaiseGeneration(Word owner) {
    const std::string id = FormatAllocationId(allocation_.GetId());
    const TimePoint deadline = io_.GetTime() + kCacheControlTimeout;
    Backoff backoff(kCacheControlRetryDelay, client::kMaxCallRetryDelay);
    while (true) {
      AllocationSpec spec = allocation_.GetInfo().spec;
      // The switch is ahead of the record after a recovery or an origin of release 0.2.
      const Word last_generation = std::max(owner, spec.origin_generation);
      if (last_generation >= kMaxGeneration) {
        return MakeError(
            absl::StatusCode::kOutOfRange,
            "allocation {} has had about {} origins, which is the limit; create a new cache", id,
            kMaxGeneration / kGenerationStep);
      }
      result_.generation = ComputeNextGeneration(last_generation, result_.epoch);
      const absl::Status status = io_.ChangeOrigin(
          {spec.origin_generation, result_.generation, result_.socket_id}, deadline);
      if (status.ok()) return spec;
      if (!(absl::IsAborted(status) || absl::IsUnavailable(status)) || io_.GetTime() >= deadline) {
        return MakeError(status.code(),
                         "the new origin of allocation {} could not be recorded at the allocators "
                         "({}); serve again",
                         id, GetMessage(status));
      }
      io_.Sleep(backoff.TakeDelay());
    }
  }

  // OK, after a delay, if the capsule of the failed `completion` is to be sent again.
  absl::Status WaitForRetry(const Completion& completion, TimePoint deadline) {
    if (completion.outcome == Outcome::kFaulted || completion.outcome >= Outcome::kRejected ||
        io_.GetTime() > deadline) {
      return ToStatus(completion);
    }
    io_.Sleep(kCacheControlRetryDelay);
    return absl::OkStatus();
  }

  struct SwapResult {
    Word found = 0;
    uint32_t epoch = 0;
  };

  absl::StatusOr<SwapResult> SwapWord(uint32_t index, Word expected, Word desired) {
    const TimePoint deadline = io_.GetTime() + kCacheControlTimeout;
    while (true) {
      std::optional<SwapResult> result;
      Completion failure = {.outcome = Outcome::kUnavailable};
      if (MakeControlSwap({index, expected, desired}).Submit(io_, 0)) {
        io_.WaitForCompletions([&](const Completion& completion) {
          if (completion.IsOk()) result = {completion.results[0], completion.epoch};
          failure = completion;
        });
      }
      if (result) return *result;
      CAPSULE_RETURN_IF_ERROR(WaitForRetry(failure, deadline));
    }
  }

  // Returns the previous owner. The owner word only rises, so no generation owns an epoch twice.
  absl::StatusOr<Word> ClaimOwnership(Word expected) {
    while (true) {
      CAPSULE_ASSIGN_OR_RETURN(const SwapResult swap,
                               SwapWord(kOwnerIndex, expected, result_.generation));
      const Word found = swap.found;
      if (swap.epoch != result_.epoch || found > result_.generation)
        return MakeInterruptionError(swap.epoch);
      // An attempt that got no answer may have written the new generation already.
      if (found == expected || found == result_.generation) return expected;
      expected = found;
    }
  }

  absl::Status CheckOwnership() {
    CAPSULE_ASSIGN_OR_RETURN(const SwapResult swap, SwapWord(kOwnerIndex, 0, 0));
    return swap.found == result_.generation ? absl::OkStatus() : MakeInterruptionError(swap.epoch);
  }

  absl::Status MakeInterruptionError(uint32_t epoch) const {
    return MakeError(absl::StatusCode::kAborted, "allocation {} got {} while this origin started",
                     FormatAllocationId(allocation_.GetId()),
                     epoch == result_.epoch ? "another origin" : "a new epoch");
  }

  // Atomically replaces each word from `begin_index` up to `end_index` by `update(index, word)`,
  // which must be idempotent.
  absl::Status UpdateWords(uint32_t begin_index, uint32_t end_index,
                           absl::FunctionRef<Word(uint32_t, Word)> update) {
    std::vector<uint32_t> indexes(end_index - begin_index);
    std::iota(indexes.begin(), indexes.end(), begin_index);
    TimePoint deadline = io_.GetTime() + kCacheControlTimeout;
    while (!indexes.empty()) {
      const size_t remaining_count = indexes.size();
      std::erase_if(indexes, [&](uint32_t index) {
        return MakeControlSwap({index, words_[index], update(index, words_[index])})
            .Submit(io_, index);
      });
      std::optional<Completion> failure;
      io_.WaitForCompletions([&](const Completion& completion) {
        const uint32_t index = completion.tag;
        if (!completion.IsOk()) {
          failure = completion;
        } else if (std::exchange(words_[index], completion.results[0]) == completion.results[0]) {
          words_[index] = update(index, words_[index]);
          return;
        }
        indexes.push_back(index);
      });
      // Under a rate limit, all words together may take longer than one timeout.
      if (indexes.size() < remaining_count) deadline = io_.GetTime() + kCacheControlTimeout;
      if (failure) CAPSULE_RETURN_IF_ERROR(WaitForRetry(*failure, deadline));
      // A word that a successor wrote must never become the expected value of a swap.
      CAPSULE_RETURN_IF_ERROR(CheckOwnership());
    }
    return absl::OkStatus();
  }

  absl::Status FenceSlots(bool keep_registrations) {
    return UpdateWords(kFirstSlotIndex, kCacheControlWordCount, [&](uint32_t, Word word) {
      return keep_registrations && IsRegistration(word) ? word | kInheritedBit
                                                        : MakeSlotWord(result_.slot_sequence, 0);
    });
  }

  uint32_t CountRegistrations() const {
    return std::ranges::count_if(std::span(words_).subspan(kFirstSlotIndex), IsRegistration);
  }

  // Requires that the generation is raised and the slots are fenced, so that no lease is renewed.
  absl::Status WaitForLease(const AllocationSpec& earlier_spec) {
    const bool has_same_socket =
        !result_.socket_id.empty() && earlier_spec.origin_socket_id == result_.socket_id;
    for (const TimePoint end_time = io_.GetTime() + kLeaseExpiryDelay; io_.GetTime() < end_time;
         io_.Sleep(kCacheControlRetryDelay)) {
      CAPSULE_RETURN_IF_ERROR(
          UpdateWords(kHolderIndex, kHolderIndex + 1, [](uint32_t, Word word) { return word; }));
      const Word holder = words_[kHolderIndex];
      if ((holder & kReleasedBit) != 0) break;
      // The holder gets no more requests, because this origin has its socket.
      if (has_same_socket && holder == earlier_spec.origin_generation) break;
    }
    return absl::OkStatus();
  }

  absl::Status PublishGeneration(bool lacks_slots) {
    return UpdateWords(0, kFirstSlotIndex, [&](uint32_t index, Word word) {
      if (index == kOwnerIndex || index == kUnusedIndex) return word;
      const bool is_complete = index == kCompletenessIndex && !lacks_slots &&
                               (word == kAllWritesRegistered || (word == 0 && is_first_origin_));
      return is_complete ? kAllWritesRegistered : result_.generation;
    });
  }

  TakeoverIo& io_;
  const Allocation& allocation_;
  bool is_first_origin_ = false;
  // What the switch is expected to hold.
  std::array<Word, kCacheControlWordCount> words_{};
  Takeover result_;
};

}  // namespace

CacheCapsule MakeControlSwap(const ControlSwap& swap) {
  static const Program& program = GetSharedProgram(R"(
    .array    control
    .argument index, expected, desired
    .result   found
      cas found, control[index], expected, desired
      reply)");
  return {.program = &program,
          .arguments = {swap.index, swap.expected, swap.desired},
          .argument_count = 3,
          .is_follow_up = true};
}

absl::StatusOr<Takeover> RunTakeover(TakeoverIo& io, const Allocation& allocation,
                                     std::string socket_id, Word secret) {
  return TakeoverRun(io, allocation, std::move(socket_id), secret).Run();
}

absl::StatusOr<Takeover> TakeOverCache(const Allocation& allocation, Address endpoint_address) {
  CAPSULE_ASSIGN_OR_RETURN(const auto channel,
                           Channel::Open({.local_address = {endpoint_address.ip, 0}}));
  SocketTakeoverIo io(allocation, *channel);
  return RunTakeover(io, allocation, MakeSocketId(endpoint_address), GenerateRandomUint64());
}

}  // namespace capsule::services
