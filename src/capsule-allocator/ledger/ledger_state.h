// The leader's working copy of the ledger. A Store call takes effect here at once, so that the next
// decision sees it, and reaches the Publisher only after its commit. A deposed leader discards the
// whole object, so nothing is ever rolled back.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <set>

#include "ledger/allocation_index.h"
#include "ledger/failed_moves.h"
#include "ledger/ledger.h"
#include "ledger/ledger_format.h"
#include "ledger/policy_table.h"
#include "ledger/publisher.h"
#include "ledger/switch_failures.h"
#include "ledger/takeover_index.h"
#include "ledger/traffic.h"
#include "placement/fleet_memory.h"

namespace capsule::allocator {

// What a transaction, or another read of the ledger, has changed. No record: it is erased.
struct CommittedRecords {
  std::map<SwitchId, std::optional<proto::SwitchRecord>> switches;
  std::map<AllocationId, RecordPointer> allocations;
  // By tenant ID.
  std::map<uint32_t, std::optional<proto::TenantPolicy>> policies;
};

// Gives `record` a new epoch without a switch.
void MarkLost(Record& record, std::string reason, int64_t unix_time_ms);

class LedgerState {
 public:
  LedgerState(Context& context, Ledger& ledger, Publisher& publisher);

  // For the Follower, until BeginTerm(). The records may be older than those that they replace.
  void ApplyCommitted(CommittedRecords records);
  // `snapshot` has the other records. Wakes every allocation that has work left.
  void BeginTerm(const LedgerSnapshot& snapshot);
  // It describes the records as of BeginTerm() from then on.
  TakeoverIndex& takeover_index() { return takeover_index_; }

  // Each of these appends `mutation`, with its own write added, to the ledger.
  void StoreFleet(proto::FleetRecord record, Mutation mutation = {});
  void StoreGrantorHistories(GrantorHistories histories);
  void StoreSwitch(proto::SwitchRecord record, Mutation mutation = {});
  void EraseSwitch(SwitchId switch_id, Mutation mutation = {});
  // Stores the record with the revision that it has, and with its tenant's newest policy. Aborts if
  // it breaks an invariant.
  void StoreRevision(Record record, Mutation mutation = {});
  // Stores the record with GetNextRevision(record).
  void StoreAllocation(Record record, Mutation mutation = {});
  // StoreAllocation for each, in one transaction.
  void StoreAllocations(std::vector<Record> records);
  void EraseAllocation(AllocationId id, Mutation mutation = {});

  // A switch's record commits its failure before its allocations are rewritten. Until then the loss
  // of an idle allocation follows from that record, and no other change of it may be stored. These
  // are in loss_records.cc.
  bool HasUnrecordedLoss(const Record& record) const;
  // Stores the loss of the allocation, if it is unrecorded. Call it before a read or a change.
  void RecordLoss(AllocationId id);
  // Tells the watchers of an unrecorded loss. Returns false until the switch's record is committed.
  bool AnnounceLoss(AllocationId id);
  // Repeats the notice of an allocation that is lost, unless a commit is about to announce it.
  void RepeatLossNotice(AllocationId id);
  // The switches that have failed since the last call.
  std::set<SwitchId> TakeFailedSwitchIds() { return std::exchange(new_failed_switch_ids_, {}); }
  // From such a failure to FinishLosses(). The failed switches get no allocation meanwhile.
  bool HasUnrecordedLosses() const { return !failed_switch_ids_.empty(); }
  void FinishLosses();
  // Why the contents of `residency`, which is not live, are gone.
  std::string DescribeFailure(const proto::Residency& residency) const;

  // A recovery takes its epochs from the clock in seconds, so no epoch may start ahead of that
  // clock. Check it before `record` gets a switch for `epoch`, or is cleared into it.
  bool IsEpochTooEarly(const Record& record, uint32_t epoch) const;

  // Always even. The odd revisions are reserved for completions, which release 0.2.0 announces
  // before their commit: the number must not go to different contents if that commit never happens.
  static uint64_t GetNextRevision(const Record& record) { return (record.revision() | 1) + 1; }

