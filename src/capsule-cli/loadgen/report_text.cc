#include <fmt/format.h>

#include "loadgen/report.h"

namespace capsule::loadgen {
namespace {

std::string FormatPhaseRow(const std::string& label, const Json& phase) {
  const auto get = [&phase](const char* key) { return phase[key].get<double>(); };
  return fmt::format(
      "{:<8}{:>11.0f}{:>12.0f}{:>10.4f}{:>9.0f}{:>9.0f}{:>10.0f}{:>7.1f}{:>11.1f}{:>15.2f}{:>11.2f}"
      "{:>7.0f}\n",
      label, get("offered_per_s"), get("verified_per_s"), 100 * get("loss_ratio"),
      get("rtt_p50_us"), get("rtt_p99_us"), get("rtt_p999_us"), 100 * get("cache_hit_ratio"),
      get("changes_per_s"), get("resize_p99_ms"), 100 * get("refusal_ratio"), get("move_count"));
}

std::string FormatByPhase(const Json& report, const char* key) {
  std::vector<double> values_us;
  for (const Json& phase : report["phases"]) values_us.push_back(phase[key]);
  return fmt::format("{:.0f} us{}", fmt::join(values_us, ", "),
                     values_us.size() > 1 ? " by phase" : "");
}

std::string FormatGaps(const Json& period) {
  return fmt::format("{} ms without an answer, {} ms for cache writes",
                     period["service_gap_max_ms"].get<double>(),
                     period["cache_write_gap_max_ms"].get<double>());
}

// Omits the counts that are 0.
std::string FormatCounts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) {
    if (count != 0) parts.push_back(fmt::format("{} {}", count.dump(), name));
  }
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

void AddLine(std::string& text, std::string_view label, const std::string& line) {
  text += fmt::format("{:<14}{}\n", label, line);
}

void AddFaults(std::string& text, const Json& report) {
  for (const Json& fault : report["faults"]) {
    AddLine(
        text, "fault",
        fmt::format("{} s: {} {}", fault["at_s"].get<double>(), fault["kind"].get<std::string>(),
                    fmt::join(fault["nodes"].get<std::vector<std::string>>(), " ")));
    AddLine(text, "gap", FormatGaps(fault));
    if (fault.contains("failover_ms")) {
      AddLine(text, "failover",
              fmt::format("every cell answered after {} ms", fault["failover_ms"].get<double>()));
    }
  }
}

std::string FormatDetails(const Json& report) {
  std::string text;
  const auto get = [&report](const char* key) { return report[key].get<double>(); };
  if (const std::vector<std::string> arguments = report["switch_arguments"]; !arguments.empty()) {
    AddLine(text, "not default",
            fmt::format("the switches ran with {}", fmt::join(arguments, " ")));
  }
  if (report["switch_cores"] != 0) {
    AddLine(text, "placement",
            fmt::format("as by capsule up --switch-cores {} --control-cores {}",
                        get("switch_cores"), get("control_cores")));
  }
  if (!report["faults"].empty()) {
    AddLine(
        text, "healthy p99",
        FormatByPhase(report, "healthy_rtt_p99_us") + ", without the tenants of a faulty switch");
  }
  AddLine(text, "send lag p99", FormatByPhase(report, "generator_lag_p99_us"));
  AddLine(text, "in switch p99", FormatByPhase(report, "switch_residence_p99_us"));
  AddLine(text, "longest gap", FormatGaps(report));
  AddLine(text, "capsules", FormatCounts(report["capsules"]));
  AddLine(text, "batching", fmt::format("{} capsules in each send", get("mean_batch")));
  if (!report["verified_per_switch_cpu_s"].is_null()) {
    const Json& cpu_ns = report["cpu_ns_per_capsule"];
    AddLine(text, "CPU time",
            fmt::format("{} ns in switches, {} in agents and {} in tenants, for each capsule",
                        cpu_ns["switch"].dump(), cpu_ns["agent"].dump(), cpu_ns["tenant"].dump()));
  }
  if (report.contains("flood")) AddLine(text, "flood", FormatCounts(report["flood"]["capsules"]));
  for (const auto& [kind, counts] : report["changes"].items())
    AddLine(text, kind, FormatCounts(counts));
  AddLine(text, "p99 times",
          fmt::format("resize in place {} ms, with a move {} ms, move pause {} ms",
                      get("resize_in_place_p99_ms"), get("resize_with_move_p99_ms"),
                      get("move_pause_p99_ms")));
  AddLine(text, "memory",
          fmt::format("{:.1f}% in use, {:.2f}% of requests refused", 100 * get("utilization"),
                      100 * get("refusal_ratio")));
  const Json& bystanders = report["bystanders"];
  AddLine(
      text, "bystanders",
      bystanders["compared_count"] == 0
          ? "not compared: that needs interleaved churn for a second without faults"
          : fmt::format("worst p99 {:+} us ({}), noise {} us, extra loss {:.4f}%",
                        get("bystander_p99_increase_us"), bystanders["worst"].get<std::string>(),
                        bystanders["noise_us"].get<double>(),
                        100 * bystanders["loss_increase"].get<double>()));
  if (report["phases"].size() > 1 && bystanders["compared_count"] != 0) {
    AddLine(text, "", FormatByPhase(report, "bystander_p99_increase_us"));
  }
  AddFaults(text, report);
  AddLine(text, "loss notices",
          fmt::format("{}, the slowest {} ms after its fault", get("loss_notice_count"),
                      get("loss_notice_max_ms")));
  for (const auto& [kind, usage] : report["resources"].items()) {
    AddLine(text, kind,
            fmt::format("{:.2f} cores, resident {} MiB at the start and {} MiB at the end",
                        usage["cpu_s"].get<double>() / get("duration_s"),
                        usage["start_resident_mib"].get<double>(),
                        usage["end_resident_mib"].get<double>()));
  }
  if (get("cpu_steal_ratio") > 0) {
    AddLine(text, "hypervisor",
            fmt::format("withheld {:.2f}% of the CPU time", 100 * get("cpu_steal_ratio")));
  }
  for (const Json& line : report["warnings"]) AddLine(text, "warning", line.get<std::string>());
  for (const Json& line : report["wrong_answers"])
    AddLine(text, "WRONG ANSWER", line.get<std::string>());
  for (const Json& line : report["violations"]) AddLine(text, "VIOLATION", line.get<std::string>());
  return text;
}

}  // namespace

std::string FormatReport(const Json& report) {
  std::string text = fmt::format("{}: {} switches, {} tenants, {} s\n\n", report["name"].dump(),
                                 report["switch_count"].dump(), report["tenant_count"].dump(),
                                 report["duration_s"].get<double>());
  text +=
      "phase     offered/s  verified/s    loss %   p50 us   p99 us  p99.9 us  hit %  changes/s"
      "  resize p99 ms  refused %  moves\n";
  if (report["phases"].size() > 1) {
    for (const Json& phase : report["phases"]) {
      text += FormatPhaseRow(fmt::format("{} s", phase["at_s"].get<double>()), phase);
    }
  }
  text += FormatPhaseRow("all", report) + "\n" + FormatDetails(report);
  return text + fmt::format("\n{}: {} wrong answers, {} violations, {:.2f}% of the load offered",
                            report["passed"] == true ? "PASSED" : "FAILED",
                            report["wrong_answer_count"].dump(), report["violation_count"].dump(),
                            100 * report["offered_ratio"].get<double>());
}

}  // namespace capsule::loadgen
