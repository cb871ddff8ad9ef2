// The checks that one tenant's work does not delay the others while no node has a fault.
#include <fmt/core.h>

#include <algorithm>

#include "history/check_context.h"

namespace capsule::history {
namespace {

// P4.
constexpr Micros kMaxP99Increase = kMillisecond;
// A machine on which the p99 of an echo reaches this has no spare CPU, which P4 assumes.
constexpr Micros kMaxEchoP99 = kMaxP99Increase / 2;
// A switch zeroes the released blocks after the call has returned.
constexpr Micros kCleanupTime = 20 * kMillisecond;
// Ten samples then lie above the p99.
constexpr size_t kMinSampleCount = 1000;
// No tenant may delay another's call for longer than a failover does.
constexpr Micros kMaxCallTime = 1000 * kMillisecond;

struct RoundTrips {
  std::vector<Micros> during_changes;
  std::vector<Micros> between_changes;
};

bool IsReallocation(const Call& call) {
  return call.kind == CallKind::kResize || call.kind == CallKind::kMove;
}

// The disjoint intervals in which some allocation was resized or moved, as a map from end to start.
std::map<Micros, Micros> FindChangeIntervals(const History& history) {
  std::multimap<Micros, Micros> calls;
  for (const Call& call : history.calls) {
    if (IsReallocation(call)) calls.emplace(call.invoked, call.completed + kCleanupTime);
  }
  std::map<Micros, Micros> intervals;
  for (std::pair<Micros, Micros> call : calls) {
    if (const auto overlap = intervals.lower_bound(call.first); overlap != intervals.end()) {
      call = {overlap->second, std::max(overlap->first, call.second)};
      intervals.erase(overlap);
    }
    intervals.emplace(call.second, call.first);
  }
  return intervals;
}

Micros GetP99(std::vector<Micros>& samples) {
  const auto p99 = samples.begin() + std::ssize(samples) * 99 / 100;
  std::ranges::nth_element(samples, p99);
  return *p99;
}

// A scheduler favors a thread as light as the echo's. Busier threads reveal a shortage of CPU time:
// here, if the allocators waited for more than 1% of the time during the echoes.
bool HadCpuShortage(const History& history) {
  const Micros start = history.echoes.front().invoked;
  Micros total_wait = 0;
  for (const Stall& stall : history.stalls) {
    if (stall.kind == StallKind::kAllocator) total_wait += stall.ended - stall.started;
  }
  return 100 * total_wait > history.echoes.back().completed - start;
}

// The longest time that the machine delayed an echo, a sleeping thread or an allocator.
Micros GetLongestDelay(const History& history) {
  Micros delay = 0;
  for (const Echo& echo : history.echoes) delay = std::max(delay, echo.completed - echo.invoked);
  for (const Stall& stall : history.stalls) {
    if (stall.kind != StallKind::kDisk) delay = std::max(delay, stall.ended - stall.started);
  }
  return delay;
}

}  // namespace

void CheckBystanderLatency(CheckContext& context) {
  if (context.history.echoes.empty()) return;
  const std::map<Micros, Micros> intervals = FindChangeIntervals(context.history);
  const auto add_sample = [&](RoundTrips& samples, const auto& operation) {
    const auto interval = intervals.lower_bound(operation.invoked);
    const bool is_during = interval != intervals.end() && interval->second <= operation.invoked;
    (is_during ? samples.during_changes : samples.between_changes)
        .push_back(operation.completed - operation.invoked);
  };
  std::set<uint64_t> changed_ids;
  for (const Call& call : context.history.calls) {
    if (!IsReallocation(call)) continue;
    changed_ids.insert(call.allocation);
    if (call.IsOk() && !call.is_repeat) context.Count("reallocations");
  }
  RoundTrips capsules;
  for (const Capsule& capsule : context.history.capsules) {
    if (capsule.client != kRawClient && capsule.kind <= CapsuleKind::kScan &&
        !changed_ids.contains(capsule.allocation) && capsule.effect == Effect::kExecuted) {
      add_sample(capsules, capsule);
    }
  }
  RoundTrips echoes;
  for (const Echo& echo : context.history.echoes) add_sample(echoes, echo);
  if (std::min(capsules.during_changes.size(), capsules.between_changes.size()) < kMinSampleCount ||
      echoes.during_changes.empty()) {
    return context.AddViolation("latency", "too few capsules during or between changes");
  }
  const Micros changing_p99 = GetP99(capsules.during_changes);
  const Micros quiet_p99 = GetP99(capsules.between_changes);
  const Micros echo_p99 = GetP99(echoes.during_changes);
  context.RaiseMaximum("bystander_p99_during_changes_us", changing_p99);
  context.RaiseMaximum("bystander_p99_between_changes_us", quiet_p99);
  context.RaiseMaximum("echo_p99_us", echo_p99);
  context.Count("latency_comparisons");
  const Micros excess = changing_p99 - quiet_p99 - kMaxP99Increase;
  if (excess < 0) return;
  const bool is_machine_busy =
      echo_p99 >= std::min(excess, kMaxEchoP99) || HadCpuShortage(context.history);
  const Micros longest_delay = GetLongestDelay(context.history);
  (is_machine_busy && longest_delay >= excess ? context.report.inconclusive
                                              : context.report.violations)
      .push_back({"latency", fmt::format("the bystanders' p99 rose from {} to {} us during changes "
                                         "(the p99 of an echo was {} us, and the machine's longest "
                                         "delay {} us)",
                                         quiet_p99, changing_p99, echo_p99, longest_delay)});
}

void CheckCallIsolation(CheckContext& context) {
  if (!context.history.header.has_expensive_tenant) return;
  for (const Call& call : context.history.calls) {
    const Micros duration = call.completed - call.invoked;
    context.RaiseMaximum("max_call_ms", duration / kMillisecond);
    if (duration <= kMaxCallTime) continue;
    context.AddLateness("call_isolation", "another tenant's requests delayed " + FormatEvent(call),
                        call.invoked, call.completed, duration - kMaxCallTime, true);
  }
}

}  // namespace capsule::history
