// The record of one submitted capsule, and the pool that maps request IDs to records.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "base/timing.h"
#include "capsule/channel.h"
#include "capsule/program.h"
#include "client/route.h"
#include "wire/format.h"

namespace capsule::client {

enum class SlotState : uint8_t {
  // Free, or completed.
  kIdle,
  // In a batch.
  kQueued,
  // In a timer list, waiting for a reply.
  kSent,
  // In a timer list, waiting to be sent again.
  kBackoff,
};

// A request ID is (generation, attempt, slot index), from the high bits to the low ones. The
// generation rejects replies to earlier capsules of the slot. The attempt number rejects a
// duplicate "not executed" answer, which would otherwise cause a second execution.
inline constexpr uint32_t kSlotIndexBits = 22;
inline constexpr uint32_t kAttemptBits = 8;
inline constexpr uint64_t kSlotIndexMask = (uint64_t{1} << kSlotIndexBits) - 1;
inline constexpr uint64_t kAttemptMask = ((uint64_t{1} << kAttemptBits) - 1) << kSlotIndexBits;
inline constexpr uint64_t kGenerationStep = uint64_t{1} << (kSlotIndexBits + kAttemptBits);

struct alignas(64) CapsuleSlot {
  uint64_t GetRequestId() const {
    return base_request_id | (uint64_t{attempt_count} << kSlotIndexBits & kAttemptMask);
  }
  std::span<const Word> GetWords() const { return {words.data(), word_count}; }
  std::span<const std::byte> GetPayload() const {
    return std::as_bytes(std::span(payload)).first(payload_size);
  }

  void SetContents(std::span<const Word> new_words, std::span<const std::byte> new_payload) {
    word_count = new_words.size();
    std::ranges::copy(new_words, words.begin());
    payload_size = new_payload.size();
    if (new_payload.empty()) return;
    if (payload.size() * sizeof(Word) < payload_size)
      payload.resize(payload_size / sizeof(Word) + 1);
    std::memcpy(payload.data(), new_payload.data(), payload_size);
  }

  // The links of the one batch or timer list that holds the slot. A batch uses only `next`.
  CapsuleSlot* next = nullptr;
  CapsuleSlot* previous = nullptr;
  TimePoint timer_deadline;
  // With attempt number 0.
  uint64_t base_request_id = 0;
  // Of the latest attempt.
  Address destination;
  uint32_t attempt_count = 0;
  uint32_t version = 0;
  uint16_t payload_size = 0;
  uint16_t instruction_index = 0;
  uint8_t word_count = 0;
  uint8_t timer_index = 0;
  uint8_t wire_flags = 0;
  SlotState state = SlotState::kIdle;
  Outcome outcome = Outcome::kTimeout;
  ReplyStatus status = ReplyStatus::kOk;
  bool idempotent = false;
  bool expect_reply = true;
  // How many attempts got no answer. Each of them may have executed.
  uint8_t unanswered_count = 0;
  // How many times the capsule has waited in the backoff state.
  uint8_t backoff_count = 0;

  wire::Target target;
  Route* route = nullptr;
  const Program* program = nullptr;
  uint64_t tag = 0;
  // No attempt starts after this time.
  TimePoint resend_deadline;

  // Words and payload hold the request until the capsule completes, and then the reply.
  std::vector<Word> payload;
  std::array<Word, std::max(kMaxArgumentWords, kMaxResultWords)> words;
};

// Grows to the peak number of slots in use. A slot never moves.
class SlotPool {
 public:
  // Requires fewer than 2^kSlotIndexBits slots in use.
  CapsuleSlot& Acquire() {
    if (free_head_ == nullptr) [[unlikely]] {
      Grow();
    }
    CapsuleSlot& slot = *free_head_;
    free_head_ = slot.next;
    slot.base_request_id += kGenerationStep;
    return slot;
  }

  void Release(CapsuleSlot& slot) {
    slot.next = free_head_;
    free_head_ = &slot;
  }

  // Returns null unless `request_id` belongs to some attempt of a slot's latest capsule.
  CapsuleSlot* Find(uint64_t request_id) const {
    const uint64_t index = request_id & kSlotIndexMask;
    if (index >= slots_.size()) return nullptr;
    CapsuleSlot* slot = slots_[index].get();
    return slot->base_request_id == (request_id & ~kAttemptMask) ? slot : nullptr;
  }

 private:
  [[gnu::noinline]] void Grow() {
    // A random generation keeps replies to an earlier socket on the same port from matching.
    thread_local std::random_device random("getentropy");
    const uint64_t generation = uint64_t{random()} << 32 | random();
    free_head_ = slots_.emplace_back(std::make_unique<CapsuleSlot>()).get();
    free_head_->base_request_id = generation * kGenerationStep | (slots_.size() - 1);
  }

  std::vector<std::unique_ptr<CapsuleSlot>> slots_;
  // Last in, first out, which keeps the working set in cache.
  CapsuleSlot* free_head_ = nullptr;
};

}  // namespace capsule::client
