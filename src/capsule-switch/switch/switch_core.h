// The control logic of one incarnation of a switch. It does no I/O, reads no clock, and depends on
// no hash order, so a simulator can run it on one thread together with a pipeline:
//
//   core.HandleMessage(now, sender, message);    // or HandleFinishedJob(now, job)
//   Effects effects = core.Poll(now);            // after any number of events, and at
//   next_poll_time
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "memory/simple_jobs.h"
#include "switch/allocation_driver.h"
#include "switch/configure_assembler.h"
#include "switch/effects.h"
#include "switch/liveness.h"
#include "switch/load_meter.h"
#include "switch/tenant_log.h"

namespace capsule::control {

// Not thread-safe. `now` must never decrease.
class SwitchCore {
 public:
  // `memory` belongs to the pipeline that runs the jobs. It must be all zero, and outlive the core.
  // `secret` is kMacKeyBytes random bytes. `read_clock` gives the time of `now` to the pipeline's
  // thread. `read_wall_offset_us` gives the wall clock minus the time of Pipeline::SetTime.
  SwitchCore(SwitchId switch_id, uint64_t incarnation, pipeline::Memory& memory, std::string secret,
             std::function<TimePoint()> read_clock, std::function<int64_t()> read_wall_offset_us);
  SwitchCore(const SwitchCore&) = delete;
  SwitchCore& operator=(const SwitchCore&) = delete;

  void HandleMessage(TimePoint now, Address sender, proto::NodeMessage message);
  void HandleFinishedJob(TimePoint now, std::unique_ptr<pipeline::Job> job);
  // The packet thread is loaded, so the next traffic report is due as on a busy switch.
  void HandleLoad();

  Effects Poll(TimePoint now);

  // See SwitchContext::clock_id.
  void SetClockId(uint64_t clock_id) { context_.clock_id = clock_id; }
  // See SwitchContext::yield.
  void SetYieldFunction(std::function<void()> yield) { context_.yield = std::move(yield); }

  // The host passes it the probes and lease messages, and polls it, also after each Configure.
  Liveness& liveness() { return liveness_; }

 private:
  void SetTime(TimePoint now);
  void HandleConfigure(Address sender, const proto::Configure& configure);
  void HandleConfigurePart(Address sender, const proto::Configure& envelope);
  void HandleMoveCancellation(const proto::MoveCancellation& cancellation);
  void ApplyMoveCancellations();
  void DetectPeerFailures(const proto::Membership& membership);
  void HandleMemoryCommand(Address sender, proto::MemoryCommand command);
  void HandleInspect(Address sender, uint64_t call_id);
  void SendTenantLog(Address recipient, const proto::NodeMessage& read);

  // Returns the allocation's driver, marked for polling, or null if it has none.
  AllocationDriver* ActivateDriver(AllocationId allocation_id);
  TimePoint PollDrivers();
  TimePoint PollTraffic();
  // Between the traffic reports, these read the capsule counts and report those that have risen.
  TimePoint PollUsage();
  void ReportUsage();
  Duration SampleIdleTime(const memory::InspectionJob::Entry& entry);
  std::unique_ptr<memory::InspectionJob> MakeInspectionJob(bool takes_used_times) const;
  proto::Report& AddReport(Address recipient);
  proto::Heartbeat MakeHeartbeat() const;

  SwitchContext context_;
  Liveness liveness_;

  // Of the newest accepted Configure.
  uint64_t term_ = 0;
  uint64_t sequence_ = 0;
  uint64_t digest_ = 0;
  std::optional<Address> leader_;
  ConfigureAssembler configure_assembler_;
  // Each is kept until a Configure includes it, because a delayed one could start its move.
  std::map<AllocationId, proto::MoveCancellation> move_cancellations_;
  // The IDs and incarnations of Membership.grantors.
  std::set<std::pair<SwitchId, uint64_t>> grantors_;

  std::map<AllocationId, AllocationDriver> drivers_;
  // The drivers to poll at each event.
  std::set<AllocationId> active_ids_;
  // When others must be polled. An entry may be outdated.
  std::set<std::pair<TimePoint, AllocationId>> poll_times_;

  TenantLog tenant_log_;

  // Who gets a Report at the next poll.
  std::set<Address> report_recipients_;
  uint64_t report_number_ = 0;
  bool reported_holds_lease_ = false;
  // At some time since the last traffic report.
  bool was_without_lease_ = false;
  // TimePoint::max() while the counters are being read, and before the first Configure.
  TimePoint next_traffic_time_ = TimePoint::max();
  // Of the last traffic report.
  TimePoint sample_time_;
  Duration sample_interval_{0};
  uint64_t sampled_executed_count_ = 0;
  LoadMeter load_meter_;
  // Counters that wait for the next poll.
  std::unique_ptr<memory::InspectionJob> traffic_job_;
  std::unique_ptr<memory::InspectionJob> usage_job_;
  // TenantCounters allows one reading at a time, so a traffic report waits meanwhile.
  bool is_reading_usage_ = false;
  TimePoint next_usage_time_;
};

}  // namespace capsule::control
