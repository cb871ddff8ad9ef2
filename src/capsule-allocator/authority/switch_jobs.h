// The jobs that advance all allocations of a switch: after its failure, and when many wait for it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "ledger/job_queue.h"
#include "ledger/ledger_state.h"

namespace capsule::allocator {

class SwitchJobs {
 public:
  // `advance` takes an allocation to its next state, if it can.
  SwitchJobs(LedgerState& state, JobQueue& jobs, std::function<void(AllocationId)> advance)
      : state_(state), jobs_(jobs), advance_(std::move(advance)) {}

  // Starts the jobs that the state has asked for since the last call.
  void StartJobs();
  // For a new leader, whose predecessor may have committed the losses of `ids` without a notice.
  void RepeatLossNotices(AllocationIdSet ids);

 private:
  // Round robin between tenants, so that no tenant's loss waits for all the records of another.
  class TenantQueue {
   public:
    void Push(uint32_t tenant_id, AllocationId id);
    // These two require that it is not empty.
    AllocationId GetFront() const { return ids_.at(tenant_order_.front()).back(); }
    void Pop();
    bool empty() const { return tenant_order_.empty(); }

   private:
    // No vector is empty.
    absl::flat_hash_map<uint32_t, std::vector<AllocationId>> ids_;
    std::deque<uint32_t> tenant_order_;
  };

  struct WaiterScan {
    AllocationId cursor = 0;
    // The switch has reported again, which the allocations before `cursor` have not seen.
    bool repeats = false;
  };

  // Fills both queues from the failed switches, and then sends the notices.
  JobQueue::Step AnnounceLosses();
  JobQueue::Step RecordLosses();
  JobQueue::Step AdvanceWaiters(SwitchId switch_id);

  LedgerState& state_;
  JobQueue& jobs_;
  const std::function<void(AllocationId)> advance_;
  // For each failed switch whose allocations are not all in the queues: the last that is.
  std::map<SwitchId, AllocationId> failed_cursors_;
  TenantQueue unannounced_ids_;
  TenantQueue unrecorded_ids_;
  bool is_announcing_ = false;
  bool is_recording_ = false;
  std::map<SwitchId, WaiterScan> waiter_scans_;
};

}  // namespace capsule::allocator
