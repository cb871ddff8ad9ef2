// Tenants that create, resize, move and delete allocations and send capsules, and an operator who
// drains switches. It remembers what was acknowledged.
#pragma once

#include <list>
#include <map>

#include "simulation/memory_checker.h"
#include "simulation/retry_checker.h"

namespace capsule::simulation {

class Workload {
 public:
  explicit Workload(World& world);

  // Call these once for each step.
  void SubmitRandomRequest();
  void Step();

  // Creates allocations until the fleet has its share of them.
  void FillFleet();
  // With no request pending: restores `backup`, recovers, and goes on with its allocations.
  void RestoreBackup(const allocator::MemoryStore& backup);

  // Returns false after a violation.
  bool SendCapsulesFor(Duration duration);
  // Runs the fleet until every request has an answer. Returns false after a timeout.
  bool WaitForResponses();
  // With no fault and no request pending: soon no allocation is lost or on a draining switch while
  // a switch that it may use has room for it.
  void CheckRelocations();
  // With no fault and no request pending: the moves of consolidation end.
  void CheckConsolidationEnds();
  // With no fault and no request pending: the ledger holds exactly what was acknowledged (P2), and
  // every allocation serves unless it waits for memory.
  void CheckAcknowledgedState();
  void DeleteAllocations();

  uint64_t change_count() const { return change_count_; }
  uint64_t answer_count() const { return memory_.answer_count(); }

 private:
  struct Tenant {
    // From the acknowledged change with the highest revision.
    proto::Allocation acknowledged;
    uint32_t pending_count = 0;
    bool is_deleted = false;
    // The epoch that it got from its create or from a restore.
    uint32_t first_epoch = 1;
  };

  proto::LedgerRequest DrawCreate();
  proto::LedgerRequest DrawChange(const proto::Allocation& allocation);
  proto::AllocationList ListAllocations();
  proto::CellStatus GetStatus();
  // The delete of a sharded allocation changes every shard.
  std::vector<AllocationId> ListChangedIds(const proto::LedgerRequest& request) const;
  void Submit(proto::LedgerRequest request);
  void HandleResponse(const allocator::Call& call);
  void SendCapsule();
  bool HasPausedSwitch(AllocationId allocation_id) const;
  proto::LedgerResponse RunQuery(const proto::LedgerRequest& request);

  World& world_;
  MemoryChecker memory_;
  RetryChecker retries_;
  const uint32_t max_row_count_;
  const double request_probability_;
  std::map<AllocationId, Tenant> tenants_;
  std::vector<AllocationId> live_ids_;
  std::list<std::shared_ptr<allocator::Call>> calls_;
  std::optional<SwitchId> draining_switch_;
  // Of each allocation whose last capsule got no answer. Pauses of its switches do not count.
  std::map<AllocationId, Duration> silence_durations_;
  // The last time that no leader could commit.
  TimePoint leaderless_time_;
  uint64_t request_count_ = 0;
  uint64_t change_count_ = 0;
};

}  // namespace capsule::simulation
