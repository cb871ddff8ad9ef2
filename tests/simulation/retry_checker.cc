#include "simulation/retry_checker.h"

#include "allocator/records.h"

namespace capsule::simulation {

std::shared_ptr<allocator::Call> RetryChecker::Submit(proto::CellRequest request,
                                                      const std::string& request_id) {
  Random& random = world_.random;
  const uint32_t cell_count = world_.fleet.shape().cell_count;
  const bool is_confined = allocator::HasFleetWideQuota(request.tenant());
  request.set_request_time_ms(world_.fleet.GetUnixTimeMs());
  if (request.has_resize()) request.clear_destination_cell();
  auto change = std::make_shared<allocator::Call>();
  change->request = request;
  for (uint32_t index = 0, count = random.DrawBetween(1, 4); index < count; ++index) {
    const uint32_t timeout_ms = random.DrawChance(0.3) ? random.DrawBetween(1, 1500) : 0;
    if (request.has_create()) request.mutable_create()->set_queue_timeout_ms(timeout_ms);
    if (request.has_resize()) request.mutable_resize()->set_queue_timeout_ms(timeout_ms);
    copies_.push_back({change, index == 0 ? world_.fleet.now() : DrawStartTime(),
                       allocator::AttemptSequence(request, is_confined ? 1 : cell_count)});
  }
  if (random.DrawChance(0.4)) {
    request.mutable_cancel()->set_request_id(request_id);
    cancellations_.push_back({change, DrawStartTime(), {std::move(request), cell_count}});
  }
  return change;
}

void RetryChecker::Step() {
  copies_.remove_if(std::bind_front(&RetryChecker::AdvanceCopy, this));
  cancellations_.remove_if(std::bind_front(&RetryChecker::AdvanceCancellation, this));
}

TimePoint RetryChecker::DrawStartTime() {
  // Without a fault, a move between cells takes under 40 steps.
  const uint32_t max_delay_ms = world_.random.DrawChance(0.5) ? 40 : 4000;
  return world_.fleet.now() + world_.random.DrawDuration(0, max_delay_ms);
}

bool RetryChecker::AdvanceCopy(Copy& copy) {
  if (world_.fleet.now() < copy.start_time) return false;
  if (!copy.attempt) copy.attempt = world_.fleet.Submit(copy.attempts.request());
  const std::optional<proto::CellResponse> response = copy.attempt->response;
  if (!response) return false;
  copy.attempt.reset();
  const std::optional<proto::CellResponse> result = copy.attempts.HandleResponse(*response);
  if (!result) return false;
  const proto::CellResponse first = copy.change->response.value_or(*result);
  copy.change->response = first;
  if (result->status_code() != first.status_code() ||
      result->change().allocation().id() != first.change().allocation().id()) {
    world_.ReportViolation("A4: copies got code {} '{}' and code {} '{}': {}", first.status_code(),
                           first.status_message(), result->status_code(), result->status_message(),
                           copy.change->request.ShortDebugString());
  }
  return true;
}

bool RetryChecker::AdvanceCancellation(Cancellation& cancellation) {
  if (world_.fleet.now() < cancellation.start_time) return false;
  if (!cancellation.status) PollCells(cancellation);
  const std::optional<proto::CellResponse>& result = cancellation.change->response;
  if (!cancellation.status || !result) return false;
  const bool is_cancelled = result->status_code() == static_cast<int>(absl::StatusCode::kCancelled);
  if (cancellation.status->ok() != is_cancelled) {
    world_.ReportViolation("A12: a cancellation got '{}' and its request code {}: {}",
                           cancellation.status->ToString(), result->status_code(),
                           cancellation.change->request.ShortDebugString());
  }
  return true;
}

void RetryChecker::PollCells(Cancellation& cancellation) {
  cancellation.calls.resize(world_.fleet.shape().cell_count);
  std::vector<proto::CellResponse> responses;
  for (uint32_t cell = 0; cell < cancellation.calls.size(); ++cell) {
    CallPointer& call = cancellation.calls[cell];
    // The cells get the request at different times, between which the allocation can move.
    if (!call && world_.random.DrawChance(0.1)) {
      proto::CellRequest request = cancellation.sequence.request();
      request.set_cell(cell);
      call = world_.fleet.Submit(std::move(request));
    }
    if (call && call->response) responses.push_back(*call->response);
  }
  if (responses.size() < cancellation.calls.size()) return;
  cancellation.calls.clear();
  cancellation.status = cancellation.sequence.HandleResponses(responses);
}

}  // namespace capsule::simulation
