// The longest times for which a client that kept sending got no correct answer.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "loadgen/run_state.h"

namespace capsule::loadgen {

// A cache write must wait for a fence after a crash, while other operations need not.
enum GapKind : uint8_t { kOrdinaryGap, kCacheWriteGap };

// By GapKind.
using GapMaxima = std::array<int64_t, 2>;

class ServiceGaps {
 public:
  // A gap counts for a fault if it overlaps the time from that fault until the fleet has recovered
  // or a later fault begins.
  explicit ServiceGaps(const Workload& workload) : maxima_ns_(workload.faults.size() + 1) {
    for (const FaultConfig& fault : workload.faults) {
      const auto next =
          std::ranges::upper_bound(workload.faults, fault.at_s, {}, &FaultConfig::at_s);
      const double end_s = fault.at_s + fault.duration_s.value_or(workload.duration_s);
      fault_periods_ns_.emplace_back(
          RunState::ToNanoseconds(fault.at_s),
          std::min(
              RunState::ToNanoseconds(end_s) + kRecoveryNs,
              next == workload.faults.end() ? INT64_MAX : RunState::ToNanoseconds(next->at_s)));
    }
  }

  void Record(GapKind kind, int64_t start_ns, int64_t end_ns) {
    const int64_t gap_ns = end_ns - start_ns;
    RaiseMaximum(0, kind, gap_ns);
    if (gap_ns < kMinFaultGapNs) return;
    for (size_t index = 0; index < fault_periods_ns_.size(); ++index) {
      const auto [fault_ns, recovered_ns] = fault_periods_ns_[index];
      if (start_ns < recovered_ns && end_ns > fault_ns) RaiseMaximum(index + 1, kind, gap_ns);
    }
  }

  // `maxima_ns` is from GetMaximaNs for the same workload.
  void Add(const std::vector<GapMaxima>& maxima_ns) {
    for (size_t index = 0; index < maxima_ns_.size(); ++index) {
      for (const GapKind kind : {kOrdinaryGap, kCacheWriteGap}) {
        RaiseMaximum(index, kind, maxima_ns[index][kind]);
      }
    }
  }

  // Of the whole run, and then of each fault.
  const std::vector<GapMaxima>& GetMaximaNs() const { return maxima_ns_; }

 private:
  static constexpr int64_t kMinFaultGapNs = 1'000'000;

  void RaiseMaximum(size_t index, GapKind kind, int64_t gap_ns) {
    maxima_ns_[index][kind] = std::max(maxima_ns_[index][kind], gap_ns);
  }

  std::vector<GapMaxima> maxima_ns_;
  std::vector<std::pair<int64_t, int64_t>> fault_periods_ns_;
};

}  // namespace capsule::loadgen