  const proto::FleetRecord& fleet() const { return fleet_; }
  bool IsHalted() const { return !fleet_.halt_reason().empty(); }
  const placement::SwitchTable<proto::SwitchRecord>& switches() const { return switches_; }
  // Those that are up and being drained.
  const std::set<SwitchId>& draining_switch_ids() const { return draining_switch_ids_; }
  // Rises with each change of `switches`.
  uint64_t switch_change_count() const { return switch_change_count_; }
  const proto::SwitchRecord* FindSwitch(SwitchId switch_id) const {
    return switches_.Find(switch_id);
  }
  // The data or node address of a registered switch.
  bool IsSwitchAddress(const std::string& address) const {
    return switch_addresses_.contains(address);
  }
  // Without the cells that have no registered switch.
  const std::map<uint32_t, size_t>& switch_counts_by_cell() const { return switch_counts_by_cell_; }
  // The cells that have a registered switch, and at least 1.
  size_t CountCells() const { return std::max<size_t>(switch_counts_by_cell_.size(), 1); }
  const AllocationIndex& allocations() const { return allocations_; }
  WorkMeter& work() const { return context_.work; }
  const placement::FleetMemory& memory() const { return memory_; }
  FailedMoves& failed_moves() { return failed_moves_; }
  SwitchFailures& switch_failures() { return switch_failures_; }
  absl::btree_set<SwitchId> TakeGainedSwitchIds() { return memory_.TakeGainedSwitchIds(); }

  // The switch still has the contents of `residency`.
  bool IsLive(const proto::Residency& residency) const;
  // For a residency that is not live: it will never answer a capsule again.
  bool IsFenced(const proto::Residency& residency) const;
  bool IsCommitted(AllocationId id) const { return !uncommitted_counts_.contains(id); }
  size_t CountUncommittedAllocations() const { return uncommitted_counts_.size(); }
  // The session of a switch whose record is committed. Otherwise null.
  SwitchSession* FindCommittedSession(SwitchId switch_id);
  // Null until the allocation's record is committed and the live `residency` has confirmed it.
  const proto::PlacementStatus* FindStatus(AllocationId id, const proto::Residency& residency);
  // Every revoked residency is zeroed or can no longer serve.
  bool AreRevocationsComplete(const Record& record);

  // The operation is a create whose client cannot have been told that the allocation exists.
  bool IsUnansweredCreate(const proto::Operation& operation) const {
    return operation.creates() || operation.creating_term() == GetTerm();
  }
  uint64_t GetTerm() const { return ledger_.head().term(); }

  // These two commit the raised counter ahead of the record that uses it.
  AllocationId IssueAllocationId();
  uint64_t IssueGeneration();
  AllocationId GetLastAllocationId() const;

  // As of the switch's last heartbeat or report.
  bool HoldsLease(SwitchId switch_id);
  // See SwitchSession.
  bool IsStalled(SwitchId switch_id);

  // A residency on the current generation of a switch.
  proto::Residency MakeResidency(SwitchId switch_id, uint32_t version, std::string layout) const;

  // A switch gets new allocations only while it is healthy.
  void SetHealthy(SwitchId switch_id, bool is_healthy);
  bool IsHealthy(SwitchId switch_id) const { return healthy_switch_ids_.contains(switch_id); }
  void SetSpareCount(uint32_t spare_count) { memory_.SetSpareCount(spare_count); }
  // See placement::FleetMemory.
  placement::ReservationId AddReservation(placement::Reservation reservation) {
    return memory_.AddReservation(std::move(reservation));
  }
  void RemoveReservation(placement::ReservationId id) {
    if (memory_.HasReservation(id)) ++release_count_;
    memory_.RemoveReservation(id);
  }
  void FinishDeparture(placement::ReservationId id, AllocationId allocation_id) {
    memory_.FinishDeparture(id, allocation_id);
  }
  void CommitReservation(placement::ReservationId id) { memory_.CommitReservation(id); }
  void PreemptReservations() { memory_.PreemptReservations(); }
  // Until this call, a lost allocation keeps the room that it had on its former switch from others.
  void ReleaseLostBlocks(AllocationId id) {
    if (memory_.ReleaseLostBlocks(id)) ++release_count_;
  }
  // Rises whenever a request that did not fit may fit now.
  uint64_t release_count() const { return release_count_; }
  // Rises whenever a switch may have begun to accept placements.
  uint64_t admission_count() const { return admission_count_; }

  PolicyTable& policies() { return policies_; }
  void ApplyNewestPolicy(Record& record) const { policies_.ApplyNewest(record); }

  void RecordTraffic(const proto::Report& report);
  // Restarts the idle time of an existing allocation.
  void RecordActivity(AllocationId id) {
    allocation_traffic_[id].traffic.activity_time = context_.now;
  }
  const Traffic& GetAllocationTraffic(AllocationId id) const;
  const Traffic& GetSwitchTraffic(SwitchId switch_id) { return switch_traffic_[switch_id]; }
  // Measured, or else the tenant's hint.
  double GetPacketRate(const Record& record) const;

