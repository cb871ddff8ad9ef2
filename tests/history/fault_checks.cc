// The checks that relate what clients saw to the times of the faults.
#include <fmt/core.h>

#include <algorithm>

#include "history/check_context.h"

namespace capsule::history {
namespace {

constexpr Micros kNoticeLimit = 2000 * kMillisecond;
constexpr Micros kFailoverLimit = 1000 * kMillisecond;
constexpr Micros kHarmlessPause = 1000 * kMillisecond;
// How long a healthy switch may queue a capsule or answer it with "busy".
constexpr Micros kMaxExecutionDelay = 200 * kMillisecond;

bool EndsProcess(const Fault& fault) { return fault.kind == "power_off" || fault.kind == "kill"; }

// The scenarios reject the traffic of all switches, or that of one for less than kHarmlessPause.
bool IsRejection(const Fault& fault) { return fault.kind.starts_with("reject"); }

// Counts only the time in which the node was certainly stopped. A stall of the recorder before or
// after that time lengthens [started, recovered], but not the pause.
bool IsHarmlessPause(const Fault& fault) {
  return fault.kind == "pause" && fault.recovery_started - fault.injected <= kHarmlessPause;
}

bool CanLoseState(const Fault& fault) {
  return fault.is_switch && !IsRejection(fault) && !IsHarmlessPause(fault);
}

bool HasQuorum(const CheckContext& context, Micros start, Micros end) {
  return 2 * context.GetFaultyNodes(false, start, end).size() <
         context.history.header.allocator_count;
}

struct CellHealth {
  size_t switch_count = 0;
  size_t faulty_count = 0;
};

CellHealth GetCellHealth(const CheckContext& context, uint32_t switch_id, Micros start,
                         Micros end) {
  const std::map<uint32_t, uint32_t>& cells = context.history.header.switch_cells;
  const std::set<uint32_t> faulty_ids = context.GetFaultyNodes(true, start, end);
  CellHealth health;
  for (const auto& [id, cell] : cells) {
    if (cell != cells.at(switch_id)) continue;
    ++health.switch_count;
    health.faulty_count += faulty_ids.count(id);
  }
  return health;
}

// Whether a drain that overlaps [start, end] can have found the allocation on its switch.
bool MayHaveBeenDrained(const CheckContext& context, uint64_t allocation, Micros start,
                        Micros end) {
  return std::ranges::any_of(context.history.drains, [&](const Drain& drain) {
    if (drain.invoked > end || std::min(drain.emptied, drain.ended) < start) return false;
    return std::any_of(context.epochs.lower_bound({allocation, 0}),
                       context.epochs.lower_bound({allocation + 1, 0}), [&](const auto& epoch) {
                         return epoch.second.switch_ids.contains(drain.switch_id);
                       });
  });
}

// Whether the allocation was moving at some time in [start, end], or had a revision then that no
// client saw. A client can see a revision up to kNoticeLimit after it began.
bool HasMoveOrRevisionGap(const CheckContext& context, uint64_t allocation, Micros start,
                          Micros end) {
  const auto revisions = context.revisions.find(allocation);
  if (revisions == context.revisions.end()) return true;
  const Record* previous = nullptr;
  for (const auto& [revision, record] : revisions->second) {
    if (previous != nullptr && previous->time <= end + kNoticeLimit && record->time >= start &&
        (previous->state == "moving" || revision > previous->revision + 1)) {
      return true;
    }
    previous = record;
  }
  return previous->state == "moving";
}

// Whether consolidation, a drain or a call of the owner can have moved the allocation in
// [start, end]. A watch may skip the record that names the destination.
bool MayHaveMoved(const CheckContext& context, uint64_t allocation, Micros start, Micros end) {
  if (context.history.header.has_consolidation &&
      HasMoveOrRevisionGap(context, allocation, start, end)) {
    return true;
  }
  if (MayHaveBeenDrained(context, allocation, start, end)) return true;
  const auto facts = context.allocations.find(allocation);
  return facts != context.allocations.end() &&
         std::ranges::any_of(facts->second.calls, [&](const Call* call) {
           return (call->kind == CallKind::kMove || call->kind == CallKind::kResize) &&
                  call->invoked <= end && call->completed >= start;
         });
}

bool ExplainsLoss(const CheckContext& context, const Fault& fault, uint64_t allocation,
                  const EpochFacts& lost, Micros loss_time) {
  if (!CanLoseState(fault) || fault.started > loss_time) return false;
  const Record* last = lost.last_installed;
  if (!last) return true;
  if (fault.ready < lost.first_seen) return false;
  return fault.node_id == last->switch_id || fault.node_id == last->destination_id ||
         MayHaveMoved(context, allocation, fault.started, std::min(fault.ready, loss_time));
}

// When the epoch last arrived on its final switch. It may have been there before and moved away.
Micros GetArrivalTime(const EpochFacts& facts) {
  Micros arrival_time = kNever;
  for (const auto& [revision, record] : facts.installed_records) {
    const bool is_final = record->switch_id == facts.last_installed->switch_id;
    arrival_time = is_final ? std::min(arrival_time, record->time) : kNever;
  }
  return arrival_time;
}

// Whether the epoch was on the switch of `fault` from before the fault until its last record.
bool EndedOnFaultySwitch(const Fault& fault, const EpochFacts& facts) {
  if (!facts.last_installed || facts.last_installed->switch_id != fault.node_id) return false;
  if (GetArrivalTime(facts) > fault.started) return false;
  const bool answered_elsewhere =
      facts.last_invoked && facts.last_invoked->invoked > fault.injected &&
      (EndsProcess(fault) || facts.last_invoked->completed < fault.recovered);
  return !answered_elsewhere || facts.last_installed->state != "moving";
}

// Whether one version of the epoch was on the switch of `fault` both before and after the fault.
// Later moves do not cancel the notice that this requires.
bool WasListedOnFaultySwitch(const CheckContext& context, const Fault& fault,
                             const EpochFacts& facts) {
  const Record* earlier = nullptr;
  for (const auto& [revision, record] : facts.installed_records) {
    if (record->time <= fault.started) earlier = record;
  }
  if (!earlier || earlier->switch_id != fault.node_id) return false;
  return context.IsServingAfter(*earlier, fault.injected);
}

// Whether `fault` destroyed or stopped the epoch `key`, which was serving until then.
bool IsVictim(const CheckContext& context, const Fault& fault, EpochKey key,
              const EpochFacts& facts) {
  if (!EndedOnFaultySwitch(fault, facts) && !WasListedOnFaultySwitch(context, fault, facts)) {
    return false;
  }
  const auto next = context.epochs.upper_bound(key);
  if (next != context.epochs.end() && next->first.first == key.first &&
      next->second.first_seen < fault.started) {
    return false;
  }
  const auto allocation = context.allocations.find(key.first);
  return allocation != context.allocations.end() &&
         allocation->second.GetDeletionStart() > fault.started + kNoticeLimit;
}

// `notices` are those of one client for the allocation, in order. The first is "opened".
void CheckClientNotices(CheckContext& context, const Fault& fault, EpochKey key,
                        const std::vector<const ClientNotice*>& notices) {
  if (notices.front()->time > fault.started || notices.front()->epoch > key.second) return;
  // With most of the fleet silent, only an exit report tells a crash from a partition.
  const Micros deadline = fault.started + kNoticeLimit;
  const size_t faulty_count = context.GetFaultyNodes(true, fault.started, deadline).size();
  const bool requires_loss =
      HasQuorum(context, fault.started, deadline) &&
      (fault.kind == "kill" || 2 * faulty_count <= context.history.header.switch_cells.size());
  Micros notice_time = kNever;
  for (const ClientNotice* notice : notices) {
    if (notice->kind == "reachable" && notice->time < fault.injected) notice_time = kNever;
    if ((notice->kind == "lost" && notice->epoch > key.second) ||
        (notice->kind == "unreachable" && notice->epoch == key.second && !requires_loss)) {
      notice_time = std::min(notice_time, notice->time);
    }
  }
  const Micros delay = notice_time - fault.started;
  context.Count("required_notices");
  const std::string description = fmt::format(
      "client {}, allocation {}, epoch {}: {} after {}", notices.front()->client, key.first,
      key.second,
      notice_time == kNever ? "no notice" : fmt::format("notified {} ms", delay / kMillisecond),
      FormatEvent(fault));
  if (notice_time == kNever) return context.AddViolation("notice", description);
  context.RaiseMaximum(requires_loss ? "max_loss_notice_ms" : "max_unreachable_notice_ms",
                       delay / kMillisecond);
  if (delay > kNoticeLimit) {
    context.AddLateness("notice", description, fault.started, notice_time, delay - kNoticeLimit,
                        requires_loss);
  }
}

// Whatever caused a loss, each client hears of it once the allocator has shown it to anyone.
void CheckLossDelivery(CheckContext& context, EpochKey key, Micros loss_time,
                       const std::vector<const ClientNotice*>& notices) {
  if (notices.front()->time > loss_time || notices.front()->epoch >= key.second) return;
  const auto notice = std::ranges::find_if(notices, [&](const ClientNotice* candidate) {
    return candidate->kind == "lost" && candidate->epoch >= key.second;
  });
  const Micros notice_time = std::min(notice == notices.end() ? kNever : (*notice)->time,
                                      context.allocations.at(key.first).GetDeletionStart());
  const Micros delay = notice_time - loss_time;
  if (delay <= kNoticeLimit) return;
  context.AddLateness(
      "notice",
      fmt::format("client {} had no notice of epoch {} of allocation {} in [{} us, {} us]",
                  notices.front()->client, key.second, key.first, loss_time, notice_time),
      loss_time, notice_time, delay - kNoticeLimit, false);
}

// Whether `call` revoked the token of `capsule` before the switch had to execute it, and so
// recently that the client may not have the new token.
bool IsRecentRevocation(const CheckContext& context, const Call& call, const Capsule& capsule) {
  if (call.kind != CallKind::kRotate || call.value != capsule.token) return false;
  if (!call.IsOk() && call.status != "UNAVAILABLE") return false;
  if (call.invoked >= std::min(capsule.completed, capsule.invoked + kMaxExecutionDelay)) {
    return false;
  }
  const Micros window_start = capsule.invoked - kNoticeLimit;
  return call.completed >= window_start || !HasQuorum(context, window_start, capsule.invoked);
}

// Whether no fault can explain that `capsule` got no answer.
bool RequiresAnswer(const CheckContext& context, const Capsule& capsule) {
  const auto epoch = context.epochs.find({capsule.allocation, capsule.epoch});
  const auto allocation = context.allocations.find(capsule.allocation);
  if (epoch == context.epochs.end() || allocation == context.allocations.end()) return false;
  if (epoch->second.first_installed > capsule.invoked) return false;
  if (allocation->second.GetDeletionStart() < capsule.completed) return false;
  if (std::ranges::any_of(allocation->second.calls, [&](const Call* call) {
        return IsRecentRevocation(context, *call, capsule);
      })) {
    return false;
  }
  const auto next = std::next(epoch);
  if (next != context.epochs.end() && next->first.first == capsule.allocation &&
      next->second.first_seen < capsule.completed) {
    return false;
  }
  const std::set<uint32_t> faulty_ids =
      context.GetFaultyNodes(true, capsule.invoked, capsule.completed);
  if (faulty_ids.empty()) return true;
  return !MayHaveMoved(context, capsule.allocation, capsule.invoked, capsule.completed) &&
         std::ranges::none_of(epoch->second.switch_ids, [&](uint32_t switch_id) {
           const CellHealth health =
               GetCellHealth(context, switch_id, capsule.invoked, capsule.completed);
           return faulty_ids.contains(switch_id) || health.faulty_count >= health.switch_count / 2;
         });
}

// Any other failure is a wrong answer, which no stall explains.
bool HasTimedOut(const Capsule& capsule) {
  return (capsule.status == "timeout" || capsule.status == "unavailable") &&
         capsule.completed - capsule.invoked > kMaxExecutionDelay;
}

// Whether switches were faulty during `call`, but no allocator and no switch of a cell in which the
// allocation's epoch has been. The call must not be one that can move it to another cell.
bool OverlapsOnlyFaultsOfOtherCells(const CheckContext& context, const Call& call) {
  const auto epoch = context.epochs.find({call.allocation, call.result.epoch});
  return epoch != context.epochs.end() && epoch->second.first_installed < call.invoked &&
         !context.GetFaultyNodes(true, call.invoked, call.completed).empty() &&
         context.GetFaultyNodes(false, call.invoked, call.completed).empty() &&
         !MayHaveBeenDrained(context, call.allocation, call.invoked, call.completed) &&
         std::ranges::all_of(
             epoch->second.switch_ids,
             [&](uint32_t switch_id) {
               return GetCellHealth(context, switch_id, call.invoked, call.completed)
                          .faulty_count == 0;
             });
}

}  // namespace

void CheckLossCauses(CheckContext& context) {
  for (const Fault& fault : context.history.faults) {
    if (fault.is_switch && IsHarmlessPause(fault)) context.Count("harmless_pauses");
  }
  for (auto lost = context.epochs.begin(); lost != context.epochs.end(); ++lost) {
    const auto next = std::next(lost);
    const uint64_t allocation = lost->first.first;
    if (next == context.epochs.end() || next->first.first != allocation) continue;
    context.Count("lost_epochs");
    const Micros loss_time = next->second.first_seen;
    if (std::ranges::any_of(context.history.faults, [&](const Fault& fault) {
          return ExplainsLoss(context, fault, allocation, lost->second, loss_time);
        })) {
      continue;
    }
    context.AddViolation("needless_loss",
                         fmt::format("allocation {} lost epoch {} at {} us without a switch fault",
                                     allocation, lost->first.second, loss_time));
  }
}

void CheckNotices(CheckContext& context) {
  std::map<uint64_t, std::map<uint32_t, std::vector<const ClientNotice*>>> notices;
  for (const ClientNotice& notice : context.history.notices) {
    notices[notice.allocation][notice.client].push_back(&notice);
  }
  for (const auto& [key, facts] : context.epochs) {
    if (facts.first_seen == kNever || !context.allocations.contains(key.first)) continue;
    for (const auto& [client, client_notices] : notices[key.first]) {
      CheckLossDelivery(context, key, facts.first_seen, client_notices);
    }
  }
  for (const Fault& fault : context.history.faults) {
    const bool is_crash =
        EndsProcess(fault) || (!fault.kind.ends_with("partition") && !IsRejection(fault) &&
                               fault.recovered - fault.started > kNoticeLimit);
    if (!fault.is_switch || !is_crash) continue;
    for (const auto& [key, facts] : context.epochs) {
      if (!IsVictim(context, fault, key, facts)) continue;
      for (const auto& [client, client_notices] : notices[key.first]) {
        CheckClientNotices(context, fault, key, client_notices);
      }
    }
  }
}

void CheckAvailability(CheckContext& context) {
  for (const Capsule& capsule : context.history.capsules) {
    if (capsule.client == kRawClient || capsule.kind > CapsuleKind::kScan) continue;
    if (capsule.effect == Effect::kExecuted &&
        !HasQuorum(context, capsule.invoked, capsule.invoked)) {
      context.Count("answers_without_quorum");
    }
    if (capsule.effect == Effect::kExecuted || capsule.effect == Effect::kFaulted ||
        capsule.status == "lost") {
      continue;
    }
    if (!RequiresAnswer(context, capsule)) continue;
    const std::string description = "a healthy switch did not execute " + FormatEvent(capsule);
    if (HasTimedOut(capsule)) {
      context.AddLateness("availability", description, capsule.invoked, capsule.completed,
                          (capsule.completed - capsule.invoked) / 2, false);
    } else {
      context.AddViolation("availability", description);
    }
  }
}

void CheckCellIsolation(CheckContext& context) {
  for (Call call : context.history.calls) {
    if (call.kind == CallKind::kMove || call.kind == CallKind::kForeign) continue;
    call.result.epoch = std::max(call.result.epoch, call.epoch);
    if (!OverlapsOnlyFaultsOfOtherCells(context, call)) continue;
    context.Count("calls_beside_faulty_cell");
    const Micros excess = call.completed - call.invoked - call.queue_timeout - kFailoverLimit;
    if (excess <= 0) continue;
    context.AddLateness("cell_isolation", "a call in a healthy cell was slow: " + FormatEvent(call),
                        call.invoked, call.completed, excess, true);
  }
}

void CheckFailover(CheckContext& context) {
  for (const Fault& fault : context.history.faults) {
    if (fault.is_switch || !HasQuorum(context, fault.started, fault.injected + kFailoverLimit)) {
      continue;
    }
    // A listing needs a commit in every cell.
    Micros first_answer = kNever;
    for (const Listing& listing : context.history.listings) {
      if (listing.invoked > fault.injected)
        first_answer = std::min(first_answer, listing.completed);
    }
    const Micros delay = first_answer - fault.started;
    context.Count("failovers");
    context.RaiseMaximum("max_failover_ms", delay / kMillisecond);
    if (delay <= kFailoverLimit) continue;
    context.AddLateness("failover",
                        fmt::format("no replica answered for {} ms after {}", delay / kMillisecond,
                                    FormatEvent(fault)),
                        fault.started, first_answer, delay - kFailoverLimit, true);
  }
}

}  // namespace capsule::history
