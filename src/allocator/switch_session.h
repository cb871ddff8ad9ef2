// The committed state that one switch must reach, and how far it has got. The session sends a
// complete Configure first and deltas after the switch has confirmed that. Heartbeats drive
// resends.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "allocator/context.h"

namespace capsule::allocator {

class SwitchSession {
 public:
  explicit SwitchSession(Context& context) : context_(context) {}

  // The next four take committed state. `sequence` is the transaction that made the change.

  // A new generation or incarnation starts the session again, without placements.
  void SetRecord(proto::SwitchRecord record, uint64_t sequence);
  void SetMembership(proto::Membership membership, uint64_t sequence);
  void SetPlacement(const proto::Placement& placement, uint64_t sequence);
  void RemovePlacement(AllocationId id, uint64_t sequence);

  // `heartbeat` answers a probe of this term.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);
  // `report` is of this term. Returns false when it is stale.
  bool HandleReport(const proto::Report& report);

  // Sends a Configure if one is due.
  void Flush(const proto::LedgerHead& head);

  // Null until the switch has confirmed the allocation's last change. An allocation that the switch
  // does not list, installed or removed, is PHASE_SERVING with version 0.
  const proto::PlacementStatus* FindStatus(AllocationId id) const;

  bool HasConfirmedMembership() const;
  // The switch answers probes, but has confirmed nothing for a while. Its stream may be broken.
  bool IsStalled() const;
  std::vector<proto::Placement> ListPlacements() const;

  // The switch has confirmed every change and has no work in progress.
  bool IsQuiescent() const;

  const proto::SwitchRecord& record() const { return record_; }

  uint64_t last_change_sequence() const { return progress_.last_change_sequence; }
  bool holds_lease() const { return progress_.holds_lease; }

 private:
  // Everything that a new generation discards.
  struct Progress {
    // Serialized, which is compact and quick to compare.
    std::map<AllocationId, std::string> placements;
    // The sequence of each change that the switch has not confirmed.
    std::map<AllocationId, uint64_t> unconfirmed_changes;
    std::map<AllocationId, proto::PlacementStatus> statuses;
    uint64_t start_sequence = 0;
    uint64_t last_change_sequence = 0;
    // 0 until the switch has confirmed a complete Configure.
    uint64_t confirmed_sequence = 0;
    uint64_t sent_sequence = 0;
    uint64_t report_number = 0;
    // Heartbeats that found the switch behind, since it last made progress.
    uint32_t lagging_heartbeat_count = 0;
    bool holds_lease = false;
  };

  Context& context_;
  proto::SwitchRecord record_;
  proto::Membership membership_;
  uint64_t membership_sequence_ = 0;
  Progress progress_;
  // Nothing is sent before a heartbeat has shown that the switch is not ahead of the store.
  bool has_heartbeat_ = false;
  bool is_resend_due_ = false;
  TimePoint send_time_;
};

}  // namespace capsule::allocator
