// The record of one pending capsule, and the request IDs that name it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/timing.h"
#include "capsule/outcome.h"
#include "capsule/program.h"
#include "client/flow.h"

namespace capsule::client {

// A request ID is (generation, attempt, slot index), from the high bits to the low
// ones. The generation rejects replies to earlier capsules of the slot. The attempt number rejects
// a duplicate "not executed" answer, which would otherwise cause a second execution. When it wraps,
// the capsule gets a new generation.
inline constexpr uint32_t kSlotIndexBits = 22;
inline constexpr uint32_t kAttemptBits = 8;
inline constexpr uint32_t kAttemptShift = kSlotIndexBits;
inline constexpr uint32_t kGenerationShift = kAttemptShift + kAttemptBits;
inline constexpr uint64_t kSlotIndexMask = (uint64_t{1} << kSlotIndexBits) - 1;
inline constexpr uint64_t kAttemptMask = ((uint64_t{1} << kAttemptBits) - 1) << kAttemptShift;

// A time within 39 hours of the present, in 32 bits. Rounded down by up to 66 us.
class CompactTime {
 public:
  CompactTime() = default;
  explicit CompactTime(TimePoint time) : ticks_(time.time_since_epoch().count() >> kTickShift) {}

  TimePoint Expand(TimePoint now) const {
    const int64_t now_ticks = now.time_since_epoch().count() >> kTickShift;
    const auto offset = static_cast<int32_t>(ticks_ - static_cast<uint32_t>(now_ticks));
    return TimePoint(Duration((now_ticks + offset) << kTickShift));
  }

 private:
  static constexpr int kTickShift = 16;

  uint32_t ticks_ = 0;
};

// What does not fit a slot.
struct alignas(64) SlotExtension {
  std::string payload;
  std::vector<Word> bypass_words;
  std::optional<uint64_t> bypass_revision;
  uint8_t bypass_endpoint_index = 0;
  // Last, because most of it is usually unused.
  std::array<Word, kMaxArgumentWords> arguments;
};

// One cache line, because a client with a thousand pending capsules is limited by cache misses.
// See journal/client-working-set.md.
struct alignas(64) CapsuleSlot {
  static constexpr size_t kInlineArgumentCount = 2;
  static constexpr uint32_t kMaxSmallCount = 3;

  // What the capsule waits for. From kParked on, a reply to any of its attempts may complete it.
  enum class Stage : uint8_t {
    // The slot is free, the capsule is in a queue of the channel, or it has completed.
    kNotWaiting,
    kParked,
    kBypassing,
    // The answer to its latest attempt, which is in the SentDatagram `attempt_index`.
    kInDatagram,
    // The same for the frame with the number `attempt_index` in the lane `lane_index`.
    kInLane,
  };

  // From the Request.
  struct Options {
    bool idempotent : 1 = false;
    bool expect_reply : 1 = false;
    bool trace : 1 = false;
    bool is_background : 1 = false;
    bool retry_on_reply : 1 = false;
    bool retry_on_throttle : 1 = false;
    // Bypass::kIfUnavailable.
    bool may_bypass : 1 = false;
    bool has_extension : 1 = false;
  };

  struct Progress {
    // From 511 it wraps to 256, so the low bits always change and the value stays above 255.
    uint16_t attempt_count : kAttemptBits + 1 = 0;
    uint16_t has_start_time : 1 = 0;
    // How many attempts got no answer, up to kMaxSmallCount. Each of them may have executed.
    uint16_t unanswered_count : 2 = 0;
    // How many refusals allowed a resend without a delay, up to kMaxSmallCount.
    uint16_t redirect_count : 2 = 0;
    // Lets a reset be one store, which does not wait for the slot's cache line.
    uint16_t unused : 2 = 0;
    // The last refusal.
    ReplyStatus status = ReplyStatus::kOk;
    Stage stage = Stage::kNotWaiting;
  };

  // The bits of the request ID of an attempt that belong to the slot.
  uint64_t GetRequestId(uint32_t index, uint64_t attempt_count) const {
    return uint64_t{generation} << kGenerationShift |
           (attempt_count << kAttemptShift & kAttemptMask) | index;
  }

  // Whether `request_id`, which names this slot, is of some attempt of a capsule that awaits a
  // reply.
  bool IsAwaiting(uint64_t request_id) const {
    return progress.stage != Stage::kNotWaiting &&
           ((request_id >> kGenerationShift ^ generation) << kGenerationShift) == 0;
  }

  // Requires IsAwaiting(request_id). False while the capsule is parked or bypasses the switch.
  bool IsLatestAttempt(uint64_t request_id) const {
    return progress.stage > Stage::kBypassing &&
           ((request_id ^ GetRequestId(0, progress.attempt_count)) & kAttemptMask) == 0;
  }

  uint32_t GetAttemptCountAfter(uint32_t added_count) const {
    constexpr uint32_t kOverflowBit = 1 << kAttemptBits;
    return (progress.attempt_count + added_count) | (progress.attempt_count & kOverflowBit);
  }

  bool WritesMemory() const {
    const auto& header = *reinterpret_cast<const isa::ProgramHeader*>(program->bytes().data());
    return std::ranges::any_of(std::span(header.instructions(), header.instruction_count),
                               [](const isa::Instruction& instruction) {
                                 return instruction.opcode >= isa::Opcode::kWrite;
                               });
  }

  // Only the first call for a capsule counts.
  void RecordStartTime(TimePoint now) {
    if (!progress.has_start_time) start_time = CompactTime(now);
    progress.has_start_time = true;
  }

  uint32_t generation = 0;
  uint32_t attempt_index = 0;
  // Of the first attempt, or of the first wait for a switch. Before those, of the submission.
  CompactTime start_time;
  Progress progress;
  Options options;
  uint8_t argument_count = 0;
  // These three belong to the LaneTransport.
  uint8_t lane_index = 0;
  uint8_t check_number = 0;
  CompactTime attempt_time;
  uint64_t tag = 0;
  Flow* flow = nullptr;
  const Program* program = nullptr;
  // With an extension, the first word is the extension's index.
  std::array<Word, kInlineArgumentCount> arguments{};
};
static_assert(sizeof(CapsuleSlot) == 64);

}  // namespace capsule::client
