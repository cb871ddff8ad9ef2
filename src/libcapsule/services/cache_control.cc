#include "services/cache_control.h"

#include <absl/functional/function_ref.h>
#include <ifaddrs.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <future>
#include <numeric>
#include <random>
#include <thread>

#include "base/status.h"
#include "capsule/client.h"
#include "capsule/services/cache_origin.h"
#include "client_limits/limits.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// In microseconds, 12.7 days.
constexpr Word kGenerationStep = Word{1} << 40;
static_assert(std::chrono::microseconds(kGenerationStep) > 11 * kMaxCacheAge);
// A random addend tells apart the origins that claimed the same step in different epochs.
constexpr Word kMaxRandomAddend = kGenerationStep / 8;
// Keeps a state below the key tags.
constexpr Word kMaxGeneration = Word{1} << 60;
// With more inherited slots, an origin frees them and treats their writes as unregistered.
constexpr uint32_t kMaxInheritedSlotCount = kCacheControlWordCount - kFirstSlotIndex - 16;
// For the record after a handover, during which the cache has no origin.
constexpr std::chrono::milliseconds kHandoverRecordTimeout{200};

constexpr int kHostTagShift = 48;

bool IsRegistration(Word slot_word) { return (slot_word & kFingerprintMask) != 0; }

bool IsFirstEndpoint(const Allocation& allocation, Address address) {
  const std::vector<std::string> endpoints = allocation.GetInfo().spec.endpoints;
  return !endpoints.empty() && endpoints[0] == address.ToString();
}

bool IsInterfaceIp(uint32_t ip) {
  bool is_found = ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return is_found;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    is_found |= address != nullptr && address->sin_family == AF_INET &&
                Address::FromSockaddr(*address).ip == ip;
  }
  freeifaddrs(interfaces);
  return is_found;
}

// A nonzero hash of the network namespace, in which only one socket at a time has an address.
// Random if that is unknown.
Word ComputeHostTag() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat status{};
  const bool is_known = !boot_id.empty() && stat("/proc/thread-self/ns/net", &status) == 0;
  return 1 + (is_known ? ComputeDigest(boot_id, status.st_ino)[0] : std::random_device()()) %
                 UINT16_MAX;
}

struct UpdateResult {
  absl::Status status;
  // The handle has no open Client. The allocators use the same code in a cell that lacks switches.
  bool lacks_client = false;
};

// Raises metadata_version by 1, unless another update comes first. The update may still take effect
// after `deadline`.
UpdateResult RaiseMetadataVersion(const Allocation& allocation, TimePoint deadline,
                                  const std::shared_ptr<OwnVersions>& own_versions) {
  const AllocationSpec spec = allocation.GetInfo().spec;
  const auto promise = std::make_shared<std::promise<UpdateResult>>();
  std::future<UpdateResult> result = promise->get_future();
  allocation.RequestUpdate(
      {.metadata = spec.metadata, .expected_metadata_version = spec.metadata_version},
      [promise, own_versions, version = spec.metadata_version + 1,
       caller_id = std::this_thread::get_id()](const absl::Status& status) {
        if (status.ok()) own_versions->AddVersion(version);
        // An answer of the allocators arrives on the thread of the Client.
        const bool is_local = std::this_thread::get_id() == caller_id;
        promise->set_value({status, is_local && absl::IsFailedPrecondition(status)});
      });
  if (result.wait_until(deadline) == std::future_status::ready) return result.get();
  return {absl::UnavailableError("no allocator has answered")};
}

// The switch's record of a takeover is lost with its epoch, and the endpoints need not have
// changed. An origin renews no lease at the allocator after two updates; see TrackFirstEndpoint.
// Returns false if the handle has no Client.
absl::StatusOr<bool> RecordTakeoverAtAllocator(const Allocation& allocation,
                                               const std::shared_ptr<OwnVersions>& own_versions,
                                               Duration timeout = kCacheControlTimeout) {
  const TimePoint deadline = Clock::now() + timeout;
  for (uint32_t update_count = 0; update_count < kTakeoverUpdateCount;) {
    const auto [status, lacks_client] = RaiseMetadataVersion(allocation, deadline, own_versions);
    if (lacks_client) return false;
    const bool can_retry = absl::IsAborted(status) || absl::IsUnavailable(status);
    if (status.ok()) {
      ++update_count;
    } else if (can_retry && Clock::now() < deadline) {
      std::this_thread::sleep_for(kCacheControlRetryDelay);
    } else {
      return MakeError(status.code(),
                       "the new origin of allocation {} could not be recorded at the allocators "
                       "({}); serve again",
                       FormatAllocationId(allocation.GetId()), GetMessage(status));
    }
  }
  return true;
}

