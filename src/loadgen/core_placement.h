// Keeps the processes of a local cluster on the cores of a ThreadPlan. Thread-safe.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "loadgen/environment.h"
#include "loadgen/switch_assignment.h"
#include "loadgen/thread_plan.h"

namespace capsule::loadgen {

class CorePlacement {
 public:
  // Both arguments must outlive the placement. It does nothing for a running fleet.
  CorePlacement(const Environment& environment, const ThreadPlan& plan);

  // Call it again after a node restarts.
  void ConfineNodes();
  // Call it periodically. An allocator starts its etcd member some time after it has restarted.
  void ConfineLateEtcdMembers();

  // Evens out the load of the switch cores, by one exchange of packet threads. Returns whether it
  // made one. `switch_loads` is in the order of FleetShare::switches.
  bool Rebalance(std::span<const double> switch_loads, double tolerance);

 private:
  // Requires mutex_.
  void PinPacketThread(uint32_t switch_index) const;

  const Environment& environment_;
  const ThreadPlan& plan_;

  std::mutex mutex_;
  // Its workers are the switch cores.
  SwitchAssignment assignment_;
  // For each switch. 0 when it does not run.
  std::vector<pid_t> packet_thread_ids_;
  TimePoint retry_time_ = TimePoint::max();
};

}  // namespace capsule::loadgen
