#include "services/pin_tracker.h"

#include <unistd.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/fork.h"
#include "capsule/services/load_balancer.h"
#include "client/record_observer.h"
#include "client_limits/limits.h"
#include "services/pin_scanner.h"

namespace capsule::services {
namespace {

struct TrackedBalancer {
  explicit TrackedBalancer(uint32_t handle_hash) : history(handle_hash) {}

  // Those of the trackers.
  std::vector<const Allocation*> handles;
  PinHistory history;
  // The memory_change_count after which the pool was last restored, or is about to be by Open.
  uint64_t restored_change_count = 0;
  // When that is repeated after a failure.
  TimePoint next_restore_time = TimePoint::max();
  // Only the scanning thread uses it, partly without the lock.
  std::shared_ptr<PinScanner> scanner;
  std::shared_ptr<std::atomic<TimePoint>> last_bypass_time =
      std::make_shared<std::atomic<TimePoint>>();
};

struct TrackerTable {
  // Taken after the lock of a handle, so its holder may call only lock-free methods of one.
  ForkSafeMutex mutex;
  // By Allocation::GetHandleHash.
  std::map<uint32_t, TrackedBalancer> balancers;
  // The process that has a scanning thread, or 0.
  pid_t scanning_process_id = 0;
};

TrackerTable& GetTrackerTable() {
  static TrackerTable& table = *new TrackerTable;
  return table;
}

struct ScanStep {
  Allocation allocation;
  std::shared_ptr<PinScanner> scanner;
  uint64_t scan_number = 0;
  bool is_pool_version_assumed = false;
  bool follows_memory_change = false;
};

// Returns nothing if no history needs a scan. The scanning thread must then end.
std::optional<std::vector<ScanStep>> ListDueSteps(TrackerTable& table) {
  const std::scoped_lock lock(table.mutex);
  std::optional<std::vector<ScanStep>> steps;
  for (auto& [id, balancer] : table.balancers) {
    const PinHistory& history = balancer.history;
    const Allocation& allocation = *balancer.handles.back();
    if (!history.NeedsScan() || allocation.IsInherited()) continue;
    if (!steps) steps.emplace();
    if (balancer.scanner == nullptr) balancer.scanner = std::make_shared<PinScanner>();
    balancer.scanner->SetTarget(history.epoch(), history.pool_version(), history.scan_number());
    if (!allocation.IsSwitchAvailable()) continue;
    const uint64_t change_count = history.memory_change_count();
    if (std::exchange(balancer.restored_change_count, change_count) != change_count ||
        Clock::now() >= balancer.next_restore_time) {
      balancer.next_restore_time = TimePoint::max();
      steps->push_back(
          {.allocation = allocation, .scanner = balancer.scanner, .follows_memory_change = true});
    } else if (Clock::now() >=
               std::max(balancer.scanner->next_read_time(), history.earliest_scan_time())) {
      steps->push_back(
          {allocation, balancer.scanner, history.scan_number(), history.IsPoolVersionAssumed()});
    }
  }
  if (!steps) table.scanning_process_id = 0;
  return steps;
}

void RestoreStoredPool(TrackerTable& table, const Allocation& allocation) {
  const absl::StatusOr<LoadBalancer> balancer = LoadBalancer::Open(allocation);
  if (!balancer.ok() || balancer->IsSwitchReady()) return;
  const std::scoped_lock lock(table.mutex);
  table.balancers.at(allocation.GetHandleHash()).next_restore_time =
      Clock::now() + kMaxPinScanInterval;
}

void RunStep(TrackerTable& table, const ScanStep& step, Channel& channel) {
  if (step.follows_memory_change) return RestoreStoredPool(table, step.allocation);
  const std::optional<ScannedPins> pins = step.scanner->ReadRows(step.allocation, channel);
  if (step.is_pool_version_assumed && step.scanner->IsPoolOverdue()) {
    // Open writes the stored pool to the switch, with the current version.
    LoadBalancer::Open(step.allocation).IgnoreError();
  }
  if (!pins) return;
  const std::scoped_lock lock(table.mutex);
  const auto entry = table.balancers.find(step.allocation.GetHandleHash());
  if (entry == table.balancers.end() || entry->second.scanner != step.scanner) return;
  PinHistory& history = entry->second.history;
  if (history.scan_number() == step.scan_number) history.ApplyScan(*pins);
}

void RunScans() {
  TrackerTable& table = GetTrackerTable();
  absl::StatusOr<std::unique_ptr<Channel>> channel;
  while (const std::optional<std::vector<ScanStep>> steps = ListDueSteps(table)) {
    if (!steps->empty() && !channel.ok()) channel = Channel::Open();
    if (steps->empty() || !channel.ok()) {
      std::this_thread::sleep_for(kPinScanStartDelay);
      continue;
    }
    for (const ScanStep& step : *steps) {
      const TimePoint end_time = Clock::now() + kPinScanInterval;
      RunStep(table, step, **channel);
      std::this_thread::sleep_until(end_time);
    }
  }
}

// Requires the lock of `table`.
void StartScanningThread(TrackerTable& table) {
  const pid_t process_id = std::exchange(table.scanning_process_id, getpid());
  if (process_id == table.scanning_process_id) return;
  if (process_id != 0) {
    // The thread of the parent process may have been changing one of them at the fork. It holds a
    // reference to that one, which is therefore not destroyed.
    for (auto& [id, balancer] : table.balancers) balancer.scanner.reset();
  }
  // Detached, so that no destructor waits for a switch.
  std::thread(RunScans).detach();
}

}  // namespace

PinTracker::PinTracker(Allocation allocation) : allocation_(std::move(allocation)) {
  client::SetRecordObserver(&ApplyRecord);
  TrackerTable& table = GetTrackerTable();
  const uint64_t change_count = allocation_.GetInfo().spec.memory_change_count;
  {
    const std::scoped_lock lock(table.mutex);
    const uint32_t handle_hash = allocation_.GetHandleHash();
    TrackedBalancer& balancer = table.balancers.try_emplace(handle_hash, handle_hash).first->second;
    if (balancer.handles.empty()) balancer.restored_change_count = change_count;
    balancer.handles.push_back(&allocation_);
    last_bypass_time_ = balancer.last_bypass_time;
  }
  ApplyRecord(allocation_.GetHandleHash(), allocation_.GetInfo());
}

PinTracker::~PinTracker() {
  TrackerTable& table = GetTrackerTable();
  const std::scoped_lock lock(table.mutex);
  const auto entry = table.balancers.find(allocation_.GetHandleHash());
  std::erase(entry->second.handles, &allocation_);
  if (entry->second.handles.empty()) table.balancers.erase(entry);
}

void PinTracker::ApplyRecord(uint32_t handle_hash, const AllocationInfo& info) {
  TrackerTable& table = GetTrackerTable();
  const std::scoped_lock lock(table.mutex);
  const auto entry = table.balancers.find(handle_hash);
  if (entry == table.balancers.end()) return;
  entry->second.history.ApplyRecord(info);
  if (entry->second.history.NeedsScan()) StartScanningThread(table);
}

std::optional<uint32_t> PinTracker::FindBackend(Word flow_hash, uint32_t hashed_backend,
                                                BackendSet backends,
                                                std::chrono::milliseconds idle_timeout,
                                                bool ignores_overrides) const {
  const uint32_t adopted_epoch = allocation_.GetEpoch();
  const uint32_t min_live_epoch = adopted_epoch + (allocation_.IsLost() ? 1 : 0);
  TrackerTable& table = GetTrackerTable();
  const std::scoped_lock lock(table.mutex);
  const PinHistory& history = table.balancers.at(allocation_.GetHandleHash()).history;
  // A switch has reported the loss of the pins before the allocator.
  if (history.epoch() < min_live_epoch) return hashed_backend;
  return history.FindBackend(flow_hash, hashed_backend, backends, idle_timeout, ignores_overrides);
}

bool PinTracker::MayHaveBeenRemoved(uint32_t backend) const {
  TrackerTable& table = GetTrackerTable();
  const std::scoped_lock lock(table.mutex);
  return table.balancers.at(allocation_.GetHandleHash()).history.MayHaveBeenRemoved(backend);
}

}  // namespace capsule::services
