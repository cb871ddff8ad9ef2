// The record of one submitted capsule, and the pool that maps request IDs to records.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "base/free_list.h"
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

// A request ID is (generation, attempt, channel index, slot index), from the high bits to the low
// ones. The generation rejects replies to earlier capsules of the slot. The attempt number rejects
// a duplicate "not executed" answer, which would otherwise cause a second execution.
inline constexpr uint32_t kSlotIndexBits = 22;
inline constexpr uint32_t kAttemptBits = 8;
inline constexpr uint32_t kAttemptShift = kSlotIndexBits + 1;
inline constexpr uint64_t kSlotIndexMask = (uint64_t{1} << kSlotIndexBits) - 1;
inline constexpr uint64_t kAttemptMask = ((uint64_t{1} << kAttemptBits) - 1) << kAttemptShift;
inline constexpr uint64_t kGenerationStep = uint64_t{1} << (kAttemptShift + kAttemptBits);

// Which of the channels of a socket sent the capsule.
inline uint32_t GetChannelIndex(uint64_t request_id) { return request_id >> kSlotIndexBits & 1; }

struct alignas(64) CapsuleSlot {
  uint64_t GetRequestId() const {
    return base_request_id | (uint64_t{attempt_count} << kAttemptShift & kAttemptMask);
  }
  std::span<const Word> GetWords() const { return {words.data(), word_count}; }
  std::span<const std::byte> GetPayload() const {
    return std::as_bytes(std::span(payload)).first(payload_size);
  }

  // The header and the first words.
  void Prefetch() const {
    for (size_t offset = 0; offset < 192; offset += 64) {
      __builtin_prefetch(reinterpret_cast<const std::byte*>(this) + offset);
    }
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
//
// Chunk k holds the slots [2^k - 1, 2^(k+1) - 1), so the address of a slot follows from its request
// ID without a load that could miss the cache.
class SlotPool {
 public:
  explicit SlotPool(uint32_t channel_index) : channel_index_(channel_index) {}
  SlotPool(const SlotPool&) = delete;
  SlotPool& operator=(const SlotPool&) = delete;
  ~SlotPool() {
    for (uint32_t index = 0; index < slot_count_; ++index) std::destroy_at(GetSlot(index));
    for (size_t chunk = 0; chunks_[chunk] != nullptr; ++chunk) {
      std::allocator<CapsuleSlot>().deallocate(chunks_[chunk], size_t{1} << chunk);
    }
  }

  // Requires fewer than 2^kSlotIndexBits slots in use.
  CapsuleSlot& Acquire() {
    if (free_slots_.IsEmpty()) [[unlikely]] {
      Grow();
    }
    CapsuleSlot& slot = *free_slots_.Take([](const CapsuleSlot* later) { later->Prefetch(); });
    slot.base_request_id += kGenerationStep;
    return slot;
  }

  void Release(std::span<CapsuleSlot* const> slots) {
    for (CapsuleSlot* slot : slots) free_slots_.Add(slot, slot->base_request_id & kSlotIndexMask);
  }

  void Prefetch(uint64_t request_id) const {
    if (const uint64_t index = request_id & kSlotIndexMask; index < slot_count_) {
      GetSlot(index)->Prefetch();
    }
  }

  // Returns null unless `request_id` belongs to some attempt of a slot's latest capsule.
  CapsuleSlot* Find(uint64_t request_id) const {
    const uint64_t index = request_id & kSlotIndexMask;
    if (index >= slot_count_) return nullptr;
    CapsuleSlot* slot = GetSlot(index);
    return slot->base_request_id == (request_id & ~kAttemptMask) ? slot : nullptr;
  }

 private:
  CapsuleSlot* GetSlot(uint32_t index) const {
    const int chunk = std::bit_width(index + 1) - 1;
    return chunks_[chunk] + (index + 1 - (1U << chunk));
  }

  // Constructs one slot, so that the pages of a new chunk are touched only as they are needed.
  [[gnu::noinline]] void Grow() {
    const uint32_t index = slot_count_++;
    if (std::has_single_bit(slot_count_)) {
      chunks_[std::countr_zero(slot_count_)] = std::allocator<CapsuleSlot>().allocate(slot_count_);
    }
    if (index == 0) {
      // A random generation keeps replies to an earlier socket on the same port from matching.
      std::random_device random("getentropy");
      first_generation_ = uint64_t{random()} << 32 | random();
    }
    CapsuleSlot* slot = new (GetSlot(index)) CapsuleSlot;
    slot->base_request_id = HashWords(first_generation_, index) * kGenerationStep |
                            channel_index_ << kSlotIndexBits | index;
    free_slots_.Add(slot, index);
  }

  const uint32_t channel_index_;
  uint32_t slot_count_ = 0;
  FreeList<CapsuleSlot*> free_slots_;
  std::array<CapsuleSlot*, kSlotIndexBits + 2> chunks_{};
  uint64_t first_generation_ = 0;
};

}  // namespace capsule::client
