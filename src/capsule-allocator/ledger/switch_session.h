// The committed state that one switch must reach, and how far it has got. The session sends a
// complete Configure first, or an empty one if the switch's digest shows that it is current, and
// deltas after the switch has confirmed that. A delta repeats the unconfirmed changes while they
// are few. Heartbeats drive resends, which repeat all. A Configure that exceeds a message is sent
// in parts, one for each heartbeat that confirms the previous one, and later changes wait for it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "ledger/command_route.h"
#include "ledger/configure_splitter.h"
#include "ledger/context.h"

namespace capsule::allocator {

class SwitchSession {
 public:
  // The session appends its switch to `due_switch_ids` when it needs a call of Flush.
  SwitchSession(Context& context, std::vector<SwitchId>& due_switch_ids)
      : context_(&context), due_switch_ids_(&due_switch_ids) {}

  // The next four take committed state. `sequence` is the transaction that made the change.

  // A new generation or incarnation starts the session again, without placements.
  void SetRecord(proto::SwitchRecord record, uint64_t sequence);
  // The session has been built without a leader, and has sent nothing.
  void BeginTerm(uint64_t sequence);
  // `membership` and `placement` are serialized.
  void SetMembership(std::string membership, uint64_t sequence);
  void SetPlacement(AllocationId id, std::string placement, uint64_t sequence);
  void RemovePlacement(AllocationId id, uint64_t sequence);

  // `heartbeat` answers a probe of this term. Without `counts_lag` it does not lead to IsStalled.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat, bool counts_lag);
  // `report` is of this term. Returns false when it is stale.
  bool HandleReport(const proto::Report& report);

  // Sends a Configure if one is due.
  void Flush(const proto::LedgerHead& head);

  // Null until the switch has confirmed the allocation's last change. An allocation that the switch
  // does not list, installed or removed, is PHASE_SERVING with version 0.
  const proto::PlacementStatus* FindStatus(AllocationId id) const;
  // As of the last report. See PlacementStatus.
  bool IsAccessPending(AllocationId id) const;
  // According to a heartbeat, the switch has sealed the allocation for this move.
  bool HasSealedMove(AllocationId id, uint32_t move_version) const;

  bool HasConfirmedMembership() const;
  // The switch answers probes, but has confirmed nothing for a while. No path to it may work.
  bool IsStalled() const;
  std::vector<proto::Placement> ListPlacements() const;

  // The switch has confirmed every change and has no work in progress.
  bool IsQuiescent() const;

  const proto::SwitchRecord& record() const { return record_; }

  uint64_t last_change_sequence() const { return progress_.last_change_sequence; }
  uint64_t confirmed_sequence() const { return progress_.confirmed_sequence; }
  bool holds_lease() const { return progress_.holds_lease; }
  void set_holds_lease(bool holds_lease) { progress_.holds_lease = holds_lease; }

 private:
  // Everything that a new generation discards.
  struct Progress {
    // Serialized, as they are sent.
    absl::flat_hash_map<AllocationId, std::string> placements;
    // The sum of the hashes of `placements`.
    uint64_t placement_digest = 0;
    // Heartbeat.configure_digest.
    uint64_t reported_digest = 0;
    // The sequence of each change that the switch has not confirmed.
    absl::btree_map<AllocationId, uint64_t> unconfirmed_changes;
    absl::flat_hash_map<AllocationId, proto::PlacementStatus> statuses;
    absl::flat_hash_map<AllocationId, uint32_t> sealed_move_versions;
    uint64_t start_sequence = 0;
    uint64_t last_change_sequence = 0;
    // 0 until the switch has confirmed the first Configure.
    uint64_t confirmed_sequence = 0;
    uint64_t sent_sequence = 0;
    // Has the Configure of `sent_sequence` until the switch confirms it, if it is sent in parts.
    std::optional<ConfigureSplitter> splitter;
    uint64_t report_number = 0;
    // Heartbeats that found the switch behind, since it last made progress.
    uint32_t lagging_heartbeat_count = 0;
    bool holds_lease = false;
  };

  proto::Configure MakeConfigure(const proto::LedgerHead& head, uint64_t base_sequence) const;
  void SendNextPart(const ConfigureSplitter& splitter, uint64_t term);
  void SendConfigure(proto::Configure configure);
  bool IsSendDue() const;
  bool HasLongBacklog() const;
  void RecordChange(AllocationId id, uint64_t sequence);
  void ScheduleFlush();
  // In ascending order.
  std::vector<AllocationId> ListPlacedIds() const;

  Context* context_;
  std::vector<SwitchId>* due_switch_ids_;
  proto::SwitchRecord record_;
  std::string membership_;
  uint64_t membership_digest_ = 0;
  uint64_t membership_sequence_ = 0;
  Progress progress_;
  CommandRoute route_;
  // Nothing is sent before a heartbeat has shown that the switch is not ahead of the store.
  bool has_heartbeat_ = false;
  bool is_resend_due_ = false;
  bool is_flush_scheduled_ = false;
  // No resend is due before it.
  TimePoint resend_time_;
};

}  // namespace capsule::allocator
