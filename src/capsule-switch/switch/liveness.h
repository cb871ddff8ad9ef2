// Heartbeats and both lease roles of one switch: what tells the fleet that the switch is alive.
//
// It shares no queue with the rest of the control core and runs no job, so a host can drive it from
// a thread that no tenant's work can delay.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "membership/lease_grantor.h"
#include "membership/lease_holder.h"
#include "switch/clock_origin.h"
#include "switch/effects.h"

namespace capsule::control {

// Thread-safe. A `now` that is earlier than that of a previous call counts as equal to it.
class Liveness {
 public:
  struct Output {
    std::vector<OutgoingMessage> messages;
    // Poll again at this time if nothing happens before.
    TimePoint next_poll_time;
  };

  Liveness(SwitchId switch_id, uint64_t incarnation);

  // Poll must follow each of these two.
  void SetMembership(TimePoint now, const proto::Membership& membership);
  // Returns false, and does nothing, unless `message` is a Probe, LeaseRequest or LeaseGrant.
  bool HandleMessage(TimePoint now, Address sender, const proto::NodeMessage& message);

  // The answer to later probes. It lacks only the probe and what concerns leases.
  void SetHeartbeat(proto::Heartbeat heartbeat);

  // See Heartbeat.data_address.
  void SetDataAddress(Address address);

  // Whether Poll has a heartbeat or a lease request to send.
  bool IsMessageDue(TimePoint now) const;

  // Returns what is due. Without `has_progress` no heartbeat and no lease request leaves, so a
  // switch with a hung thread falls silent and loses its lease.
  Output Poll(TimePoint now, bool has_progress);

  // Capsules may be answered before this time only.
  TimePoint GetLeaseDeadline() const;

  // When the allocators' clock was 0. Absent until a probe has had its time.
  std::optional<TimePoint> FindSteadyOrigin() const;

 private:
  // These require mutex_.
  void AdvanceTime(TimePoint now);
  proto::NodeMessage& AddMessage(Address recipient);
  void AnswerProbes();
  void RequestLease();
  void HandleProbe(Address sender, const proto::Probe& probe);
  TimePoint GetDueTime() const;

  // Guards every other member.
  mutable std::mutex mutex_;
  TimePoint now_;
  LeaseHolder holder_;
  LeaseGrantor grantor_;
  proto::Heartbeat heartbeat_;
  std::string data_address_;
  // The latest for each sender and term.
  std::map<std::pair<Address, uint64_t>, proto::Probe> unanswered_probes_;
  // See Heartbeat.
  uint64_t max_ledger_renewal_ = 0;
  uint64_t max_probe_sequence_ = 0;
  // When Probe.steady_time_ms was 0.
  ClockOrigin steady_origin_;
  std::vector<OutgoingMessage> messages_;
};

}  // namespace capsule::control
