// Some ranges of numbers that a peer's messages have skipped. Such a range is typically the backlog
// of a ring or socket, which messages on the other path have overtaken.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

namespace capsule::wire {

// It may forget a number, but never has one that was not added or was taken. Not thread-safe.
class SkippedRanges {
 public:
  // Adds the numbers from `begin` to before `end`, which is at most `highest_number`. They replace
  // the range that is shortest in relation to its age.
  [[gnu::noinline]] void AddRange(uint64_t begin, uint64_t end, uint64_t highest_number) {
    *std::ranges::min_element(ranges_, {}, [highest_number](const Range& range) {
      return static_cast<float>(range.end - range.begin) /
             (static_cast<float>(highest_number - range.begin) + 1);
    }) = {begin, end};
  }

  // Removes `number`, and returns whether it was present. The lower numbers of its range stay only
  // if there are at least `min_size` of them.
  bool TakeNumber(uint64_t number, uint64_t highest_number, uint64_t min_size) {
    for (Range& range : ranges_) {
      if (number < range.begin || number >= range.end) continue;
      const uint64_t begin = std::exchange(range.begin, number + 1);
      if (number - begin >= min_size) AddRange(begin, number, highest_number);
      return true;
    }
    return false;
  }

 private:
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  std::array<Range, 16> ranges_;
};

}  // namespace capsule::wire
