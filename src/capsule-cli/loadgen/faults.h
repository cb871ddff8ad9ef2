// Injects the workload's faults into a local cluster.
#pragma once

#include <absl/status/status.h>

#include <span>
#include <string>
#include <thread>
#include <vector>

#include "launcher/local_cluster.h"
#include "loadgen/notice_checker.h"
#include "loadgen/run_state.h"
#include "loadgen/samplers.h"

namespace capsule::loadgen {

struct FaultRecord {
  FaultConfig config;
  std::vector<NodeId> nodes;
  bool is_active = false;
  // For a fault of allocators: the time until every cell had answered a client.
  std::optional<double> failover_ms{};
};

class FaultInjector {
 public:
  // Gets the switches of a fault that is about to begin, and when they will have recovered.
  using SwitchFaultHandler = std::function<void(std::span<const SwitchId>, int64_t end_ns)>;

  // The references must outlive this object.
  FaultInjector(RunState& state, LocalCluster& cluster, NoticeChecker& notices,
                SwitchFaultHandler on_switch_fault);

  // Returns at the end of the run or at the last notice deadline, with every fault ended.
  absl::Status Run();

  const std::vector<FaultRecord>& GetRecords() const { return records_; }

 private:
  absl::Status BeginFault(FaultRecord& record);
  absl::Status EndFault(FaultRecord& record);
  void UpdateAvailability();
  // Absent when the run is cancelled, or some cell has no leader by the end of the run.
  std::optional<double> MeasureFailoverMs(int64_t fault_time_ns) const;

  RunState& state_;
  LocalCluster& cluster_;
  NoticeChecker& notices_;
  const SwitchFaultHandler on_switch_fault_;
  const Fleet fleet_;
  Random random_;
  std::vector<FaultRecord> records_;
  int64_t last_deadline_ns_ = 0;
  std::unique_ptr<Client> client_;
  std::vector<std::jthread> failover_threads_;
};

}  // namespace capsule::loadgen
