#include "loadgen/residence.h"

#include <map>

#include "port/residence_histogram.h"

namespace capsule::loadgen {
namespace {

using port::ResidenceHistogram;

// Switches report once a second.
constexpr double kMaxReportAgeS = 1.1;

// By switch incarnation. Absent when the fleet did not answer.
using Snapshot = std::optional<std::map<uint64_t, std::vector<uint64_t>>>;

Snapshot TakeSnapshot(Client& client, std::span<const SwitchRegistration> switches) {
  const absl::StatusOr<FleetInfo> fleet = client.GetFleetStatus();
  if (!fleet.ok()) return std::nullopt;
  Snapshot::value_type histograms;
  for (const CellInfo& cell : fleet->cells) {
    for (const SwitchInfo& info : cell.switches) {
      if (std::ranges::count(switches, info.spec.id, &SwitchRegistration::id) == 0) continue;
      histograms[info.incarnation] = info.residence_counts;
    }
  }
  return histograms;
}

double GetP99Us(const Snapshot& start, const Snapshot& end) {
  if (!start || !end) return 0;
  ResidenceHistogram::Counts sums{};
  for (const auto& [incarnation, counts] : *end) {
    const auto earlier = start->find(incarnation);
    // A histogram is empty until the switch's first report to its leader.
    if (counts.size() != sums.size()) continue;
    const bool is_new = earlier == start->end() || earlier->second.size() != sums.size();
    for (size_t index = 0; index < sums.size(); ++index) {
      sums[index] += counts[index] - (is_new ? 0 : std::min(earlier->second[index], counts[index]));
    }
  }
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  if (sums.back() == 0) return 0;
  return ResidenceHistogram::GetUpperBoundNs(
             std::ranges::lower_bound(sums, sums.back() - sums.back() / 100) - sums.begin()) /
         1e3;
}

}  // namespace

std::vector<double> MeasureResidenceP99Us(const RunState& state, Client& client,
                                          std::span<const SwitchRegistration> switches) {
  const auto take_snapshot_at = [&](double time_s) {
    state.SleepUntil(RunState::ToNanoseconds(time_s));
    return state.is_cancelled() ? std::nullopt : TakeSnapshot(client, switches);
  };
  const Snapshot first = take_snapshot_at(0);
  Snapshot last = first;
  std::vector<double> p99s_us;
  for (const Phase& phase : state.workload.phases) {
    // Leaves out the reports that still cover the previous phase.
    const bool is_long = phase.end_s - phase.start_s > 2 * kMaxReportAgeS;
    const Snapshot start = is_long ? take_snapshot_at(phase.start_s + kMaxReportAgeS) : last;
    last = take_snapshot_at(phase.end_s);
    p99s_us.push_back(GetP99Us(start, last));
  }
  p99s_us.push_back(GetP99Us(first, last));
  return p99s_us;
}

}  // namespace capsule::loadgen
