#include "client/admission.h"

#include "base/polling_clock.h"

namespace capsule::client {
namespace {

// This fraction of max_pending is for follow-ups, and for switches that have fewer slots than that.
constexpr uint32_t kReservedSlotDivisor = 16;

}  // namespace

[[gnu::noinline]] Admission::Verdict Admission::CheckLimits(Flow& flow, const Program& program,
                                                            const Request& request) {
  if (!HasFreeSlot(flow, request.is_follow_up)) return Verdict::kRefuse;
  if (flow.pending_count >= flow.credits.limit()) flow.credits.ShortenInterval();
  // An outage is no overload.
  if (flow.pending_count >= flow.credits.backlog_limit() && !request.is_follow_up &&
      flow.route.IsSwitchAvailable() &&
      !flow.credits.TryJoinBacklog(flow.pending_count, capsules_.options().timeout,
                                   ReadPollingClock())) {
    return Verdict::kRefuse;
  }
  const bool may_flood_endpoint =
      program.can_forward() && request.expect_reply && request.bypass != Bypass::kAlways;
  if (request.is_follow_up || flow.pending_count < flow.credits.limit() ||
      (!flow.credits.is_congested() && !may_flood_endpoint)) {
    return Verdict::kSend;
  }
  const TimePoint now = ReadPollingClock();
  RecordShortage(flow, now);
  if (flow.pending_count < flow.credits.limit()) return Verdict::kSend;
  if (!flow.credits.TryHold(flow.held_count, now)) return Verdict::kRefuse;
  return may_flood_endpoint && flow.route.IsSwitchAvailable() ? Verdict::kHold : Verdict::kSend;
}

bool Admission::HasFreeSlot(Flow& flow, bool is_follow_up) const {
  const size_t max_count = capsules_.options().max_pending;
  const size_t count = capsules_.pending_count();
  if (count >= max_count) return false;
  if (count <= max_count / 2) return true;
  if (!flow.route.IsSwitchAvailable()) return false;
  const size_t reserved_count = max_count / kReservedSlotDivisor;
  if (flow.CountInFlight() > std::max<size_t>(reserved_count, kInitialCredits) &&
      flow.credits.IsSilent(capsules_.last_poll_time(), ReadPollingClock())) {
    return false;
  }
  // A burst could otherwise take every slot before the silence of its switch is noticed.
  return is_follow_up || count < max_count - reserved_count ||
         (flow.pending_count < reserved_count &&
          flows_.CountPendingCapsules(flow.switch_address) < reserved_count);
}

void Admission::RecordShortage(Flow& flow, TimePoint now) const {
  // Replies that have arrived since the last poll belong to the interval.
  if (capsules_.last_poll_time() >= flow.credits.GetIntervalEnd())
    flow.credits.Update(flow.GetUsage(capsules_.options().timeout), now);
  flow.credits.RecordShortage(now);
}

void Admission::Hold(uint32_t slot_index) {
  Flow& flow = *capsules_[slot_index].flow;
  held_slots_[&flow].push_back(slot_index);
  RecordHeldCapsule(flow);
}

void Admission::HoldRefusedCapsule(uint32_t slot_index, TimePoint now) {
  Flow& flow = *capsules_[slot_index].flow;
  held_slots_[&flow].push_front(slot_index);
  RecordHeldCapsule(flow);
  flow.credits.RecordFullEndpoint(flow.CountInFlight(), now);
}

void Admission::RecordHeldCapsule(Flow& flow) {
  ++flow.held_count;
  next_deadline_ = std::min(next_deadline_, flow.credits.GetIntervalEnd());
  capsules_.ScheduleWork(next_deadline_);
}

bool Admission::ExpireHeldCapsule(uint32_t slot_index, TimePoint now) {
  CapsuleSlot& slot = capsules_[slot_index];
  if (slot.progress.has_start_time) {
    const TimePoint start_time =
        std::max(slot.start_time.Expand(now), slot.flow->credits.reply_time());
    slot.start_time = CompactTime(start_time);
    if (now >= start_time + capsules_.options().timeout) slot.flow->timeout_time = now;
  }
  return capsules_.ExpireQueuedCapsule(slot_index, now);
}

void Admission::ReleaseHeldCapsules(TimePoint now) {
  next_deadline_ = TimePoint::max();
  absl::erase_if(held_slots_, [&](auto& entry) {
    auto& [flow, slot_indexes] = entry;
    RecordShortage(*flow, now);
    // Without a switch they reach no endpoint's queue, or they bypass it in order to reach one.
    const bool releases_all = !flow->IsCurrent() || !flow->route.IsSwitchAvailable();
    for (; !slot_indexes.empty(); slot_indexes.pop_front()) {
      if (!ExpireHeldCapsule(slot_indexes.front(), now)) {
        if (!releases_all && flow->CountInFlight() >= flow->credits.limit()) break;
        dispatcher_.Dispatch(slot_indexes.front());
      }
      --flow->held_count;
    }
    if (slot_indexes.empty()) return true;
    next_deadline_ = std::min(next_deadline_, flow->credits.GetIntervalEnd());
    return false;
  });
  capsules_.ScheduleWork(next_deadline_);
}

}  // namespace capsule::client
