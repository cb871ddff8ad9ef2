#include "fleet/cores.h"

#include <sched.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace capsule {

std::map<int, uint64_t> CountDeviceInterrupts(std::istream& table) {
  std::string line;
  std::getline(table, line);
  std::vector<int> cores;
  std::istringstream header(line);
  for (int core = 0; (header >> std::ws).ignore(std::strlen("CPU")) >> core;) cores.push_back(core);
  std::map<int, uint64_t> counts;
  while (std::getline(table, line)) {
    std::istringstream row(line);
    // The other rows, such as that of the timers, have names.
    if (int number = 0; !(row >> number).ignore(std::strlen(":"))) continue;
    for (const int core : cores) {
      if (uint64_t count = 0; row >> count) counts[core] += count;
    }
  }
  return counts;
}

std::vector<int> ListAvailableCores() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof(set), &set) != 0) return {0};
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  std::ifstream interrupts("/proc/interrupts");
  std::map<int, uint64_t> interrupt_counts = CountDeviceInterrupts(interrupts);
  std::ranges::stable_sort(cores, std::greater(), [&](int core) { return interrupt_counts[core]; });
  return cores;
}

std::shared_ptr<const CoreReservation> ReserveCores(size_t count) {
  CoreReservation reservation;
  for (const int core : ListAvailableCores()) {
    if (reservation.cores.size() == count) break;
    // Every user and every network namespace sees the same directory.
    const std::string path = fmt::format("/sys/devices/system/cpu/cpu{}", core);
    FileDescriptor lock(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) continue;
    reservation.cores.push_back(core);
    reservation.locks.push_back(std::move(lock));
  }
  if (reservation.cores.size() < count) return nullptr;
  return std::make_shared<CoreReservation>(std::move(reservation));
}

void ConfineThread(pid_t thread_id, std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread_id, sizeof(set), &set);
}

void ConfineProcess(pid_t pid, std::span<const int> cores) {
  for (const pid_t thread_id : ListThreads(pid)) ConfineThread(thread_id, cores);
}

std::vector<pid_t> ListThreads(pid_t pid) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), error), end;
       !error && entry != end; entry.increment(error)) {
    thread_ids.push_back(std::stoi(entry->path().filename()));
  }
  return thread_ids;
}

std::string ReadThreadName(pid_t pid, pid_t thread_id) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/comm", pid, thread_id)), name);
  return name;
}

SchedulerStatistics ReadSchedulerStatistics(pid_t thread_id) {
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  uint64_t turn_count = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", thread_id)) >> run_ns >> wait_ns >> turn_count;
  return {turn_count, std::chrono::nanoseconds(wait_ns)};
}

}  // namespace capsule
