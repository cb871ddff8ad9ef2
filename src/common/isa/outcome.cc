#include "capsule/outcome.h"

namespace capsule {

std::string_view GetReplyStatusName(ReplyStatus status) {
  switch (status) {
    case ReplyStatus::kOk:
      return "ok";
    case ReplyStatus::kForwarded:
      return "forwarded";
    case ReplyStatus::kDropped:
      return "dropped";
    case ReplyStatus::kIndexOutOfRange:
      return "index_out_of_range";
    case ReplyStatus::kEndpointOutOfRange:
      return "endpoint_out_of_range";
    case ReplyStatus::kRepeatOutOfRange:
      return "repeat_out_of_range";
    case ReplyStatus::kBusy:
      return "busy";
    case ReplyStatus::kMoved:
      return "moved";
    case ReplyStatus::kThrottled:
      return "throttled";
    case ReplyStatus::kNoLease:
      return "no_lease";
    case ReplyStatus::kNeedsUdp:
      return "needs_udp";
    case ReplyStatus::kUnknownAllocation:
      return "unknown_allocation";
    case ReplyStatus::kAccessDenied:
      return "access_denied";
    case ReplyStatus::kWrongEpoch:
      return "wrong_epoch";
    case ReplyStatus::kInvalidProgram:
      return "invalid_program";
    case ReplyStatus::kUnknownArray:
      return "unknown_array";
    case ReplyStatus::kUnsupportedVersion:
      return "unsupported_version";
    case ReplyStatus::kDuplicate:
      return "duplicate";
    case ReplyStatus::kTooOld:
      return "too_old";
    case ReplyStatus::kUnknownSender:
      return "unknown_sender";
  }
  return "unknown_status";
}

}  // namespace capsule
