// Tells the operator why tenants have left the agent's links.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/timing.h"
#include "relay/format.h"

namespace capsule::agent {

// Thread-safe.
class LinkLog {
 public:
  // Tenants choose the addresses, so it writes at most one line a second for each reason.
  void ReportEnd(Word switch_address, relay::EndReason reason, size_t lane_count);

 private:
  std::mutex mutex_;
  // `mutex_` guards it.
  absl::flat_hash_map<relay::EndReason, TimePoint> next_line_times_;
};

}  // namespace capsule::agent
