// Heartbeats and both lease roles of one switch.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "membership/lease_holder.h"
#include "membership/witness.h"
#include "switch/effects.h"

namespace capsule::control {

// Heartbeats and lease requests leave only after an Effects::progress_job has finished,
// so a switch whose packet thread hangs falls silent and loses its lease.
class Liveness {
 public:
  explicit Liveness(SwitchContext& context);

  void SetMembership(const proto::Membership& membership);
  void HandleProbe(Address sender, const proto::Probe& probe);
  void HandleLeaseRequest(Address sender, const proto::LeaseRequest& request, bool is_deferred);
  void HandleLeaseGrant(const proto::LeaseGrant& grant);

  // Sends what is due, and returns when to call again. `heartbeat` lacks only the probe and the
  // silent subjects.
  TimePoint Poll(const proto::Heartbeat& heartbeat);

 private:
  // Returns true if one of the probes calls for a renewal.
  bool AnswerProbes(const proto::Heartbeat& heartbeat);
  void RequestLease(bool may_defer);
  TimePoint GetRenewalTime() const;
  bool HasRenewed() const;
  bool SkipsProbe() const;

  SwitchContext& context_;
  LeaseHolder holder_;
  Witness witness_;
  // The latest for each sender and term. A replica's store supervisor probes with term 0.
  std::map<std::pair<Address, uint64_t>, proto::Probe> unanswered_probes_;
  TimePoint last_request_time_ = TimePoint::min();
  bool is_last_request_deferred_ = false;
  bool is_progress_job_running_ = false;
  bool has_progress_job_finished_ = false;
};

}  // namespace capsule::control
