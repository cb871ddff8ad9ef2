#include "client/bypass_gate.h"

#include "client/allocation_tracker.h"

namespace capsule::client {

void BypassGate::Add(uint32_t slot_index, Bypass bypass) {
  const TimePoint now = Clock::now();
  Entry entry{slot_index, bypass == Bypass::kAlways, now};
  const Route* unconfirmed_route = nullptr;
  if (Decide(entry, unconfirmed_route, now)) return;
  entries_.push_back(entry);
  check_time_ = std::min<TimePoint>(check_time_, now + kBypassDecisionInterval);
  capsules_.ScheduleWork(check_time_);
}

void BypassGate::RunTimers(TimePoint now) {
  if (now < check_time_) return;
  flush_deadline_ = {};
  const Route* unconfirmed_route = nullptr;
  std::erase_if(entries_, [&](Entry& entry) { return Decide(entry, unconfirmed_route, now); });
  // A long list is checked less often, so that it does not delay the capsules of other switches.
  check_time_ = entries_.empty() ? TimePoint::max()
                                 : now + kBypassDecisionInterval +
                                       std::chrono::microseconds(entries_.size() / 4);
}

bool BypassGate::Decide(Entry& entry, const Route*& unconfirmed_route, TimePoint now) {
  const CapsuleSlot& slot = capsules_[entry.slot_index];
  const Flow& flow = *slot.flow;
  const RouteState route = flow.route.Load();
  const bool is_lost = flow.epoch() < route.latest_epoch;
  if (route.generation != flow.generation || route.deleted ||
      (!is_lost && flow.route.IsSwitchAvailable())) {
    dispatcher_.Dispatch(entry.slot_index);
    return true;
  }
  if (is_lost || entry.prefers_bypass) {
    const SlotExtension* extension = capsules_.FindExtension(slot);
    const std::optional<uint64_t> revision = extension ? extension->bypass_revision : std::nullopt;
    const auto tracker = !revision || unconfirmed_route == &flow.route
                             ? nullptr
                             : flow.route.FindTracker(route.allocation_id);
    const auto record = tracker ? tracker->ConfirmRecord(entry.submit_time) : std::nullopt;
    if (!revision ||
        (record && (is_lost ? record->metadata_revision : record->revision) <= *revision)) {
      bypass_.StartBypass(entry.slot_index);
      return true;
    }
    if (record && is_lost) {
      capsules_.CompleteWithoutReply(entry.slot_index, Outcome::kLost);
      return true;
    }
    if (record) {
      entry.prefers_bypass = false;
    } else {
      unconfirmed_route = &flow.route;
      if (!slot.options.expect_reply && flush_deadline_ == TimePoint())
        flush_deadline_ = entry.submit_time + kMaxSenderIdWait;
    }
  }
  if (now < entry.submit_time + capsules_.options().timeout) return false;
  capsules_.CompleteWithoutReply(entry.slot_index, Outcome::kUnavailable);
  return true;
}

}  // namespace capsule::client