// The steps of TakeOverCache.
class TakeoverRun {
 public:
  TakeoverRun(const Allocation& allocation, Channel& channel, Address endpoint_address)
      : allocation_(allocation), channel_(channel) {
    result_.local_address = endpoint_address;
    if (const auto address = FindRegisteredAddress(allocation.GetInfo().spec, endpoint_address)) {
      result_.registered_address = *address;
      packed_address_ = ComputeHostTag() << kHostTagShift | Word{address->ip} << 16 | address->port;
    }
  }

  absl::StatusOr<Takeover> Run() {
    CAPSULE_ASSIGN_OR_RETURN(const Word predecessor, ClaimOwnership());
    if (predecessor == 0 && result_.epoch == 1) {
      // A clear empties the table too, so the first origin leaves a record for its successors.
      CAPSULE_ASSIGN_OR_RETURN(has_recorded_takeover_,
                               RecordTakeoverAtAllocator(allocation_, result_.own_versions));
      // An origin without a Client, or of release 0.2.0, leaves none, but the clear is counted.
      const AllocationSpec spec = allocation_.GetInfo().spec;
      may_be_first_origin_ = result_.own_versions->CountForeignVersions(0, spec.metadata_version) <
                             kTakeoverUpdateCount;
      is_first_origin_ = may_be_first_origin_ && spec.memory_change_count == 0;
    }
    if (!is_first_origin_) {
      CAPSULE_RETURN_IF_ERROR(FenceSlots(/*keep_registrations=*/true));
      CAPSULE_RETURN_IF_ERROR(WaitForLease());
      if ((words_[kHolderIndex] & kReleasedBit) == 0) {
        CAPSULE_RETURN_IF_ERROR(RequireTakeoverRecord());
      } else if (!IsAnyOriginRecorded()) {
        // A handover needs no allocator. After a failure, CacheOwnership completes the record.
        has_recorded_takeover_ =
            RecordTakeoverAtAllocator(allocation_, result_.own_versions, kHandoverRecordTimeout)
                .value_or(false);
      }
      // Frees the slots that the predecessor has cleared meanwhile.
      CAPSULE_RETURN_IF_ERROR(FenceSlots(/*keep_registrations=*/true));
    }
    const bool lacks_slots = CountRegistrations() > kMaxInheritedSlotCount;
    CAPSULE_RETURN_IF_ERROR(PublishGeneration(lacks_slots));
    if (lacks_slots) CAPSULE_RETURN_IF_ERROR(FenceSlots(/*keep_registrations=*/false));
    result_.lease_start_time = Clock::now();
    result_.metadata_version = allocation_.GetInfo().spec.metadata_version;
    result_.is_recorded = IsAnyOriginRecorded();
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
  bool IsAnyOriginRecorded() const {
    return has_recorded_takeover_ || result_.epoch > 1 ||
           allocation_.GetInfo().spec.metadata_version >= kTakeoverUpdateCount;
  }

  absl::Status RequireTakeoverRecord() {
    if (has_recorded_takeover_) return absl::OkStatus();
    CAPSULE_ASSIGN_OR_RETURN(has_recorded_takeover_,
                             RecordTakeoverAtAllocator(allocation_, result_.own_versions));
    // A handle without a Client must be able to serve a new cache that has been cleared.
    if (has_recorded_takeover_ || may_be_first_origin_) return absl::OkStatus();
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "allocation {} may have an earlier origin that has not handed over, and a "
                     "handle without an open Client cannot fence it at the allocators; serve a "
                     "handle from Client::OpenAllocation",
                     FormatAllocationId(allocation_.GetId()));
  }

