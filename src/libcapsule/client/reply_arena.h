// Holds the datagrams that completions point into.
#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "wire/format.h"

namespace capsule::client {

// A stack of copies that never move. Its memory is kept for reuse.
class ReplyArena {
 public:
  struct Position {
    uint32_t block_index = 0;
    uint32_t word_offset = 0;
  };

  // Requires from 1 to wire::kMaxReassembledBytes bytes. The copy is aligned to a word.
  std::span<const std::byte> Add(std::span<const std::byte> bytes) {
    const size_t word_count = (bytes.size() + sizeof(Word) - 1) / sizeof(Word);
    if (end_.word_offset + word_count > GetBlockWordCount(end_.block_index)) {
      end_ = {end_.block_index + 1, 0};
    }
    if (end_.block_index == blocks_.size()) {
      blocks_.push_back(std::make_unique_for_overwrite<Word[]>(GetBlockWordCount(blocks_.size())));
    }
    void* copy = &blocks_[end_.block_index][end_.word_offset];
    end_.word_offset += word_count;
    std::memcpy(copy, bytes.data(), bytes.size());
    return {static_cast<const std::byte*>(copy), bytes.size()};
  }

  Position end() const { return end_; }
  // Frees the copies that were added since end() returned `position`.
  void Truncate(Position position) { end_ = position; }

 private:
  // The first blocks are small, because a process may have thousands of quiet channels.
  static size_t GetBlockWordCount(size_t block_index) {
    return wire::kMaxReassembledBytes / sizeof(Word) << std::min<size_t>(block_index, 6);
  }

  Position end_;
  std::vector<std::unique_ptr<Word[]>> blocks_;
};

}  // namespace capsule::client
