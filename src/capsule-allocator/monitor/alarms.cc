#include "monitor/alarms.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "allocator_limits/limits.h"
#include "base/release.h"

namespace capsule::monitor {
namespace {

using Alarms = std::vector<proto::Alarm>;
using Names = std::vector<std::string>;

enum class Severity { kWarning, kFault };

struct SwitchAlarm {
  proto::SwitchCondition condition;
  Severity severity;
  const char* kind;
  const char* description;
};

constexpr SwitchAlarm kSwitchAlarms[] = {
    {proto::SWITCH_CONDITION_DOWN, Severity::kFault, "switch_down", "down"},
    {proto::SWITCH_CONDITION_SILENT, Severity::kFault, "switch_silent", "not answering the leader"},
    {proto::SWITCH_CONDITION_DRAIN_BLOCKED, Severity::kFault, "drain_blocked", "unable to drain"},
    {proto::SWITCH_CONDITION_JOINING, Severity::kWarning, "switch_joining", "joining"},
    {proto::SWITCH_CONDITION_DRAINING, Severity::kWarning, "switch_draining", "draining"},
    {proto::SWITCH_CONDITION_DRAINED, Severity::kWarning, "switch_drained", "drained"}};

void AddAlarm(Alarms& alarms, Severity severity, const char* kind, std::string description) {
  proto::Alarm& alarm = alarms.emplace_back();
  alarm.set_kind(kind);
  alarm.set_is_fault(severity == Severity::kFault);
  alarm.set_description(std::move(description));
}

std::string JoinNames(std::span<const std::string> names, size_t max_count) {
  if (names.size() <= max_count) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(max_count), ", "),
                     names.size() - max_count);
}

std::string JoinTenants(const Names& names) {
  return (names.size() > 1 ? "tenants " : "tenant ") + JoinNames(names, kMaxTenantNameCount);
}

void CheckAllocators(const FleetView& view, Alarms& alarms) {
  for (const AllocatorState& allocator : view.allocators) {
    if (allocator.is_up) continue;
    AddAlarm(alarms, Severity::kFault, "allocator_down",
             fmt::format("allocator {} is down or unreachable", allocator.id));
  }
  for (const proto::StoreProblem& problem : view.status.store_problems()) {
    AddAlarm(alarms, Severity::kFault, "store_problem",
             fmt::format("allocator {}: {}", problem.allocator_id(), problem.description()));
  }
}

void CheckCells(const FleetView& view, Alarms& alarms) {
  for (const proto::CellStatus& cell : view.status.cells()) {
    if (!cell.has_leader_id()) {
      AddAlarm(alarms, Severity::kFault, "cell_without_leader",
               fmt::format("cell {} has no leader, so its allocations cannot change", cell.cell()));
    }
    if (!cell.halt_reason().empty()) {
      AddAlarm(alarms, Severity::kFault, "cell_halted",
               fmt::format("cell {} is halted: {}", cell.cell(), cell.halt_reason()));
    }
    if (!cell.wait_reason().empty()) {
      AddAlarm(alarms, Severity::kFault, "cell_waiting",
               fmt::format("cell {} is waiting: {}", cell.cell(), cell.wait_reason()));
    }
  }
}

void CheckSwitches(const FleetView& view, Alarms& alarms) {
  const std::vector<const proto::SwitchStatus*> switches = ListSwitches(view);
  for (const SwitchAlarm& alarm : kSwitchAlarms) {
    Names ids;
    std::string reason;
    for (const proto::SwitchStatus* status : switches) {
      if (status->condition() != alarm.condition) continue;
      ids.push_back(std::to_string(status->spec().id()));
      if (alarm.condition == proto::SWITCH_CONDITION_DRAIN_BLOCKED && reason.empty()) {
        reason = ": " + status->drain_blocked_reason();
      }
    }
    if (ids.empty()) continue;
    const bool is_plural = ids.size() > 1;
    AddAlarm(alarms, alarm.severity, alarm.kind,
             fmt::format("{} {} {} {}{}", is_plural ? "switches" : "switch",
                         JoinNames(ids, kMaxNodeNameCount), is_plural ? "are" : "is",
                         alarm.description, reason));
  }
}

// A switch that has lost its lease has the same condition as one that awaits its first.
void CheckLeases(const FleetView& view, Alarms& alarms) {
  Names ids;
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    if (status->condition() == proto::SWITCH_CONDITION_JOINING && status->requested_words() > 0) {
      ids.push_back(std::to_string(status->spec().id()));
    }
  }
  if (ids.empty()) return;
  AddAlarm(
      alarms, Severity::kFault, "switch_without_lease",
      fmt::format("the allocations on {} {} do not serve, for lack of a lease from other switches",
                  ids.size() > 1 ? "switches" : "switch", JoinNames(ids, kMaxNodeNameCount)));
}

void CheckDataAddresses(const FleetView& view, Alarms& alarms) {
  Names names;
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    if (status->unregistered_data_address().empty()) continue;
    names.push_back(
        fmt::format("{} ({})", status->spec().id(), status->unregistered_data_address()));
  }
  if (names.empty()) return;
  AddAlarm(
      alarms, Severity::kFault, "switch_address_changed",
      fmt::format("no allocation goes to {} {}, whose data address has changed; remove and add "
                  "each, or restart it with its registered address",
                  names.size() > 1 ? "switches" : "switch", JoinNames(names, kMaxNodeNameCount)));
}

