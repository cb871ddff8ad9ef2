#include "services/cache_generation.h"

#include <array>
#include <random>
#include <thread>

#include "base/status.h"
#include "capsule/services/cache_origin.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// In microseconds, 12.7 days. The excess over kMaxCacheAge covers a switch clock that is set back.
constexpr Word kGenerationStep = Word{1} << 40;
static_assert(std::chrono::microseconds(kGenerationStep) > 11 * kMaxCacheAge);
// A random addend tells apart the origins that claimed the same step in different epochs.
constexpr Word kMaxRandomAddend = kGenerationStep / 8;
// Keeps a state below the key tags.
constexpr Word kMaxGeneration = Word{1} << 60;
// Covers the start of a new epoch.
constexpr std::chrono::seconds kClaimTimeout{5};
constexpr std::chrono::milliseconds kClaimRetryDelay{10};

const Program& GetClaimProgram(std::string_view last_instruction) {
  return GetSharedProgram(fmt::format(R"(
    .array    generations
    .argument expected, generation
    .result   found
      cas found, generations[0], expected, generation
      {})",
                                      last_instruction));
}

}  // namespace

absl::StatusOr<CacheGeneration> CacheGeneration::Claim(const Allocation& allocation,
                                                       uint32_t local_ip) {
  CAPSULE_ASSIGN_OR_RETURN(const auto channel, Channel::Open({.local_address = {local_ip, 0}}));
  // Forked processes would draw equal numbers from absl::BitGen.
  std::random_device random;
  const Word increment =
      kGenerationStep + std::uniform_int_distribution<Word>(0, kMaxRandomAddend - 1)(random);
  const TimePoint deadline = Clock::now() + kClaimTimeout;
  for (Word expected = 0; expected < kMaxGeneration;) {
    const std::array arguments = {expected, expected + increment};
    const Completion completion = channel->Call(allocation, GetClaimProgram("reply"),
                                                {.arguments = arguments, .idempotent = true});
    if (!completion.IsOk()) {
      if (completion.outcome >= Outcome::kRejected || Clock::now() > deadline) {
        return ToStatus(completion);
      }
      std::this_thread::sleep_for(kClaimRetryDelay);
      continue;
    }
    // An attempt that got no answer may have written the new generation already.
    if (const Word found = completion.results[0]; found != expected && found != arguments[1]) {
      expected = found;
      continue;
    }
    CacheGeneration generation;
    generation.value_ = arguments[1];
    generation.claim_epoch_ = completion.epoch;
    const bool may_have_predecessor = expected != 0 || completion.epoch > 1;
    if (may_have_predecessor) generation.takeover_end_time_ = Clock::now() + kTakeoverDelay;
    return generation;
  }
  return MakeError(absl::StatusCode::kOutOfRange,
                   "allocation {} has had about {} origins, which is the limit; create a new cache",
                   FormatAllocationId(allocation.GetId()), kMaxGeneration / kGenerationStep);
}

void CacheGeneration::SubmitRestoration(Channel& channel, const Allocation& allocation,
                                        uint64_t tag) const {
  static const Program& program = GetClaimProgram("drop");
  const std::array<Word, 2> arguments = {0, value_};
  // The next miss repeats it if the channel is full or the capsule is lost.
  std::ignore = channel.Submit(allocation, program,
                               {.arguments = arguments, .tag = tag, .expect_reply = false});
}

}  // namespace capsule::services
