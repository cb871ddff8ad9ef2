#include "loadgen/report.h"

#include <fmt/format.h>

namespace capsule::loadgen {
namespace {

constexpr double kMinOfferedRatio = 0.99;

double Divide(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

double RoundTo(double value, double units_per_one) {
  return std::round(value * units_per_one) / units_per_one;
}

double GetP99Ms(const Histogram& histogram) {
  return RoundTo(histogram.GetQuantileUs(0.99) / 1e3, 1e3);
}

Json DescribeTraffic(const TrafficStats& stats, double duration_s) {
  const uint64_t offered = stats.GetOfferedCount();
  const uint64_t verified = stats[CapsuleResult::kVerified];
  Histogram healthy_latencies = stats.latencies;
  healthy_latencies.Subtract(stats.faulted_latencies);
  Json json = {
      {"offered_per_s", RoundTo(offered / duration_s, 10)},
      {"verified_per_s", RoundTo(verified / duration_s, 10)},
      {"offered_ratio", 1 - Divide(stats.GetScheduledCount() - offered, stats.GetScheduledCount())},
      {"loss_ratio",
       Divide(offered - verified - stats[CapsuleResult::kWrong] - stats[CapsuleResult::kBypassed],
              offered)},
      {"rtt_p50_us", RoundTo(stats.latencies.GetQuantileUs(0.5), 10)},
      {"rtt_p99_us", RoundTo(stats.latencies.GetQuantileUs(0.99), 10)},
      {"rtt_p999_us", RoundTo(stats.latencies.GetQuantileUs(0.999), 10)},
      {"healthy_rtt_p99_us", RoundTo(healthy_latencies.GetQuantileUs(0.99), 10)},
      {"generator_lag_p99_us", RoundTo(stats.lags.GetQuantileUs(0.99), 10)},
      {"wrong_answer_count", stats[CapsuleResult::kWrong]},
      {"cache_hit_ratio",
       RoundTo(Divide(stats.cache_hit_count, stats.cache_hit_count + stats.cache_miss_count), 1e4)},
      {"capsules", {{"scheduled", stats.GetScheduledCount()}}}};
  for (size_t index = 0; index < stats.counts.size(); ++index) {
    json["capsules"][kCapsuleResultNames[index]] = stats.counts[index];
  }
  return json;
}

// `setup` counts the requests that created the first tenants.
Json DescribeChurn(const ChurnStats& stats, ChangeCounts setup, double duration_s) {
  Json changes;
  uint64_t completed_count = 0;
  ChangeCounts requests = setup;
  for (size_t index = 0; index < stats.counts.size(); ++index) {
    const ChangeCounts& counts = stats.counts[index];
    changes[kChangeNames[index]] = {
        {"completed", counts.completed}, {"refused", counts.refused}, {"failed", counts.failed}};
    completed_count += counts.completed;
    const auto kind = static_cast<ChangeKind>(index);
    if (kind == ChangeKind::kJoin || kind == ChangeKind::kGrow) {
      requests.completed += counts.completed;
      requests.refused += counts.refused;
    }
  }
  Histogram resizes = stats.resize_in_place;
  resizes.Add(stats.resize_with_move);
  return {{"changes_per_s", RoundTo(completed_count / duration_s, 10)},
          {"resize_p50_ms", RoundTo(resizes.GetQuantileUs(0.5) / 1e3, 1e3)},
          {"resize_p99_ms", GetP99Ms(resizes)},
          {"resize_max_ms", RoundTo(resizes.GetQuantileUs(1) / 1e3, 1e3)},
          {"resize_in_place_p99_ms", GetP99Ms(stats.resize_in_place)},
          {"resize_with_move_p99_ms", GetP99Ms(stats.resize_with_move)},
          {"move_pause_p50_ms", RoundTo(stats.move_pauses.GetQuantileUs(0.5) / 1e3, 1e3)},
          {"move_pause_p99_ms", GetP99Ms(stats.move_pauses)},
          {"move_count", stats.move_count},
          {"resize_with_move_count", stats.resize_with_move.GetCount()},
          {"max_moved_neighbor_count", stats.max_moved_neighbor_count},
          {"refusal_ratio", Divide(requests.refused, requests.completed + requests.refused)},
          {"changes", changes}};
}

Json DescribeBystanders(const BystanderVerdict& verdict) {
  const Json details = {{"compared_count", verdict.compared_count},
                        {"worst", verdict.worst_name},
                        {"p99_increase_us", RoundTo(verdict.p99_increase_us, 10)},
                        {"pooled_p99_increase_us", RoundTo(verdict.pooled_p99_increase_us, 10)},
                        {"proven_p99_increase_us", RoundTo(verdict.proven_p99_increase_us, 10)},
                        {"noise_us", RoundTo(verdict.noise_us, 10)},
                        {"loss_increase", verdict.loss_increase},
                        {"proven_loss_increase", verdict.proven_loss_increase}};
  return {{"bystander_p99_increase_us", details["p99_increase_us"]}, {"bystanders", details}};
}

Json DescribeGaps(const GapMaxima& maxima_ns) {
  return {{"service_gap_max_ms", RoundTo(maxima_ns[kOrdinaryGap] / 1e6, 10)},
          {"cache_write_gap_max_ms", RoundTo(maxima_ns[kCacheWriteGap] / 1e6, 10)}};
}

Json DescribeResources(const std::array<ResourceSample, 3>& samples) {
  Json json;
  for (const auto& [kind, end] : samples[2]) {
    if (!samples[0].contains(kind) || !samples[1].contains(kind)) continue;
    const auto to_mebibytes = [](const ResourceUsage& usage) {
      return RoundTo(usage.resident_bytes / 1048576.0, 10);
    };
    const double cpu_seconds = std::max(end.cpu_seconds - samples[0].at(kind).cpu_seconds, 0.0);
    json[kind] = {{"cpu_s", RoundTo(cpu_seconds, 1e3)},
                  {"start_resident_mib", to_mebibytes(samples[0].at(kind))},
                  {"middle_resident_mib", to_mebibytes(samples[1].at(kind))},
                  {"end_resident_mib", to_mebibytes(end)}};
  }
  return json;
}

Json DescribeEfficiency(const Json& resources, uint64_t verified_count) {
  const auto get_cpu_s = [&](const char* kind) {
    return resources.contains(kind) ? resources[kind]["cpu_s"].get<double>() : 0;
  };
  const auto get_cpu_ns = [&](const char* kind) {
    return RoundTo(Divide(get_cpu_s(kind) * 1e9, verified_count), 10);
  };
  const bool has_fleet = resources.contains("switch");
  const double fleet_cpu_s = get_cpu_s("switch") + get_cpu_s("agent");
  return {{"verified_per_switch_cpu_s",
           has_fleet ? Json(std::round(Divide(verified_count, fleet_cpu_s))) : Json()},
          {"cpu_ns_per_capsule",
           {{"switch", has_fleet ? Json(get_cpu_ns("switch")) : Json()},
            {"agent", has_fleet ? Json(get_cpu_ns("agent")) : Json()},
            {"tenant", get_cpu_ns("generator")}}}};
}

// Notices within half a second of the previous one form a group.
Json DescribeNoticeGroups(const std::vector<int64_t>& times_ns) {
  Json groups = Json::array();
  for (const int64_t time_ns : times_ns) {
    const double time_s = RoundTo(time_ns / 1e9, 1e3);
    if (groups.empty() || time_s > groups.back()["last_s"].get<double>() + 0.5) {
      groups.push_back({{"first_s", time_s}, {"last_s", time_s}, {"count", 0}});
    }
    groups.back()["last_s"] = time_s;
    groups.back()["count"] = groups.back()["count"].get<int>() + 1;
  }
  return groups;
}

Json DescribeLosses(const NoticeVerdict& verdict) {
  return {{"loss_notice_count", verdict.loss_times_ns.size()},
          {"loss_notice_max_ms", RoundTo(verdict.max_delay_ms, 10)},
          {"lost_notice_max_ms", RoundTo(verdict.max_lost_delay_ms, 10)},
          {"loss_notice_groups", DescribeNoticeGroups(verdict.loss_times_ns)},
          {"recovery_groups", DescribeNoticeGroups(verdict.recovery_times_ns)},
          {"unrecovered_count", verdict.unrecovered_count},
          {"unnotified_count", verdict.unnotified_count},
          {"lost_without_handle_count", verdict.lost_without_handle_count}};
}

Json DescribeFaults(const Measurements& measurements) {
  Json faults = Json::array();
  for (const FaultRecord& record : measurements.faults) {
    Json nodes = Json::array();
    for (const NodeId& node : record.nodes) nodes.push_back(node.ToString());
    faults.push_back({{"at_s", record.config.at_s},
                      {"kind", record.config.kind},
                      {"target", record.config.target},
                      {"nodes", nodes}});
    faults.back().update(DescribeGaps(measurements.service_gaps_ns[faults.size()]));
    if (record.failover_ms) faults.back()["failover_ms"] = RoundTo(*record.failover_ms, 10);
  }
  return faults;
}

}  // namespace

Json BuildReport(const RunState& state, const Measurements& measurements) {
  const Workload& workload = state.workload;
  TrafficStats traffic;
  ChurnStats churn;
  Json phases = Json::array();
  for (size_t index = 0; index < workload.phases.size(); ++index) {
    const Phase& phase = workload.phases[index];
    Json json = {{"at_s", phase.start_s}, {"duration_s", phase.end_s - phase.start_s}};
    json.update(DescribeTraffic(measurements.phase_traffic[index], phase.end_s - phase.start_s));
    json.update(DescribeChurn(measurements.phase_churn[index], {}, phase.end_s - phase.start_s));
    json.update(DescribeBystanders(measurements.bystanders[index]));
    json["switch_residence_p99_us"] = RoundTo(measurements.residence_p99s_us[index], 10);
    phases.push_back(std::move(json));
    traffic.Add(measurements.phase_traffic[index]);
    churn.Add(measurements.phase_churn[index]);
  }

  Json report = {
      {"name", workload.name},
      {"passed", false},
      {"seed", workload.seed},
      {"duration_s", workload.duration_s},
      {"max_p99_ms", workload.max_p99_ms},
      {"switch_count", state.switch_count},
      {"switch_arguments", workload.fleet.switch_arguments},
      {"switch_cores", measurements.cluster_cores.switch_core_count},
      {"control_cores", measurements.cluster_cores.control_core_count.value_or(0)},
      {"tenant_count", measurements.setup.completed},
      {"end_tenant_count", measurements.end_tenant_count},
      {"ageing_change_count", measurements.ageing.completed},
      {"ageing_refusal_count", measurements.ageing.refused},
      {"setup_s", RoundTo(measurements.setup_s, 100)},
      {"verified_by_thread", measurements.thread_verified_counts},
      {"mean_batch", RoundTo(Divide(measurements.sent_count, measurements.batch_count), 10)}};
  report.update(DescribeTraffic(traffic, workload.duration_s));
  report["switch_residence_p99_us"] = RoundTo(measurements.residence_p99s_us.back(), 10);
  const Json resources = DescribeResources(measurements.resources);
  report.update(DescribeEfficiency(resources, traffic[CapsuleResult::kVerified]));
  // With those of the flooding tenant.
  report["wrong_answer_count"] = state.wrong_answers.GetCount();
  report["violation_count"] = state.violations.GetCount();
  report.update(DescribeChurn(churn, measurements.setup, workload.duration_s));
  report["utilization"] = RoundTo(measurements.mean_utilization, 1e4);
  report["start_utilization"] = RoundTo(measurements.start_utilization, 1e4);
  report["end_utilization"] = RoundTo(measurements.end_utilization, 1e4);
  report["first_refusal_utilization"] =
      RoundTo(state.ToUtilization(FindWordCountAtFirstRefusal(measurements.memory_events)), 1e4);
  report.update(DescribeBystanders(measurements.bystanders.back()));
  report.update(DescribeGaps(measurements.service_gaps_ns.front()));
  report.update(DescribeLosses(measurements.notices));
  report["start_unix_s"] = measurements.start_unix_s;
  report["faults"] = DescribeFaults(measurements);
  if (measurements.flood)
    report["flood"] = DescribeTraffic(*measurements.flood, workload.duration_s);
  report["resources"] = resources;
  report["generator_busy_ratio"] = RoundTo(measurements.generator_busy_ratio, 100);
  report["cpu_steal_ratio"] = RoundTo(measurements.cpu_steal_ratio, 1e4);
  report["phases"] = std::move(phases);
  report["wrong_answers"] = state.wrong_answers.FormatLines();
  report["violations"] = state.violations.FormatLines();
  report["warnings"] = state.warnings.FormatLines();
  report["passed"] = DescribeFailure(report).empty();
  return report;
}

std::string DescribeFailure(const Json& report) {
  std::vector<std::string> reasons;
  if (const uint64_t count = report["wrong_answer_count"]; count > 0) {
    reasons.push_back(fmt::format("{} wrong answers", count));
  }
  if (const uint64_t count = report["violation_count"]; count > 0) {
    reasons.push_back(fmt::format("{} violations", count));
  }
  if (const double ratio = report["offered_ratio"]; ratio < kMinOfferedRatio) {
    reasons.push_back(
        fmt::format("the generator offered {:.1f}% of the load, under the required 99%: lower "
                    "rate_per_switch or use a machine with more cores",
                    ratio * 100));
  }
  for (const Json& phase : report["phases"]) {
    const double p99_ms = phase["healthy_rtt_p99_us"].get<double>() / 1e3;
    if (p99_ms <= report["max_p99_ms"].get<double>()) continue;
    reasons.push_back(fmt::format(
        "the phase at {} s is too overloaded to judge P4: healthy tenants have a p99 of {:.1f} ms, "
        "above max_p99_ms = {} (p99 of the generator's lag: {:.1f} ms, of the time in a switch: "
        "{:.1f} ms)",
        phase["at_s"].get<double>(), p99_ms, report["max_p99_ms"].get<double>(),
        phase["generator_lag_p99_us"].get<double>() / 1e3,
        phase["switch_residence_p99_us"].get<double>() / 1e3));
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

}  // namespace capsule::loadgen
