// How many generator threads a run has, and which cores they get.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <istream>
#include <map>
#include <span>
#include <vector>

#include "loadgen/workload.h"

namespace capsule::loadgen {

struct ThreadPlan {
  // Without the threads of a flooding tenant.
  uint32_t worker_count = 1;
  // Empty, or a core for each worker that it uses alone and never lets go idle. Sleeping costs tens
  // of microseconds in a virtual machine. See journal/whole-machine-throughput.md.
  std::vector<int> dedicated_cores;
  // Empty, or a core for each thread of the flooding tenant.
  std::vector<int> flood_cores;
  // Also for the workers, when they have no dedicated cores.
  std::vector<int> switch_cores;
  // For the allocators, etcd and the generator's other threads. May equal switch_cores.
  std::vector<int> control_cores;
  // Each is a part of control_cores if those are enough, and otherwise all of them. On a busy
  // machine the kernel queues a waking thread behind another process's though a core is idle. See
  // journal/core-placement.md.
  std::vector<int> etcd_cores;
  std::vector<int> allocator_cores;
  std::vector<int> client_cores;
  // For the switches' control threads. One that wakes beside a pinned packet thread preempts it in
  // the middle of a batch, so with pins_switches these are control cores.
  std::vector<int> switch_control_cores;
  // Each packet thread stays on one of the switch cores, and polls in turn with the others there.
  bool pins_switches = false;

  bool ConfinesThreads() const {
    return !dedicated_cores.empty() || !flood_cores.empty() || switch_cores != control_cores;
  }
};

// By core, from the contents of /proc/interrupts.
std::map<int, uint64_t> CountDeviceInterrupts(std::istream& table);

// The cores that this thread may run on, those with the most device interrupts first. The control
// plane gets the first cores: a polling thread would delay the completion of each disk write.
std::vector<int> ListAvailableCores();

ThreadPlan PlanThreads(const Workload& workload, uint32_t switch_count, std::vector<int> cores);

// Both ignore failures, which cost only speed. New threads and children inherit the setting.
void ConfineThread(pid_t thread_id, std::span<const int> cores);
void ConfineProcess(pid_t pid, std::span<const int> cores);

// The ID of the first thread of process `pid` that has `name`, or 0.
pid_t FindThread(pid_t pid, std::string_view name);

}  // namespace capsule::loadgen
