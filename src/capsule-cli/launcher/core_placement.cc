#include "launcher/core_placement.h"

#include <sys/mman.h>

#include <algorithm>

namespace capsule {
namespace {

// Each turn of a switch that has no capsule delays the others on its core.
constexpr size_t kMaxPinnedSwitchesPerCore = 12;
constexpr uint32_t kCoresPerControlCore = 6;
// etcd takes more CPU time than the allocators only at the rates that these many cores serve.
constexpr size_t kMaxLightControlCoreCount = 5;
// A thread that starts during the first pass over a process may inherit the wrong cores.
constexpr int kPassesPerProcess = 2;

size_t CountSwitches(std::span<const NodeId> nodes) {
  return std::ranges::count(nodes, NodeRole::kSwitch, &NodeId::role);
}

}  // namespace

uint32_t CountDefaultControlCores(uint32_t switch_core_count, uint32_t core_count,
                                  bool has_allocators) {
  return std::min(has_allocators ? std::max(core_count / kCoresPerControlCore, 1U) : 1,
                  core_count - std::min(switch_core_count, core_count));
}

CoreLayout DivideCores(const CoreOptions& options, std::span<const int> cores,
                       std::span<const NodeId> nodes) {
  const size_t switch_count = CountSwitches(nodes);
  const size_t control_count = cores.size() - options.switch_core_count;
  const auto control_end = cores.begin() + control_count;
  CoreLayout layout;
  layout.switch_cores.assign(control_end, cores.end());
  layout.pins_switches = options.pins_switches && control_count > 0 &&
                         switch_count > options.switch_core_count &&
                         switch_count <= kMaxPinnedSwitchesPerCore * options.switch_core_count;
  layout.etcd_cores.assign(cores.begin(), control_count > 0 ? control_end : cores.end());
  layout.allocator_cores = layout.etcd_cores;
  layout.switch_control_cores = layout.pins_switches ? layout.etcd_cores : layout.switch_cores;
  if (control_count < 3 || switch_count == nodes.size()) return layout;

  // In the ratio of their measured CPU times. etcd gets the cores with the disk's interrupts.
  const size_t etcd_count =
      control_count > kMaxLightControlCoreCount ? control_count / 2 : (control_count + 1) / 2;
  const auto etcd_end = cores.begin() + etcd_count;
  layout.etcd_cores.assign(cores.begin(), etcd_end);
  layout.allocator_cores.assign(etcd_end, control_end);
  return layout;
}

absl::StatusOr<std::unique_ptr<CorePlacement>> CorePlacement::Create(
    CoreOptions options, std::span<const NodeId> nodes) {
  const size_t available_count = ListAvailableCores().size();
  const size_t switch_count = options.switch_core_count;
  const size_t control_count = options.control_core_count.value_or(
      CountDefaultControlCores(switch_count, available_count, CountSwitches(nodes) < nodes.size()));
  if (switch_count + control_count > available_count) {
    return MakeInvalidArgument("{} switch cores and {} control cores exceed the {} available cores",
                               switch_count, control_count, available_count);
  }
  if (!options.reservation) options.reservation = ReserveCores(switch_count + control_count);
  if (!options.reservation) {
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "cannot reserve {} switch cores and {} control cores: other clusters on this "
                     "machine have reserved too many of its {} cores",
                     switch_count, control_count, available_count);
  }
  FileDescriptor load_file(memfd_create("switch-load", MFD_CLOEXEC));
  if (!load_file.is_open()) return MakeErrnoError("cannot create the switches' load file");
  return std::unique_ptr<CorePlacement>(new CorePlacement(options, nodes, std::move(load_file)));
}

CorePlacement::CorePlacement(const CoreOptions& options, std::span<const NodeId> nodes,
                             FileDescriptor load_file)
    : reservation_(options.reservation),
      layout_(DivideCores(options, reservation_->cores, nodes)),
      load_file_(std::move(load_file)),
      balancer_(layout_.pins_switches ? CountSwitches(nodes) : 0, layout_.switch_cores.size()) {
  for (const NodeId node : nodes) {
    if (layout_.pins_switches && node.role == NodeRole::kSwitch)
      pinned_switches_.push_back({node.id});
  }
}

std::string CorePlacement::GetSwitchArgument() const {
  return fmt::format("--load-file=/proc/{}/fd/{}", getpid(), load_file_.get());
}

void CorePlacement::Update(std::span<const NodeStatus> nodes) {
  for (const NodeStatus& status : nodes) {
    ConfinedProcess& process = processes_[status.node];
    if (process.pid != status.pid || process.etcd_pid != status.etcd_pid) {
      process = {status.pid, status.etcd_pid};
    }
    if (process.pass_count == kPassesPerProcess) continue;
    if (status.node.role == NodeRole::kAllocator) {
      ConfineProcess(status.pid, layout_.allocator_cores);
      ConfineProcess(status.etcd_pid, layout_.etcd_cores);
    } else if (!ConfineSwitch(status)) {
      continue;
    }
    ++process.pass_count;
  }
  BalanceLoad();
}

bool CorePlacement::ConfineSwitch(const NodeStatus& status) {
  pid_t packet_thread_id = 0;
  for (const pid_t thread_id : ListThreads(status.pid)) {
    const std::string name = ReadThreadName(status.pid, thread_id);
    const bool carries_traffic = name == "packet" || name == "overflow" || name == "flood";
    ConfineThread(thread_id, carries_traffic ? layout_.switch_cores : layout_.switch_control_cores);
    if (packet_thread_id == 0 && name == "packet") packet_thread_id = thread_id;
  }
  const auto pinned = std::ranges::find(pinned_switches_, status.node.id, &PinnedSwitch::id);
  if (pinned != pinned_switches_.end()) {
    pinned->packet_thread_id = packet_thread_id;
    PinPacketThread(pinned - pinned_switches_.begin());
  }
  return packet_thread_id != 0;
}

void CorePlacement::PinPacketThread(size_t switch_index) const {
  const pid_t thread_id = pinned_switches_[switch_index].packet_thread_id;
  const int core = layout_.switch_cores[balancer_.core_indexes()[switch_index]];
  if (thread_id != 0) ConfineThread(thread_id, {&core, 1});
}

void CorePlacement::BalanceLoad() {
  std::vector<CoreBalancer::SwitchLoad> loads;
  for (PinnedSwitch& entry : pinned_switches_) {
    const LoadSample sample = ReadLoadSample(load_file_, entry.id);
    const LoadSample previous = std::exchange(entry.sample, sample);
    // The count falls when the switch restarts.
    if (sample.time > previous.time && sample.executed_count >= previous.executed_count) {
      entry.capsules_per_s = (sample.executed_count - previous.executed_count) /
                             std::chrono::duration<double>(sample.time - previous.time).count();
    }
    const SchedulerStatistics statistics = ReadSchedulerStatistics(entry.packet_thread_id);
    const SchedulerStatistics earlier = std::exchange(entry.statistics, statistics);
    CoreBalancer::SwitchLoad& load = loads.emplace_back();
    if (entry.packet_thread_id == 0 || statistics.turn_count < earlier.turn_count) continue;
    load = {entry.capsules_per_s, statistics.turn_count - earlier.turn_count,
            statistics.wait_duration - earlier.wait_duration};
  }
  const std::vector<size_t> previous_indexes = balancer_.core_indexes();
  balancer_.Rebalance(loads);
  for (size_t index = 0; index < loads.size(); ++index) {
    if (balancer_.core_indexes()[index] != previous_indexes[index]) PinPacketThread(index);
  }
}

}  // namespace capsule