  // The tenants whose allocations have changed since the last call, with repetitions.
  std::vector<uint32_t> TakeChangedTenantIds() { return std::exchange(changed_tenant_ids_, {}); }
  // The tenants that held blocks of a switch when it lost its contents, since the last call.
  std::set<uint32_t> TakeInterruptedTenantIds() {
    return std::exchange(interrupted_tenant_ids_, {});
  }

  // The work list: allocations that may be able to take their next step.
  void Wake(AllocationId id) { woken_ids_.insert(id); }
  // Skips those with an uncommitted change, which their commit wakes. If they are more than a slice
  // could rewrite, it leaves them to the caller of TakeBacklogSwitchIds().
  void WakeWaiters(SwitchId switch_id);
  std::set<SwitchId> TakeBacklogSwitchIds() { return std::exchange(backlog_switch_ids_, {}); }
  std::optional<AllocationId> TakeWokenId();
  size_t CountWokenIds() const { return woken_ids_.size(); }

 private:
  struct AllocationTraffic {
    // From the record, so that a report need not read it.
    uint64_t primary_generation = 0;
    bool is_moving = false;
    // A request is in progress, or the tenant is suspended. The idle time restarts afterwards.
    bool suspends_ttl = false;
    Traffic traffic;
  };

  // These two are in switch_records.cc.
  void ReplaceSwitch(SwitchId switch_id, std::optional<proto::SwitchRecord> record,
                     Mutation mutation);
  // Replaces the record in the indexes. Null: erases it.
  void IndexSwitch(SwitchId switch_id, const proto::SwitchRecord* record);
  // These two add to `mutation`, which the caller appends to the ledger.
  RecordPointer AddRevision(Record record, Mutation& mutation, bool announces = true);
  void ReplaceAllocation(AllocationId id, const RecordPointer& record, Mutation& mutation,
                         bool announces = true);
  // The switch must not accept placements now, or the caller updates its admission.
  void AddFailedSwitch(SwitchId switch_id);
  // Whether every leader derives the same revision for the unrecorded loss of `record`.
  bool IsLossDerived(const Record& record) const;
  Record DeriveLoss(const Record& record) const;
  void UpdateAllocationTraffic(const Record& record);
  // Return the number of blocks released or granted.
  size_t ReleaseBlocks(const Record& record);
  size_t GrantBlocks(const Record& record);
  // Whether `record` has the layouts of `previous` on the same switches, and retires no new block.
  bool KeepsLayouts(const Record& previous, const Record& record) const;
  // Requires KeepsLayouts. Returns the number of blocks released.
  size_t UpdateResidents(const Record& record);
  // Leaves `layout` empty.
  placement::Resident MakeResident(const Record& record, const proto::Residency& residency);
  void UpdateAdmission(SwitchId switch_id);

  Context& context_;
  Ledger& ledger_;
  Publisher& publisher_;
  proto::FleetRecord fleet_;
  // The allocation numbers up to `fleet_.last_allocation_number()` that are not issued yet.
  uint64_t reserved_number_count_ = 0;
  placement::SwitchTable<proto::SwitchRecord> switches_;
  uint64_t switch_change_count_ = 0;
  std::map<uint32_t, size_t> switch_counts_by_cell_;
  std::multiset<std::string> switch_addresses_;
  AllocationIndex allocations_{context_.work};
  TakeoverIndex takeover_index_;
  TimePoint term_start_time_;
  // The blocks of exactly the live residencies.
  placement::FleetMemory memory_;
  FailedMoves failed_moves_{memory_};
  SwitchFailures switch_failures_{memory_};
  // One element for each uncommitted mutation.
  std::multiset<SwitchId> uncommitted_switch_ids_;
  // By generation: the loss notices that wait for the commit of its replacement.
  std::map<uint64_t, std::vector<RecordPointer>> pending_notices_;
  // How many such mutations each allocation has, if any.
  absl::flat_hash_map<AllocationId, uint32_t> uncommitted_counts_;
  absl::flat_hash_set<SwitchId> healthy_switch_ids_;
  std::set<SwitchId> draining_switch_ids_;
  uint64_t release_count_ = 0;
  uint64_t admission_count_ = 0;
  AllocationIdSet woken_ids_;
  std::set<SwitchId> backlog_switch_ids_;
  std::set<SwitchId> failed_switch_ids_;
  std::set<SwitchId> new_failed_switch_ids_;
  std::vector<uint32_t> changed_tenant_ids_;
  std::set<uint32_t> interrupted_tenant_ids_;
  PolicyTable policies_{context_, ledger_};
  // The hash maps are never iterated.
  absl::flat_hash_map<AllocationId, AllocationTraffic> allocation_traffic_;
  absl::flat_hash_map<SwitchId, Traffic> switch_traffic_;
};

}  // namespace capsule::allocator
