// Runs the episodes of a scenario on a local cluster and records the faults.
#pragma once

#include "history/scenarios.h"
#include "launcher/local_cluster.h"

namespace capsule::history {

class FaultInjector {
 public:
  FaultInjector(Recording& recording, LocalCluster& cluster);

  // Returns when the fleet is ready again. Always call it on the same thread, as ptrace requires.
  absl::Status RunEpisode(const Episode& episode);

 private:
  struct ActiveStep {
    FaultStep step;
    std::vector<NodeId> nodes{};
    // Of a hang.
    std::vector<pid_t> thread_ids{};
    Fault times{};
  };

  absl::StatusOr<std::vector<NodeId>> ResolveTarget(const std::string& target);
  absl::StatusOr<std::vector<ActiveStep>> ResolveTargets(const Episode& episode);
  absl::StatusOr<AllocationInfo> WaitForMove();
  absl::Status Inject(ActiveStep& active);
  absl::Status Recover(ActiveStep& active);

  Recording& recording_;
  LocalCluster& cluster_;
  std::mt19937_64 random_;
};

}  // namespace capsule::history
