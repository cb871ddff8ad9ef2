// The switches that an allocation has recently left, as its current switch sees them.
//
// They still repeat forwards and relay replies, but get no further Placement. So the current switch
// passes each change of the access on to them, and the change is complete only once each has
// confirmed it or has certainly lost its forwarding lease. Each confirmation requests a renewal of
// that lease, and the next update grants it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "switch/effects.h"

namespace capsule::control {

class FormerSwitches {
 public:
  using List = google::protobuf::RepeatedPtrField<proto::FormerSwitch>;

  FormerSwitches(SwitchContext& context, AllocationId allocation_id)
      : context_(context), allocation_id_(allocation_id) {}

  // The lifetimes in `list` count from `arrival_time`.
  void Import(const List& list, TimePoint arrival_time);
  // A new epoch starts, and the list of the failed switch is lost. Changes wait for its leases.
  void AddUnknownSwitches();
  // Completes chunk 0 of a move.
  void Export(proto::Transfer& chunk) const;
  // The destination of a move has taken over.
  void SuspendUpdates() { suspended_entries_ = std::exchange(entries_, {}); }
  // That destination has failed.
  void ResumeUpdates();

  // See ValidatePlacement for `unix_origin`.
  void SetPlacement(const proto::Placement& placement, uint32_t version, TimePoint unix_origin);
  void SetRemoved();
  // `may_renew_lease`: no other switch can have taken the allocation over.
  void HandleConfirmation(Address sender, const proto::TransferAck& ack, bool may_renew_lease);

  void RemoveExpired();
  // Sends what is due. Returns when to call again.
  TimePoint Poll();
  // Whether Poll has a change or a renewal to send, now or later.
  bool IsActive() const;
  // Whether one of them may still forward under an earlier access.
  bool IsUpdatePending() const;

 private:
  struct Entry {
    Address address;
    TimePoint expiry;
    // See proto::FormerSwitch.
    uint64_t access_digest;
    // While `access_digest` is not the current one: the end of every lease for another access.
    TimePoint fence_time;
    // See proto::TransferAck.
    std::optional<int64_t> lease_request_ns = std::nullopt;
  };

  void SetAccessDigest(uint64_t digest);

  SwitchContext& context_;
  const AllocationId allocation_id_;
  std::map<SwitchId, Entry> entries_;
  std::map<SwitchId, Entry> suspended_entries_;
  proto::RedirectUpdate update_;
  uint64_t access_digest_ = 0;
  TimePoint unix_origin_;
  TimePoint next_send_time_;
};

}  // namespace capsule::control