void CheckSwitchIds(const FleetView& view, Alarms& alarms) {
  Names names;
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    if (status->unexpected_switch_id() == 0) continue;
    names.push_back(fmt::format("{} answers as switch {} instead of {}",
                                status->spec().node_address(), status->unexpected_switch_id(),
                                status->spec().id()));
  }
  if (names.empty()) return;
  AddAlarm(alarms, Severity::kFault, "switch_id_mismatch",
           fmt::format("{}; restart each process with its registered ID",
                       JoinNames(names, kMaxNodeNameCount)));
}

void CheckSwitchReleases(const FleetView& view, Alarms& alarms) {
  Names ids;
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    if (status->is_drain_only()) ids.push_back(std::to_string(status->spec().id()));
  }
  if (ids.empty()) return;
  AddAlarm(alarms, Severity::kWarning, "switch_needs_upgrade",
           fmt::format("no allocation goes to {} {} of an earlier release; drain, restart and add "
                       "each. See {}",
                       ids.size() > 1 ? "switches" : "switch", JoinNames(ids, kMaxNodeNameCount),
                       kUpgradeDocument));
}

// Raises an alarm if `count` is not 0, and names the most affected tenants. For past losses, those
// of the latest go first.
void CheckAllocations(const FleetView& view, Alarms& alarms, Severity severity, const char* kind,
                      uint32_t AllocationTotals::* count, std::string_view condition) {
  const bool is_past_loss = count == &AllocationTotals::recently_lost_count;
  std::multimap<std::pair<int64_t, uint32_t>, std::string_view, std::greater<>> tenants_by_count;
  for (const auto& [name, totals] : view.tenant_totals) {
    const int64_t loss_unix_s = is_past_loss ? totals.recent_loss_unix_ms / 1000 : 0;
    if (totals.*count > 0) tenants_by_count.emplace(std::pair(loss_unix_s, totals.*count), name);
  }
  if (tenants_by_count.empty()) return;
  Names names;
  uint32_t total_count = 0;
  for (const auto& [rank, name] : tenants_by_count) {
    const uint32_t tenant_count = rank.second;
    total_count += tenant_count;
    names.push_back(fmt::format("'{}' ({})", name, tenant_count));
  }
  AddAlarm(alarms, severity, kind,
           fmt::format("{} allocation{} {}: {}", total_count, total_count == 1 ? "" : "s",
                       condition, JoinTenants(names)));
}

void CheckThrottling(const FleetView& view, Alarms& alarms) {
  std::multimap<double, std::string_view, std::greater<>> tenants_by_share;
  for (const auto& [name, totals] : view.tenant_totals) {
    if (!totals.IsThrottled()) continue;
    tenants_by_share.emplace(
        totals.throttled_per_s / (totals.throttled_per_s + totals.packets_per_s), name);
  }
  if (tenants_by_share.empty()) return;
  Names names;
  for (const auto& [share, name] : tenants_by_share) {
    names.push_back(fmt::format("'{}' ({:.0f}%)", name, 100 * share));
  }
  AddAlarm(alarms, Severity::kWarning, "tenant_throttled",
           "capsules are throttled: " + JoinTenants(names));
}

void CheckCertificates(const FleetView& view, Alarms& alarms) {
  const absl::Time now = absl::FromUnixMillis(view.unix_time_ms);
  absl::Time first_expiry = absl::InfiniteFuture();
  Names names;
  const auto check_node = [&](const char* role, uint32_t id, int64_t expiry_unix_s) {
    const absl::Time expiry = absl::FromUnixSeconds(expiry_unix_s);
    if (expiry_unix_s == 0 || expiry - now > kCertificateWarningPeriod) return;
    first_expiry = std::min(first_expiry, expiry);
    names.push_back(fmt::format("{} {}", role, id));
  };
  for (const AllocatorState& allocator : view.allocators) {
    check_node("allocator", allocator.id, allocator.certificate_expiry_unix_s);
  }
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    check_node("switch", status->spec().id(), status->certificate_expiry_unix_s());
  }
  if (names.empty()) return;
  AddAlarm(alarms,
           first_expiry - now > kCertificateFaultPeriod ? Severity::kWarning : Severity::kFault,
           "certificate_expiring",
           fmt::format("certificates of {} expire from {}; run `capsule fleet init`, copy the "
                       "secrets and restart those nodes",
                       JoinNames(names, kMaxNodeNameCount),
                       absl::FormatTime("%F", first_expiry, absl::UTCTimeZone())));
}

}  // namespace

std::vector<proto::Alarm> FindAlarms(const FleetView& view) {
  Alarms alarms;
  CheckAllocators(view, alarms);
  CheckCells(view, alarms);
  CheckSwitches(view, alarms);
  CheckLeases(view, alarms);
  CheckDataAddresses(view, alarms);
  CheckSwitchIds(view, alarms);
  CheckSwitchReleases(view, alarms);
  CheckAllocations(view, alarms, Severity::kFault, "allocation_lost", &AllocationTotals::lost_count,
                   "lost and not serving");
  CheckAllocations(view, alarms, Severity::kFault, "allocation_unreachable",
                   &AllocationTotals::unreachable_count, "on a silent or down switch");
  CheckAllocations(
      view, alarms, Severity::kWarning, "contents_lost", &AllocationTotals::recently_lost_count,
      fmt::format("restarted empty in the last {} minutes", kLossWarningPeriod.count()));
  if (view.status.health().is_stale()) {
    AddAlarm(alarms, Severity::kWarning, "data_stale",
             view.status.health().is_complete()
                 ? "part of the fleet cannot be read, so its last known state is shown"
                 : "this allocator has not been able to read the whole fleet yet");
  }
  CheckThrottling(view, alarms);
  CheckCertificates(view, alarms);
  std::ranges::stable_partition(alarms, &proto::Alarm::is_fault);
  return alarms;
}

}  // namespace capsule::monitor