  // OK, after a delay, if the capsule of the failed `completion` is to be sent again.
  static absl::Status WaitForRetry(const Completion& completion, TimePoint deadline) {
    if (completion.outcome == Outcome::kFaulted || completion.outcome >= Outcome::kRejected ||
        Clock::now() > deadline) {
      return ToStatus(completion);
    }
    std::this_thread::sleep_for(kCacheControlRetryDelay);
    return absl::OkStatus();
  }

  absl::StatusOr<Completion> SwapWord(uint32_t index, Word expected, Word desired) {
    const TimePoint deadline = Clock::now() + kCacheControlTimeout;
    while (true) {
      const Completion completion =
          MakeControlSwap({index, expected, desired}).Call(channel_, allocation_);
      if (completion.IsOk()) return completion;
      CAPSULE_RETURN_IF_ERROR(WaitForRetry(completion, deadline));
    }
  }

  // Returns the previous owner.
  absl::StatusOr<Word> ClaimOwnership() {
    // Forked processes would draw equal numbers from absl::BitGen.
    std::random_device random;
    std::uniform_int_distribution<Word> addends(1, kMaxRandomAddend);
    const Word increment = kGenerationStep + addends(random);
    result_.slot_sequence = addends(random);
    for (Word expected = 0; expected < kMaxGeneration;) {
      result_.generation = expected + increment;
      CAPSULE_ASSIGN_OR_RETURN(const Completion completion,
                               SwapWord(kOwnerIndex, expected, result_.generation));
      result_.epoch = completion.epoch;
      // An attempt that got no answer may have written the new generation already.
      const Word found = completion.results[0];
      if (found == expected || found == result_.generation) return expected;
      expected = found;
    }
    return MakeError(absl::StatusCode::kOutOfRange,
                     "allocation {} has had about {} origins, which is the limit; create a new "
                     "cache",
                     FormatAllocationId(allocation_.GetId()), kMaxGeneration / kGenerationStep);
  }

  absl::Status CheckOwnership() {
    CAPSULE_ASSIGN_OR_RETURN(const Completion completion, SwapWord(kOwnerIndex, 0, 0));
    if (completion.results[0] == result_.generation) return absl::OkStatus();
    return MakeError(absl::StatusCode::kAborted, "allocation {} got {} while this origin started",
                     FormatAllocationId(allocation_.GetId()),
                     completion.epoch == result_.epoch ? "another origin" : "a new epoch");
  }

