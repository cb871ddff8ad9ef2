// Tells the operator why tenants have left the agent's links.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "base/timing.h"
#include "relay/format.h"

namespace capsule::agent {

// Thread-safe.
class LinkLog {
 public:
  // A switch that accepts no link would otherwise be reported for as long as it has traffic.
  static constexpr Duration kLanelessRepeatInterval = std::chrono::minutes(10);

  // Writes a line if AdmitLine allows it.
  void ReportEnd(Word switch_address, relay::EndReason reason, size_t lane_count);
  // Tenants choose the addresses, so it admits at most one line a second for each reason.
  bool AdmitLine(Word switch_address, relay::EndReason reason, size_t lane_count, TimePoint now);

 private:
  std::mutex mutex_;
  // `mutex_` guards these.
  absl::flat_hash_map<relay::EndReason, TimePoint> next_line_times_;
  // The admitted lines of links without lanes. It is cleared at `clear_time_`.
  absl::flat_hash_set<std::pair<Word, relay::EndReason>> laneless_lines_;
  TimePoint clear_time_;
};

}  // namespace capsule::agent
