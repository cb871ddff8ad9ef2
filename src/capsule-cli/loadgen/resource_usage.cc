#include "loadgen/resource_usage.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "base/file.h"

namespace capsule::loadgen {

ResourceUsage ReadResourceUsage(pid_t pid) {
  clockid_t clock = 0;
  timespec time = {};
  if (pid == 0 || clock_getcpuclockid(pid, &clock) != 0) return {};
  clock_gettime(clock, &time);
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_pages >> resident_pages;
  return {time.tv_sec + time.tv_nsec / 1e9, resident_pages * sysconf(_SC_PAGESIZE)};
}

ResourceSample FleetUsage::TakeSample() {
  const auto record_time = [this](const char* kind, uint64_t id, double cpu_seconds) {
    cpu_seconds_[{kind, id}] = std::max(cpu_seconds_[{kind, id}], cpu_seconds);
  };
  ResourceSample sample = {{"agent", {}}};
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid) ||
        ReadFile(entry.path() / "comm").value_or("") != "capsule-agent\n") {
      continue;
    }
    const ResourceUsage usage = ReadResourceUsage(pid);
    record_time("agent", pid, usage.cpu_seconds);
    sample["agent"].resident_bytes += usage.resident_bytes;
  }
  const absl::StatusOr<FleetInfo> fleet = client_->GetFleetStatus();
  if (!fleet.ok()) return {};
  for (const CellInfo& cell : fleet->cells) {
    for (const SwitchInfo& info : cell.switches) {
      if (std::ranges::count(switches_, info.spec.id, &SwitchRegistration::id) > 0)
        record_time("switch", info.incarnation, info.cpu_seconds);
    }
  }
  for (const auto& [key, cpu_seconds] : cpu_seconds_) sample[key.first].cpu_seconds += cpu_seconds;
  return sample;
}

}  // namespace capsule::loadgen
