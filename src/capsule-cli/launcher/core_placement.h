// Gives the packet threads and the control plane of one machine separate cores, so that neither
// delays the other. Every launcher uses it. See journal/core-placement.md.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fleet/cores.h"
#include "fleet/load_file.h"
#include "launcher/core_balancer.h"
#include "launcher/node_process.h"

namespace capsule {

struct CoreOptions {
  // 0: the kernel places every thread. That is the default, because only the operator knows which
  // part of the machine the tenants need. Set it where busy switches share a machine.
  uint32_t switch_core_count = 0;
  // For etcd, the allocators and the switches' control threads. 0: they use the switch cores.
  // Absent: a sixth of the machine with allocators and 1 without, as far as cores are left.
  std::optional<uint32_t> control_core_count{};
  // Whether packet threads that share the switch cores may be pinned to one core each.
  bool pins_switches = true;
  // For a caller that has already reserved the control cores and the switch cores.
  std::shared_ptr<const CoreReservation> reservation{};
};

uint32_t CountDefaultControlCores(uint32_t switch_core_count, uint32_t core_count,
                                  bool has_allocators);

struct CoreLayout {
  std::vector<int> switch_cores;
  // These are disjoint if there are enough control cores: on a busy machine the kernel queues a
  // waking thread behind another process's though a core is idle.
  std::vector<int> etcd_cores;
  std::vector<int> allocator_cores;
  // A control thread that wakes beside a pinned packet thread preempts it in the middle of a batch,
  // so with pins_switches these are the control cores. A storm of moves needs more than one.
  std::vector<int> switch_control_cores;
  // Each packet thread stays on one of the switch cores, and polls in turn with the others there.
  bool pins_switches = false;
};

// The last options.switch_core_count of `cores` are for the switches, and the others for control.
CoreLayout DivideCores(const CoreOptions& options, std::span<const int> cores,
                       std::span<const NodeId> nodes);

// Not thread-safe.
class CorePlacement {
 public:
  // Reserves cores for `nodes`. INVALID_ARGUMENT when the machine has too few cores, and
  // RESOURCE_EXHAUSTED when other launchers have reserved them. Requires a switch core.
  static absl::StatusOr<std::unique_ptr<CorePlacement>> Create(CoreOptions options,
                                                               std::span<const NodeId> nodes);

  // Must be on the command line of each switch.
  std::string GetSwitchArgument() const;

  // Confines new processes and evens out the load of the switch cores. Call it about 20 times a
  // second.
  void Update(std::span<const NodeStatus> nodes);

 private:
  struct PinnedSwitch {
    SwitchId id;
    // 0 while it does not run.
    pid_t packet_thread_id = 0;
    LoadSample sample{};
    double capsules_per_s = 0;
    SchedulerStatistics statistics{};
  };
  struct ConfinedProcess {
    pid_t pid = 0;
    pid_t etcd_pid = 0;
    int pass_count = 0;
  };

  CorePlacement(const CoreOptions& options, std::span<const NodeId> nodes,
                FileDescriptor load_file);

  // Returns false while the process has no packet thread.
  bool ConfineSwitch(const NodeStatus& status);
  void PinPacketThread(size_t switch_index) const;
  void BalanceLoad();

  const std::shared_ptr<const CoreReservation> reservation_;
  const CoreLayout layout_;
  const FileDescriptor load_file_;
  // Empty without CoreLayout::pins_switches. A switch that is added later is not pinned.
  std::vector<PinnedSwitch> pinned_switches_;
  CoreBalancer balancer_;
  std::map<NodeId, ConfinedProcess> processes_;
};

}  // namespace capsule
