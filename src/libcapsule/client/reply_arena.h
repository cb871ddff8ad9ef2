// Holds the datagrams that completions point into.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/hot_memory.h"
#include "base/words.h"
#include "wire/reader.h"

namespace capsule::client {

// A stack of copies that never move. Its memory is kept for reuse.
class ReplyArena {
 public:
  struct Position {
    // The free part of the last block in use.
    std::byte* next = nullptr;
    uint32_t free_bytes = 0;
    uint32_t block_count = 0;
  };

  ReplyArena() { Clear(); }
  ReplyArena(const ReplyArena&) = delete;
  ReplyArena& operator=(const ReplyArena&) = delete;

  // Requires from 1 to wire::kMaxReassembledBytes bytes. The copy is aligned to a word.
  std::span<const std::byte> Add(std::span<const std::byte> bytes) {
    std::byte* const copy =
        Allocate((bytes.size() + sizeof(Word) - 1) / sizeof(Word) * sizeof(Word));
    CopyBytes(bytes, copy);
    return {copy, bytes.size()};
  }

  // `reply` must be one record. Returns the view of its copy.
  wire::ReplyView AddReply(const wire::ReplyView& reply) {
    const uint32_t byte_count =
        wire::GetRecordBytes<wire::ReplyHeader>(reply.results.size(), reply.payload.size());
    Word* const copy = reinterpret_cast<Word*>(Allocate(byte_count));
    CopyWords({reinterpret_cast<const Word*>(reply.header), byte_count / sizeof(Word)}, copy);
    const Word* const results = copy + sizeof(wire::ReplyHeader) / sizeof(Word);
    return {
        reinterpret_cast<const wire::ReplyHeader*>(copy),
        {results, reply.results.size()},
        {reinterpret_cast<const std::byte*>(results + reply.results.size()), reply.payload.size()}};
  }

  const std::byte* first_bytes() const { return first_block_.data(); }
  Position end() const { return end_; }
  // Frees the copies that were added since end() returned `position`.
  void Truncate(Position position) { end_ = position; }
  void Clear() { end_ = {first_block_.data(), kFirstBlockBytes, 0}; }

 private:
  // Small, because a process may have thousands of quiet channels.
  static constexpr uint32_t kFirstBlockBytes = 480;

  std::byte* Allocate(uint32_t byte_count) {
    if (byte_count > end_.free_bytes) [[unlikely]] {
      StartBlock();
    }
    end_.free_bytes -= byte_count;
    return std::exchange(end_.next, end_.next + byte_count);
  }

  [[gnu::noinline]] void StartBlock() {
    const uint32_t index = end_.block_count;
    const uint32_t byte_count = wire::kMaxReassembledBytes << std::min(index, 6U);
    if (index == blocks_.size()) {
      blocks_.push_back(std::make_unique_for_overwrite<std::byte[]>(byte_count));
    }
    end_ = {blocks_[index].get(), byte_count, index + 1};
  }

  Position end_;
  alignas(Word) std::array<std::byte, kFirstBlockBytes> first_block_;
  std::vector<std::unique_ptr<std::byte[]>> blocks_;
};

}  // namespace capsule::client
