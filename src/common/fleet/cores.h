// The cores of this machine: listing them, reserving them and confining threads to them.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <istream>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/timing.h"

namespace capsule {

// By core, from the contents of /proc/interrupts.
std::map<int, uint64_t> CountDeviceInterrupts(std::istream& table);

// The cores that this thread may run on, those with the most device interrupts first. The control
// plane gets the first cores: a polling thread would delay the completion of each disk write.
std::vector<int> ListAvailableCores();

// Keeps other launchers and benchmarks of this machine from confining their threads to `cores`,
// until its destruction or the end of the process. It is advisory: any thread may still run there.
struct CoreReservation {
  std::vector<int> cores;
  std::vector<FileDescriptor> locks;
};

// Reserves the first `count` available cores that have no reservation. Null if there are fewer.
std::shared_ptr<const CoreReservation> ReserveCores(size_t count);

// Both ignore failures, which cost only speed. New threads and children inherit the setting.
void ConfineThread(pid_t thread_id, std::span<const int> cores);
void ConfineProcess(pid_t pid, std::span<const int> cores);

// Empty for a process that does not exist.
std::vector<pid_t> ListThreads(pid_t pid);
std::string ReadThreadName(pid_t pid, pid_t thread_id);

// Since a thread started: how often it has got a core, and how long it has waited for one.
struct SchedulerStatistics {
  uint64_t turn_count = 0;
  Duration wait_duration{0};
};
// Zero for a thread that does not exist.
SchedulerStatistics ReadSchedulerStatistics(pid_t thread_id);

}  // namespace capsule
