#include "allocator/attempt_sequence.h"

#include <algorithm>
#include <utility>

#include "allocator/context.h"

namespace capsule::allocator {
namespace {

// CellRequest.attempt is 0 for the first try in a cell. A growth that its own cell refuses tries
// kResizeCellCount others. A request that every cell refuses may then wait in the first cell's
// queue. A create that continues in a transferred home cell uses kQueueAttempt there.
constexpr uint32_t kFirstResizeCellAttempt = 2;
constexpr uint32_t kResizeCellCount = 2;
// The second round of a create. A cancellation covers this number for the sake of growths.
constexpr uint32_t kSecondRoundAttempt = kFirstResizeCellAttempt;

void SetQueueTimeout(proto::CellRequest& request, uint32_t timeout_ms) {
  if (request.has_create()) request.mutable_create()->set_queue_timeout_ms(timeout_ms);
  if (request.has_resize()) request.mutable_resize()->set_queue_timeout_ms(timeout_ms);
}

}  // namespace

proto::CellResponse MakeRefusalBeforeQueue(uint32_t cell, uint32_t cell_count) {
  proto::CellResponse response;
  response.set_status_code(static_cast<int32_t>(absl::StatusCode::kResourceExhausted));
  response.set_has_fallback(true);
  response.mutable_route()->set_first_cell(cell);
  response.mutable_route()->set_cell_count(cell_count);
  response.mutable_route()->set_has_queue_attempt(true);
  return response;
}

bool AllowsFallback(int32_t status_code, bool is_create) {
  const auto code = static_cast<absl::StatusCode>(status_code);
  // A halted cell answers FAILED_PRECONDITION.
  return code == absl::StatusCode::kResourceExhausted ||
         (is_create && code == absl::StatusCode::kFailedPrecondition);
}

AttemptSequence::AttemptSequence(proto::CellRequest request, uint32_t cell_count)
    : request_(std::move(request)),
      queue_timeout_ms_(request_.has_create() ? request_.create().queue_timeout_ms()
                                              : request_.resize().queue_timeout_ms()) {
  if (cell_count == 1 && request_.has_create() && request_.has_home_cell() &&
      request_.home_cell() != request_.cell()) {
    route_.set_queue_cell(request_.home_cell());
  } else if (cell_count == 1 || (!request_.has_create() && !request_.has_resize())) {
    return;
  }
  route_.set_first_cell(request_.cell());
  route_.set_cell_count(cell_count);
  route_.set_other_cell_count(request_.has_create() ? cell_count - 1
                                                    : std::min(cell_count - 1, kResizeCellCount));
  route_.set_has_queue_attempt(queue_timeout_ms_ > 0 || route_.has_queue_cell());
  route_.set_has_second_round(request_.has_create() && !route_.has_queue_attempt());
  *request_.mutable_route() = route_;
  request_.set_has_fallback(true);
  SetQueueTimeout(request_, 0);
}

std::optional<proto::CellResponse> AttemptSequence::HandleResponse(proto::CellResponse response) {
  if (response.status_code() == static_cast<int32_t>(absl::StatusCode::kUnknown) &&
      refusal_count_ == 0 && route_.has_queue_cell()) {
    // The first cell may have dropped its refusal of a create that still waits in the other.
    refusal_count_ = 1;
    PrepareNextAttempt();
    request_.set_requires_earlier_copy(true);
    return std::nullopt;
  }
  const bool is_final =
      request_.attempt() == kQueueAttempt ||
      (!response.has_fallback() && (refusal_count_ == 0 || request_.has_fallback()));
  if (is_final || !AllowsFallback(response.status_code(), request_.has_create())) return response;
  needs_second_round_ |= response.has_skipped_move_wait();
  RecordImportSequence(response);
  if (refusal_count_ == 0) {
    if (response.has_route()) {
      route_ = response.route();
    } else if (route_.cell_count() == 0) {
      // Refusals that release 0.2.0 stored have no route.
      response.set_status_code(static_cast<int32_t>(absl::StatusCode::kUnknown));
      response.set_status_message(
          "an earlier copy of the request may have run in another cell; check the allocations");
      return response;
    }
    first_refusal_ = std::move(response);
  }
  if (++refusal_count_ >= CountUnqueuedAttempts() && !route_.has_queue_attempt()) {
    if (!has_concurrent_import_) return first_refusal_;
    return MakeResponse(absl::AbortedError(
        "allocations moved between the cells while each refused the create; nothing changed, so "
        "repeat it with a new request_id; the first refusal was: " +
        first_refusal_.status_message()));
  }
  PrepareNextAttempt();
  return std::nullopt;
}

uint32_t AttemptSequence::CountUnqueuedAttempts() const {
  return (1 + route_.other_cell_count()) *
         (needs_second_round_ || route_.has_second_round() ? 2 : 1);
}

void AttemptSequence::RecordImportSequence(const proto::CellResponse& refusal) {
  // A move into the first cell vacates one that is asked later.
  if (!refusal.has_import_sequence() || request_.cell() == route_.first_cell()) return;
  const auto first =
      import_sequences_.try_emplace(request_.cell(), refusal.import_sequence()).first;
  has_concurrent_import_ |= first->second != refusal.import_sequence();
}

void AttemptSequence::PrepareNextAttempt() {
  const bool is_queued = refusal_count_ >= CountUnqueuedAttempts();
  const uint32_t cell =
      (route_.first_cell() + (is_queued ? 0 : refusal_count_)) % route_.cell_count();
  request_.clear_route();
  request_.set_has_fallback(
      !is_queued && (refusal_count_ + 1 < CountUnqueuedAttempts() || route_.has_queue_attempt()));
  if (request_.has_create())
    request_.set_cell(route_.has_queue_cell() ? route_.queue_cell() : cell);
  if (is_queued) {
    request_.set_attempt(kQueueAttempt);
    request_.clear_destination_cell();
    SetQueueTimeout(request_, queue_timeout_ms_);
  } else if (request_.has_resize()) {
    request_.set_attempt(kFirstResizeCellAttempt + refusal_count_ - 1);
    request_.set_destination_cell(cell);
  } else if (refusal_count_ > route_.other_cell_count()) {
    request_.set_attempt(kSecondRoundAttempt);
  }
}

std::optional<absl::Status> CancellationSequence::HandleResponses(
    std::span<const proto::CellResponse> responses) {
  std::optional<absl::Status> result;
  for (const proto::CellResponse& response : responses) {
    absl::Status status(static_cast<absl::StatusCode>(response.status_code()),
                        response.status_message());
    is_request_known_ |= response.knows_request();
    if (IsDecisive(response)) {
      is_request_known_ = true;
      return status;
    }
    if (absl::IsResourceExhausted(status)) {
      is_request_known_ = true;
    } else if (absl::IsUnknown(status)) {
      status_ = status;
    } else if (!status.ok()) {
      result = status;
    }
  }
  if (result) return result;
  if (cell_count_ == 1 || request_.attempt() == kQueueAttempt) return status_;
  const uint32_t attempt = std::max(request_.attempt() + 1, kFirstResizeCellAttempt);
  request_.set_attempt(attempt < kFirstResizeCellAttempt + kResizeCellCount ? attempt
                                                                            : kQueueAttempt);
  return std::nullopt;
}

}  // namespace capsule::allocator
