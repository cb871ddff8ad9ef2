#include "services/pool_repair.h"

#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "client_limits/limits.h"
#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"
#include "services/stored_pool.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

// A compare-and-swap of a pool word. With equal words it is a read.
struct WordSwap {
  Word index = 0;
  Word expected_word = 0;
  Word new_word = 0;
};

// Returns the word that each swap has found.
absl::StatusOr<std::vector<Word>> SwapWords(const Allocation& allocation, Channel& channel,
                                            const std::vector<WordSwap>& swaps) {
  const Program& program = GetSharedProgram(fmt::format(R"({}
    .argument index, expected, word
    .result   old
      cas old, pool[index], expected, word
      reply)",
                                                        kLoadBalancerDeclarations));
  std::vector<Word> words(swaps.size());
  std::vector<uint64_t> unsent_tags(swaps.size());
  std::iota(unsent_tags.begin(), unsent_tags.end(), 0);
  uint32_t throttled_count = 0;
  while (!unsent_tags.empty() || channel.GetPendingCount() > 0) {
    if (throttled_count > 0) std::this_thread::sleep_for(kThrottledUpdateDelay);
    const uint32_t window_size = throttled_count > 0 ? 1 : kMaxPendingCapsules;
    while (!unsent_tags.empty() && channel.GetPendingCount() < window_size) {
      const WordSwap& swap = swaps[unsent_tags.back()];
      const std::array arguments = {swap.index, swap.expected_word, swap.new_word};
      const Request request = {
          .arguments = arguments, .tag = unsent_tags.back(), .idempotent = true};
      if (!channel.Submit(allocation, program, request)) return MakeChannelFullError();
      unsent_tags.pop_back();
    }
    for (const Completion& completion : channel.Poll(std::chrono::seconds(1))) {
      if (completion.outcome == Outcome::kReplied) {
        throttled_count = 0;
        words[completion.tag] = completion.results[0];
      } else if (completion.outcome == Outcome::kThrottled &&
                 ++throttled_count <= kMaxConsecutiveThrottledCount) {
        unsent_tags.push_back(completion.tag);
      } else {
        return ToStatus(completion);
      }
    }
  }
  return words;
}

// Returns whether the handle has received every change so far.
bool WaitForRecord(const Allocation& allocation) {
  const TimePoint start_time = Clock::now();
  while (!allocation.ConfirmRecord(start_time)) {
    if (Clock::now() > start_time + kLaterPoolTimeout) return false;
    std::this_thread::sleep_for(kConflictRetryInterval);
  }
  return true;
}

// Whether a PoolUpdate would skip its writes because of a generation that may be wrong.
bool MayNeedRepair(Word complete_generation, const AllocationSpec& spec) {
  const Word generation = GetPoolGeneration(spec.metadata_version);
  return complete_generation > generation ||
         (complete_generation == generation && spec.memory_change_count > 0);
}

}  // namespace

absl::Status RepairPool(const Allocation& allocation, Channel& channel) {
  CAPSULE_ASSIGN_OR_RETURN(const auto generations,
                           SwapWords(allocation, channel, {{kPoolSlotCount}}));
  const Word complete_generation = generations[0];
  if (!MayNeedRepair(complete_generation, allocation.GetInfo().spec)) return absl::OkStatus();
  // True only for a handle without a Client, which cannot tell a later pool from a loaded one.
  if (allocation.ConfirmRecord(TimePoint::max())) return absl::OkStatus();

  std::vector<WordSwap> swaps(kPoolSlotCount);
  for (Word slot = 0; slot < kPoolSlotCount; ++slot) swaps[slot].index = slot;
  CAPSULE_ASSIGN_OR_RETURN(const auto words, SwapWords(allocation, channel, swaps));
  // After the reads, so that no word of this balancer's own pools is later than the record.
  if (!WaitForRecord(allocation)) return absl::OkStatus();
  const AllocationSpec spec = allocation.GetInfo().spec;
  const std::optional<Pool> pool = ParseStoredPool(spec.metadata);
  if (!pool) return absl::OkStatus();

  const Word generation = GetPoolGeneration(spec.metadata_version);
  const PoolSlots backends = AssignPoolSlots(pool->weights);
  swaps.clear();
  bool has_wrong_word = complete_generation > generation;
  for (Word slot = 0; slot < kPoolSlotCount; ++slot) {
    const Word word = generation + backends[slot] + 1;
    has_wrong_word |= words[slot] != word;
    if (words[slot] > word) swaps.push_back({slot, words[slot], word});
  }
  CAPSULE_RETURN_IF_ERROR(SwapWords(allocation, channel, swaps).status());
  if (!has_wrong_word || complete_generation < generation) return absl::OkStatus();
  // Last, so that the next call resumes an interrupted repair.
  return SwapWords(allocation, channel, {{kPoolSlotCount, complete_generation, 0}}).status();
}

}  // namespace capsule::services