  // Atomically replaces each word from `begin_index` up to `end_index` by `update(index, word)`,
  // which must be idempotent.
  absl::Status UpdateWords(uint32_t begin_index, uint32_t end_index,
                           absl::FunctionRef<Word(uint32_t, Word)> update) {
    std::vector<uint32_t> indexes(end_index - begin_index);
    std::iota(indexes.begin(), indexes.end(), begin_index);
    TimePoint deadline = Clock::now() + kCacheControlTimeout;
    while (!indexes.empty()) {
      const size_t remaining_count = indexes.size();
      std::erase_if(indexes, [&](uint32_t index) {
        return MakeControlSwap({index, words_[index], update(index, words_[index])})
            .Submit(channel_, allocation_, index);
      });
      std::optional<Completion> failure;
      while (channel_.GetPendingCount() > 0) {
        for (const Completion& completion : channel_.Poll(kCacheControlTimeout)) {
          const uint32_t index = completion.tag;
          if (!completion.IsOk()) {
            failure = completion;
          } else if (std::exchange(words_[index], completion.results[0]) == completion.results[0]) {
            words_[index] = update(index, words_[index]);
            continue;
          }
          indexes.push_back(index);
        }
      }
      // Under a rate limit, all words together may take longer than one timeout.
      if (indexes.size() < remaining_count) deadline = Clock::now() + kCacheControlTimeout;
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

  // Requires that the slots are fenced, because a registration renews the lease.
  absl::Status WaitForLease() {
    const TimePoint refusal_time = Clock::now() + kLeaseExpiryDelay;
    for (TimePoint end_time = TimePoint::max();;
         std::this_thread::sleep_for(kCacheControlRetryDelay)) {
      CAPSULE_RETURN_IF_ERROR(
          UpdateWords(kHolderIndex, kAddressIndex + 1, [](uint32_t, Word word) { return word; }));
      if ((words_[kHolderIndex] & kReleasedBit) != 0) return absl::OkStatus();
      const bool has_same_address =
          packed_address_ != 0 && GetHolderAddress() == result_.registered_address;
      const Word host_tag = (words_[kAddressIndex] ^ words_[kHolderIndex]) >> kHostTagShift;
      // On one host, the holder has closed its socket. Another host can get the address back.
      if (has_same_address && (host_tag == 0 || host_tag == packed_address_ >> kHostTagShift))
        return absl::OkStatus();
      // Endpoint 0 can renew its lease at the allocator, so the wait begins when that has changed,
      // or else with the record of the takeover.
      if (has_same_address || words_[kAddressIndex] == 0)
        CAPSULE_RETURN_IF_ERROR(RequireTakeoverRecord());
      if (!has_same_address && IsFirstEndpoint(allocation_, GetHolderAddress())) {
        if (Clock::now() >= refusal_time) break;
        end_time = TimePoint::max();
      } else {
        end_time = std::min(end_time, Clock::now() + kLeaseExpiryDelay);
        if (Clock::now() >= end_time) return absl::OkStatus();
      }
    }
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the earlier origin at {} does not answer and is still endpoint 0; register "
                     "the new origin as endpoint 0, then serve again",
                     GetHolderAddress().ToString());
  }

  Address GetHolderAddress() const {
    const Word packed_address = words_[kAddressIndex] ^ words_[kHolderIndex];
    return {static_cast<uint32_t>(packed_address >> 16), static_cast<uint16_t>(packed_address)};
  }

  absl::Status PublishGeneration(bool lacks_slots) {
    result_.address_word = result_.generation ^ packed_address_;
    return UpdateWords(0, kFirstSlotIndex, [&](uint32_t index, Word word) {
      if (index == kOwnerIndex) return word;
      if (index == kAddressIndex) return result_.address_word;
      const bool is_complete = index == kCompletenessIndex && !lacks_slots &&
                               (word == kAllWritesRegistered || (word == 0 && is_first_origin_));
      return is_complete ? kAllWritesRegistered : result_.generation;
    });
  }

  const Allocation& allocation_;
  Channel& channel_;
  // 0 unless the origin is endpoint 0.
  Word packed_address_ = 0;
  // Neither the switch nor the allocators have a record of an earlier origin.
  bool may_be_first_origin_ = false;
  bool is_first_origin_ = false;
  bool has_recorded_takeover_ = false;
  // What the switch is expected to hold.
  std::array<Word, kCacheControlWordCount> words_{};
  Takeover result_;
};

}  // namespace

void OwnVersions::AddVersion(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  versions_.push_back(version);
}

uint64_t OwnVersions::CountForeignVersions(uint64_t base_version, uint64_t version) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(versions_, [&](uint64_t own) { return own <= base_version; });
  return std::max(version, base_version) - base_version -
         std::ranges::count_if(versions_, [&](uint64_t own) { return own <= version; });
}

CacheCapsule MakeControlSwap(const ControlSwap& swap) {
  static const Program& program = GetSharedProgram(R"(
    .array    control
    .argument index, expected, desired
    .result   found
      cas found, control[index], expected, desired
      reply)");
  return {&program, {swap.index, swap.expected, swap.desired}, 3};
}

std::optional<Address> FindRegisteredAddress(const AllocationSpec& spec, Address local_address) {
  const absl::StatusOr<Address> address =
      Address::Parse(spec.endpoints.empty() ? "" : spec.endpoints[0]);
  if (!address.ok() || address->port != local_address.port) return std::nullopt;
  if (local_address.ip == 0 ? IsInterfaceIp(address->ip) : *address == local_address)
    return *address;
  return std::nullopt;
}

absl::StatusOr<Takeover> TakeOverCache(const Allocation& allocation, Address endpoint_address) {
  CAPSULE_ASSIGN_OR_RETURN(const auto channel,
                           Channel::Open({.local_address = {endpoint_address.ip, 0}}));
  return TakeoverRun(allocation, *channel, endpoint_address).Run();
}

}  // namespace capsule::services
