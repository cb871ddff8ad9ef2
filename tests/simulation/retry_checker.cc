#include "simulation/retry_checker.h"

#include "ledger/records.h"

namespace capsule::simulation {

std::shared_ptr<allocator::Call> RetryChecker::Submit(proto::LedgerRequest request,
                                                      const std::string& request_id) {
  Random& random = world_.random;
  request.set_request_time_ms(world_.fleet.GetUnixTimeMs());
  auto change = std::make_shared<allocator::Call>();
  change->request = request;
  for (uint32_t index = 0, count = random.DrawBetween(1, 4); index < count; ++index) {
    const uint32_t timeout_ms = random.DrawChance(0.3) ? random.DrawBetween(1, 1500) : 0;
    if (request.has_create()) request.mutable_create()->set_queue_timeout_ms(timeout_ms);
    if (request.has_resize()) request.mutable_resize()->set_queue_timeout_ms(timeout_ms);
    copies_.push_back({change, index == 0 ? world_.fleet.now() : DrawStartTime(), request});
  }
  if (random.DrawChance(0.4)) {
    request.mutable_cancel()->set_request_id(request_id);
    cancellations_.push_back({change, DrawStartTime(), std::move(request)});
  }
  return change;
}

void RetryChecker::Step() {
  copies_.remove_if(std::bind_front(&RetryChecker::AdvanceCopy, this));
  cancellations_.remove_if(std::bind_front(&RetryChecker::AdvanceCancellation, this));
}

TimePoint RetryChecker::DrawStartTime() {
  // Without a fault, a move takes under 40 steps.
  const uint32_t max_delay_ms = world_.random.DrawChance(0.5) ? 40 : 4000;
  return world_.fleet.now() + world_.random.DrawDuration(0, max_delay_ms);
}

bool RetryChecker::Poll(Copy& copy) {
  if (world_.fleet.now() < copy.start_time) return false;
  if (!copy.call) copy.call = world_.fleet.Submit(copy.request);
  return copy.call->response.has_value();
}

bool RetryChecker::AdvanceCopy(Copy& copy) {
  if (!Poll(copy)) return false;
  const std::optional<proto::LedgerResponse>& result = copy.call->response;
  const proto::LedgerResponse first = copy.change->response.value_or(*result);
  copy.change->response = first;
  if (result->status_code() != first.status_code() ||
      result->change().allocation().id() != first.change().allocation().id()) {
    world_.ReportViolation("A4: copies got code {} '{}' and code {} '{}': {}", first.status_code(),
                           first.status_message(), result->status_code(), result->status_message(),
                           copy.change->request.ShortDebugString());
  }
  return true;
}

bool RetryChecker::AdvanceCancellation(Copy& cancellation) {
  const std::optional<proto::LedgerResponse>& result = cancellation.change->response;
  if (!Poll(cancellation) || !result) return false;
  const bool is_cancelled = result->status_code() == static_cast<int>(absl::StatusCode::kCancelled);
  if ((cancellation.call->response->status_code() == 0) != is_cancelled) {
    world_.ReportViolation("A12: a cancellation got '{}' and its request code {}: {}",
                           cancellation.call->response->status_message(), result->status_code(),
                           cancellation.change->request.ShortDebugString());
  }
  return true;
}

}  // namespace capsule::simulation
