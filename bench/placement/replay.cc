#include "placement/replay.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "placement/block_layout.h"

namespace capsule::placement {

void Totals::Add(const Totals& other) {
  request_count += other.request_count;
  refusal_count += other.refusal_count;
  requester_move_count += other.requester_move_count;
  moved_neighbor_count += other.moved_neighbor_count;
  max_moved_neighbor_count = std::max(max_moved_neighbor_count, other.max_moved_neighbor_count);
  copied_word_count += other.copied_word_count;
}

ReplayResult ReplayTrace(const TraceOptions& options, Allocator& allocator,
                         uint32_t granularity_blocks) {
  const std::vector<TraceRequest> trace = GenerateTrace(options);
  const double capacity = static_cast<double>(options.switch_count) * kStageCount * kStageWords;
  std::map<AllocationId, uint64_t> held_words;
  uint64_t total_words = 0;
  ReplayResult result;
  for (size_t index = 0; index < trace.size(); ++index) {
    const auto& [id, is_join, row_counts] = trace[index];
    if (!is_join && !held_words.contains(id)) continue;
    const uint64_t old_words = is_join ? 0 : held_words.at(id);
    if (row_counts.empty()) {
      allocator.Remove(id);
      held_words.erase(id);
      total_words -= old_words;
      continue;
    }
    std::vector<uint32_t> block_counts = row_counts;
    for (uint32_t& count : block_counts) {
      count =
          (CountBlocks(count) + granularity_blocks - 1) / granularity_blocks * granularity_blocks;
    }
    const Outcome outcome = allocator.SetSize(id, block_counts);
    const uint64_t new_words = SumRows(row_counts);
    CAPSULE_CHECK(outcome.granted || new_words > old_words, "shrink of {} was refused", id);
    if (new_words > old_words && index >= trace.size() / 4) {
      const auto percent = std::lround(100 * static_cast<double>(total_words) / capacity);
      result[{static_cast<uint32_t>(percent), std::ranges::max(row_counts) <= kStageWords / 8}].Add(
          {1, outcome.granted ? 0U : 1U, outcome.requester_moved ? 1U : 0U,
           outcome.moved_neighbor_count, outcome.moved_neighbor_count,
           outcome.copied_block_count * kBlockWords});
    }
    if (outcome.granted) {
      total_words += new_words - old_words;
      held_words[id] = new_words;
    }
  }
  return result;
}

}  // namespace capsule::placement
