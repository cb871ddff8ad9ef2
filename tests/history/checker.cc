#include "history/checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "history/check_context.h"

namespace capsule::history {
namespace {

void IndexRecord(const Record& record, CheckContext& context) {
  const Record*& earliest = context.revisions[record.allocation][record.revision];
  if (earliest == nullptr || record.time < earliest->time) earliest = &record;
  EpochFacts& facts = context.epochs[{record.allocation, record.epoch}];
  facts.first_seen = std::min(facts.first_seen, record.time);
  for (const uint32_t switch_id : {record.switch_id, record.destination_id}) {
    if (switch_id != 0) facts.switch_ids.insert(switch_id);
  }
  if (!record.IsInstalled()) return;
  facts.first_installed = std::min(facts.first_installed, record.time);
  facts.installed_records.emplace(record.revision, &record);
  if (!facts.last_installed || record.revision > facts.last_installed->revision) {
    facts.last_installed = &record;
  }
}

// The length of the union of the stalls of `kinds`, within [start, end].
Micros SumStalls(std::vector<Stall> stalls, Micros start, Micros end,
                 const std::set<StallKind>& kinds) {
  std::ranges::sort(stalls, {}, &Stall::started);
  Micros total = 0;
  for (const Stall& stall : stalls) {
    if (!kinds.contains(stall.kind)) continue;
    total += std::max<Micros>(0, std::min(stall.ended, end) - std::max(stall.started, start));
    start = std::max(start, stall.ended);
  }
  return total;
}

}  // namespace

CheckContext::CheckContext(const History& checked_history) : history(checked_history) {
  for (const Record& record : history.records) IndexRecord(record, *this);
  for (const Listing& listing : history.listings) {
    for (const Record& record : listing.records) IndexRecord(record, *this);
  }
  for (const Call& call : history.calls) {
    if (call.is_repeat || call.kind == CallKind::kForeign) continue;
    if (call.kind == CallKind::kCreate && !call.IsOk()) continue;
    if (call.result.allocation != 0) IndexRecord(call.result, *this);
    AllocationFacts& facts =
        allocations[call.kind == CallKind::kCreate ? call.result.allocation : call.allocation];
    facts.calls.push_back(&call);
    if (call.kind == CallKind::kDelete) facts.deletion = &call;
  }
  for (auto& [id, facts] : allocations) std::ranges::stable_sort(facts.calls, {}, &Call::invoked);
  for (const Capsule& capsule : history.capsules) {
    if (capsule.effect != Effect::kExecuted && capsule.effect != Effect::kFaulted) continue;
    if (capsule.IsDirectCacheRead()) continue;
    EpochFacts& facts = epochs[{capsule.allocation, capsule.reply_epoch}];
    if (!facts.first_completed || capsule.completed < facts.first_completed->completed) {
      facts.first_completed = &capsule;
    }
    if (!facts.last_invoked || capsule.invoked > facts.last_invoked->invoked) {
      facts.last_invoked = &capsule;
    }
  }
}

void CheckContext::AddViolation(const std::string& check, std::string description) {
  report.violations.push_back({check, std::move(description)});
}

void CheckContext::AddLateness(const std::string& check, std::string description, Micros start,
                               Micros end, Micros excess, bool depends_on_disk) {
  std::set<StallKind> kinds = {StallKind::kScheduler};
  if (depends_on_disk) kinds.insert(StallKind::kDisk);
  const Micros stalled = SumStalls(history.stalls, start, end, kinds);
  // A run-queue wait delays nothing while the allocator waits for a timer or is not the leader.
  const Micros run_queue_wait = SumStalls(history.stalls, start, end, {StallKind::kAllocator});
  description += fmt::format(" (the machine stalled for {} ms; allocators waited {} ms for a CPU)",
                             stalled / kMillisecond, run_queue_wait / kMillisecond);
  (stalled >= excess ? report.inconclusive : report.violations).push_back({check, description});
}

void CheckContext::RaiseMaximum(const std::string& statistic, int64_t value) {
  report.statistics[statistic] = std::max(report.statistics[statistic], value);
}

std::set<uint32_t> CheckContext::GetFaultyNodes(bool is_switch, Micros start, Micros end) const {
  std::set<uint32_t> node_ids;
  for (const Fault& fault : history.faults) {
    if (fault.is_switch == is_switch && fault.started <= end && fault.ready >= start) {
      node_ids.insert(fault.node_id);
    }
  }
  return node_ids;
}

bool CheckContext::IsServingAfter(const Record& record, Micros time) const {
  const auto is_unchanged = [&](const Record& later) {
    return later.allocation == record.allocation && later.epoch == record.epoch &&
           later.version == record.version && later.switch_id == record.switch_id &&
           later.state == "serving";
  };
  return std::ranges::any_of(history.listings, [&](const Listing& listing) {
    return listing.invoked > time && std::ranges::any_of(listing.records, is_unchanged);
  });
}

Report CheckHistory(const History& history) {
  CheckContext context(history);
  CheckCapsuleResults(context);
  CheckAccessControl(context);
  CheckSupersededEpochs(context);
  CheckCalls(context);
  CheckListings(context);
  CheckTenantCalls(context);
  CheckMemoryOperations(context);
  CheckQuotas(context);
  CheckQueuedCalls(context);
  CheckDrains(context);
  bool has_datagram_loss = false;
  for (const DatagramFaultCounts& counts : history.datagram_faults) {
    context.report.statistics["copied_datagrams"] += counts.copied_count;
    context.report.statistics["dropped_datagrams"] += counts.dropped_count;
    has_datagram_loss |= counts.dropped_count > 0;
  }
  if (history.header.has_faults) {
    CheckLossCauses(context);
    CheckNotices(context);
    if (!has_datagram_loss) CheckAvailability(context);
    CheckFailover(context);
    CheckCellIsolation(context);
    CheckBystanderLatency(context);
    CheckCallIsolation(context);
  }
  for (const std::string& problem : history.summary.problems) {
    context.AddViolation("convergence", problem);
  }
  for (const std::string& statistic : history.header.required_statistics) {
    if (context.report.statistics[statistic] == 0) {
      context.AddViolation("coverage", fmt::format("the history has no {}", statistic));
    }
  }
  return std::move(context.report);
}

}  // namespace capsule::history
