// What a switch reports about one capsule.
#pragma once

#include <cstdint>
#include <string_view>

#include "capsule/limits.h"

namespace capsule {

// The values are part of the wire format.
enum class ReplyStatus : uint8_t {
  // The program ran to `reply`, an endpoint answered, or a probe found the allocation serving.
  kOk = 0,
  // The program ran to `forward` or `drop`. Reported for traced capsules only.
  kForwarded = 1,
  kDropped = 2,

  // Faults. The program stopped, and its earlier writes remain.
  kIndexOutOfRange = 16,
  kEndpointOutOfRange = 17,
  // A repeated access runs past the last array of its table.
  kRepeatOutOfRange = 18,

  // Not executed, so resending is safe.
  // The allocation is paused, or is the destination of a move and not active yet.
  kBusy = 32,
  // The allocation is on another switch, whose address the reply holds.
  kMoved = 33,
  // The tenant exceeded its packet rate on this switch.
  kThrottled = 34,
  // The switch holds no lease and serves nobody.
  kNoLease = 35,
  // The capsule came by a lane and may forward, but one of the endpoints has no usable lane.
  kNeedsUdp = 36,

  // Not executed, and the same capsule will be refused again.
  kUnknownAllocation = 48,
  // Wrong token or tenant ID.
  kAccessDenied = 49,
  // The reply holds the epoch that this switch serves.
  kWrongEpoch = 50,
  // The program breaks a rule of the instruction set, or does not match the capsule's arguments.
  kInvalidProgram = 51,
  // The program names an array that the allocation lacks.
  kUnknownArray = 52,
  // The request has an earlier version of the wire format.
  kUnsupportedVersion = 53,

  // This copy of the datagram was not executed, but an earlier one may have been.
  // An earlier copy arrived, and the switch has no reply to repeat, as after a forward or a drop.
  kDuplicate = 64,
  // The switch no longer has a record of the datagram.
  kTooOld = 65,
  // The datagram has no sender ID that the switch knows.
  kUnknownSender = 66,
};

// True if the program ran, in full or up to a fault.
constexpr bool WasExecuted(ReplyStatus status) { return status < ReplyStatus::kBusy; }

// Returns a snake_case name, such as "index_out_of_range".
std::string_view GetReplyStatusName(ReplyStatus status);

// The memory access that a traced capsule made in one stage. The layout is part of the wire format.
struct TraceStep {
  uint8_t stage = 0;
  uint8_t instruction_index = 0;
  uint8_t array = 0;
  uint8_t reserved = 0;
  uint32_t row = 0;
  Word old_value = 0;
  Word new_value = 0;

  bool operator==(const TraceStep&) const = default;
};

}  // namespace capsule
