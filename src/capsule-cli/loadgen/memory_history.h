// The words that a run's tenants held over time, and the requests that were refused.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace capsule::loadgen {

struct MemoryEvent {
  // Of the machine's steady clock, so that the events of several processes can be merged.
  int64_t time_ns = 0;
  int64_t added_word_count = 0;
  // A request was refused for lack of memory.
  bool is_refusal = false;
};

// The fewest words that were held at a refusal. Without one, the most that were ever held.
inline int64_t FindWordCountAtFirstRefusal(std::vector<MemoryEvent> events) {
  std::ranges::stable_sort(events, {}, &MemoryEvent::time_ns);
  int64_t word_count = 0;
  int64_t peak_count = 0;
  std::optional<int64_t> refusal_count;
  for (const MemoryEvent& event : events) {
    word_count += event.added_word_count;
    peak_count = std::max(peak_count, word_count);
    if (event.is_refusal) refusal_count = std::min(refusal_count.value_or(word_count), word_count);
  }
  return refusal_count.value_or(peak_count);
}

}  // namespace capsule::loadgen
