// Names and error messages for outcomes.
#include <array>

#include "base/status.h"
#include "capsule/channel.h"

namespace capsule {
namespace {

struct OutcomeDescription {
  const char* name;
  absl::StatusCode code;
  const char* message;
};

using Code = absl::StatusCode;

// Indexed by Outcome.
constexpr auto kOutcomeDescriptions = std::to_array<OutcomeDescription>({
    {"replied", Code::kOk, ""},
    {"endpoint_replied", Code::kOk, ""},
    {"faulted", Code::kOutOfRange, "the program faulted; its earlier writes remain"},
    {"sent", Code::kOk, ""},
    {"timeout", Code::kDeadlineExceeded,
     "no reply arrived within the timeout, so the capsule may or may not have executed; check the "
     "switch, the endpoints, the tenant's allowed networks and that it is not suspended"},
    {"cancelled", Code::kCancelled,
     "every handle of the allocation was destroyed before the capsule completed"},
    {"lost", Code::kDataLoss,
     "the contents of the allocation are lost; adopt the epoch in its notice to continue with "
     "empty memory"},
    {"throttled", Code::kResourceExhausted,
     "the capsule was not executed because the tenant exceeded its packet rate; send it later"},
    {"unavailable", Code::kUnavailable,
     "the capsule was not executed because no switch served the allocation within the timeout; "
     "send it later"},
    {"rejected", Code::kPermissionDenied,
     "the capsule was not executed because the allocation is deleted or its token is out of date"},
    {"invalid", Code::kInvalidArgument,
     "the capsule was not executed; check the payload size, the argument count and the arrays of "
     "the program against the allocation"},
    {"inherited", Code::kFailedPrecondition,
     "the capsule was not executed because its Channel or Allocation was inherited through fork "
     "and belongs to the parent process; open new ones in the child"},
});
static_assert(kOutcomeDescriptions.size() == static_cast<size_t>(Outcome::kInherited) + 1);

}  // namespace

std::string_view GetOutcomeName(Outcome outcome) {
  return kOutcomeDescriptions.at(static_cast<size_t>(outcome)).name;
}

absl::Status ToStatus(const Completion& completion) {
  const auto& [name, code, message] =
      kOutcomeDescriptions.at(static_cast<size_t>(completion.outcome));
  if (code == Code::kOk) return absl::OkStatus();
  if (completion.outcome == Outcome::kFaulted) {
    return MakeError(code, "{} at instruction {}: {}", GetReplyStatusName(completion.status),
                     completion.instruction_index, message);
  }
  if (completion.status == ReplyStatus::kOk) return {code, message};
  return MakeError(code, "{} (last answer of the switch: {})", message,
                   GetReplyStatusName(completion.status));
}

}  // namespace capsule
