// A set of small integers that yields its lowest element quickly.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace capsule::wire {

// A bitmap with two levels. Not thread-safe.
class IndexSet {
 public:
  // Allows the indexes below `index_count`. It never shrinks.
  void Reserve(size_t index_count) {
    if (index_count <= words_.size() * kWordBits) return;
    words_.resize(index_count / kWordBits + 1);
    summaries_.resize(words_.size() / kWordBits + 1);
  }

  bool empty() const { return size_ == 0; }

  // Requires an allowed index that is absent.
  void Insert(uint32_t index) {
    const uint32_t word_index = index / kWordBits;
    words_[word_index] |= uint64_t{1} << index % kWordBits;
    summaries_[word_index / kWordBits] |= uint64_t{1} << word_index % kWordBits;
    first_summary_index_ = std::min(first_summary_index_, word_index / kWordBits);
    ++size_;
  }

  // Requires !empty().
  uint32_t TakeLowest() {
    while (summaries_[first_summary_index_] == 0) ++first_summary_index_;
    uint64_t& summary = summaries_[first_summary_index_];
    const uint32_t word_index = first_summary_index_ * kWordBits + std::countr_zero(summary);
    uint64_t& word = words_[word_index];
    const uint32_t index = word_index * kWordBits + std::countr_zero(word);
    word &= word - 1;
    if (word == 0) summary &= summary - 1;
    --size_;
    return index;
  }

 private:
  static constexpr uint32_t kWordBits = 64;

  std::vector<uint64_t> words_;
  // A bit for each word that is not 0.
  std::vector<uint64_t> summaries_;
  // The summaries before it are 0.
  uint32_t first_summary_index_ = 0;
  uint32_t size_ = 0;
};

}  // namespace capsule::wire
