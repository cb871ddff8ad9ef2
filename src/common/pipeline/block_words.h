// A view of consecutive words of one block. They are kStageCount words apart in memory.
#pragma once

#include <cstddef>
#include <iterator>
#include <utility>

#include "capsule/limits.h"

namespace capsule::pipeline {

// Like std::span: it owns nothing, and its constness is not that of the words.
class BlockWords {
 public:
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using difference_type = std::ptrdiff_t;
    using value_type = Word;
    using pointer = Word*;
    using reference = Word&;

    Iterator() = default;
    explicit Iterator(Word* word) : word_(word) {}

    Word& operator*() const { return *word_; }
    Iterator& operator++() {
      word_ += kStageCount;
      return *this;
    }
    Iterator operator++(int) { return Iterator(std::exchange(word_, word_ + kStageCount)); }
    bool operator==(const Iterator&) const = default;

   private:
    Word* word_ = nullptr;
  };

  BlockWords(Word* first_word, size_t size) : first_word_(first_word), size_(size) {}

  Word& operator[](size_t index) const { return first_word_[index * kStageCount]; }
  size_t size() const { return size_; }
  Iterator begin() const { return Iterator(first_word_); }
  Iterator end() const { return Iterator(first_word_ + size_ * kStageCount); }

  // Both require an argument of at most size().
  BlockWords first(size_t count) const { return {first_word_, count}; }
  BlockWords subspan(size_t offset) const {
    return {first_word_ + offset * kStageCount, size_ - offset};
  }

 private:
  Word* first_word_;
  size_t size_;
};

}  // namespace capsule::pipeline
