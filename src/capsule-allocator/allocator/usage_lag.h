// Tells whether a switch may still have to report capsules of allocations that have left it.
//
// A current switch reports them together with the removal. One of release 0.2.0 has them only in a
// later periodic report, and would lose them if its drain ended, and it were stopped, before that.
#pragma once

#include <algorithm>
#include <utility>

#include "capsule/node.pb.h"

namespace capsule::allocator {

// For one incarnation and one term.
class UsageLag {
 public:
  void HandleHeartbeat(const proto::Heartbeat& heartbeat) {
    if (report_number_ == 0) reports_late_ = heartbeat.term() != 0 && !heartbeat.has_cell();
  }

  // `is_empty`: `report` confirms that the switch holds no allocation.
  void HandleReport(const proto::Report& report, bool is_empty) {
    reports_late_ = !report.has_cell();
    if (std::exchange(report_number_, report.report_number()) + 1 != report.report_number()) {
      awaited_report_count_ = kFullReportPeriod;
    }
    if (report.has_counters() && awaited_report_count_ > 0) {
      --awaited_report_count_;
      if (report.counters().executed() == 0)
        awaited_report_count_ = std::min(awaited_report_count_, 1);
    }
    if (!std::exchange(was_empty_, is_empty) || !is_empty) {
      awaited_report_count_ = std::max(awaited_report_count_, kReportCountAfterRemoval);
    }
  }

  bool IsPending() const { return reports_late_ && awaited_report_count_ > 0; }

 private:
  // One periodic report in this many repeats the counts that this leader may have missed.
  static constexpr int kFullReportPeriod = 10;
  // The first one may have been sampled before the removal.
  static constexpr int kReportCountAfterRemoval = 2;

  bool reports_late_ = false;
  bool was_empty_ = false;
  uint64_t report_number_ = 0;
  // Of periodic reports.
  int awaited_report_count_ = kFullReportPeriod;
};

}  // namespace capsule::allocator
