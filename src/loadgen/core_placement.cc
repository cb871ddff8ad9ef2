#include "loadgen/core_placement.h"

namespace capsule::loadgen {

CorePlacement::CorePlacement(const Environment& environment, const ThreadPlan& plan)
    : environment_(environment),
      plan_(plan),
      assignment_(environment.share.switches.size(), plan.switch_cores.size()),
      packet_thread_ids_(environment.share.switches.size()) {}

void CorePlacement::ConfineNodes() {
  if (!environment_.cluster || !plan_.ConfinesThreads()) return;
  const std::lock_guard lock(mutex_);
  const std::vector<SwitchRegistration>& switches = environment_.share.switches;
  retry_time_ = TimePoint::max();
  for (const NodeStatus& status : environment_.cluster->ListNodes()) {
    const bool is_switch = status.node.role == NodeRole::kSwitch;
    ConfineProcess(status.pid, is_switch ? plan_.switch_cores : plan_.allocator_cores);
    ConfineProcess(status.etcd_pid, plan_.etcd_cores);
    if (!is_switch && status.pid != 0 && status.etcd_pid == 0) {
      retry_time_ = Clock::now() + std::chrono::milliseconds(500);
    }
    if (!is_switch || !plan_.pins_switches) continue;
    // The main thread is the control thread.
    if (status.pid != 0) ConfineThread(status.pid, plan_.switch_control_cores);
    const uint32_t index =
        std::ranges::find(switches, status.node.id, &SwitchRegistration::id) - switches.begin();
    packet_thread_ids_[index] = FindThread(status.pid, "packet");
    PinPacketThread(index);
  }
}

void CorePlacement::ConfineLateEtcdMembers() {
  if (const std::lock_guard lock(mutex_); Clock::now() < retry_time_) return;
  ConfineNodes();
}

bool CorePlacement::Rebalance(std::span<const double> switch_loads, double tolerance) {
  const std::lock_guard lock(mutex_);
  const auto exchange = assignment_.Rebalance(switch_loads, tolerance);
  if (!exchange) return false;
  PinPacketThread(exchange->first);
  PinPacketThread(exchange->second);
  return true;
}

void CorePlacement::PinPacketThread(uint32_t switch_index) const {
  if (packet_thread_ids_[switch_index] == 0) return;
  const int core = plan_.switch_cores[assignment_.GetSenders(switch_index).workers.begin];
  ConfineThread(packet_thread_ids_[switch_index], {&core, 1});
}

}  // namespace capsule::loadgen
