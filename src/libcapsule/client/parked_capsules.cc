#include "client/parked_capsules.h"

#include <algorithm>

#include "client_limits/limits.h"

namespace capsule::client {
namespace {

// The delay before a probe is this fraction of the time that the oldest capsule has waited, so it
// lengthens a pause by at most that fraction, within the two limits.
constexpr int kProbeDelayDivisor = 8;
// A long queue leaves in steps, between which other allocations have their turn.
constexpr size_t kMaxEntriesPerStep = 48;

}  // namespace

void ParkedCapsules::Add(const Route& route, const Entry& entry, bool may_resend_at_once,
                         TimePoint now) {
  Queue& queue = queues_[&route];
  queue.entries.push(entry);
  queue.route_sequence = route.GetSequence();
  queue.is_released = may_resend_at_once;
  // A time in the past makes the current Poll send it.
  const TimePoint due_time = may_resend_at_once ? TimePoint() : GetProbeTime(queue, now);
  if (due_time < queue.due_time) Reschedule(route, queue, due_time);
}

void ParkedCapsules::Release(const Route& route) {
  const auto found = queues_.find(&route);
  if (found == queues_.end() || std::exchange(found->second.is_released, true)) return;
  Reschedule(route, found->second, TimePoint());
}

void ParkedCapsules::TakeDue(TimePoint now, std::vector<Entry>& entries) {
  const Route& route = *schedule_.begin()->second;
  Queue& queue = queues_.at(&route);
  queue.is_released = queue.is_released || queue.route_sequence != route.GetSequence();
  entries.clear();
  bool has_probe = false;
  while (!queue.entries.empty() && entries.size() < kMaxEntriesPerStep && !has_probe) {
    entries.push_back(queue.entries.top());
    queue.entries.pop();
    has_probe = !queue.is_released && entries.back().deadline > now;
  }
  if (queue.entries.empty()) {
    schedule_.erase(schedule_.begin());
    queues_.erase(&route);
  } else {
    Reschedule(route, queue, has_probe ? GetProbeTime(queue, now) : now + Duration(1));
  }
}

TimePoint ParkedCapsules::GetProbeTime(const Queue& queue, TimePoint now) {
  const Duration delay = (now - queue.entries.top().start_time) / kProbeDelayDivisor;
  return now + std::clamp(delay, kMinProbeDelay, kMaxProbeDelay);
}

void ParkedCapsules::Reschedule(const Route& route, Queue& queue, TimePoint due_time) {
  schedule_.erase({queue.due_time, &route});
  schedule_.emplace(due_time, &route);
  queue.due_time = due_time;
}

}  // namespace capsule::client
