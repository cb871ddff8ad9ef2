// Gives a tenant's allocations its newest policy, and holds the answer to the update until no
// switch can follow the earlier one. A silent switch may still serve, so it must confirm the change
// or be fenced.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "ledger/job_queue.h"
#include "ledger/ledger_state.h"

namespace capsule::allocator {

class PolicyBarrier {
 public:
  PolicyBarrier(Context& context, Ledger& ledger, Publisher& publisher, LedgerState& state,
                JobQueue& jobs)
      : context_(context), ledger_(ledger), publisher_(publisher), state_(state), jobs_(jobs) {}

  // Answers `handle` once the tenant's records are committed with its newest policy. With
  // `awaits_confirmations`, once that is also in force, or with UNAVAILABLE if a switch has not
  // confirmed it kPolicyConfirmationTimeout after the commit.
  void ApplyPolicy(RequestHandle handle, uint32_t tenant_id, bool awaits_confirmations);

 private:
  struct Confirmation {
    AllocationId allocation_id = 0;
    SwitchId switch_id = 0;
    uint64_t generation = 0;
    bool has_endpoints = false;
  };

  struct Waiter {
    RequestHandle handle = 0;
    uint32_t tenant_id = 0;
    bool awaits_confirmations = false;
    // The last allocation that has the policy.
    AllocationId cursor = 0;
    std::deque<Confirmation> missing_confirmations = {};
    // The last change of each of their switches when the policy was committed.
    std::map<SwitchId, uint64_t> sequences = {};
    TimePoint deadline = {};
    // Until then a former switch of a lost allocation may repeat forwards.
    TimePoint forwarding_deadline = TimePoint::min();
  };

  // Returns false if none is left.
  bool RewriteNextRecord(Waiter& waiter);
  // The records are committed.
  void StartConfirmations(const std::shared_ptr<Waiter>& waiter);
  JobQueue::Step CheckNextConfirmation(Waiter& waiter);

  Context& context_;
  Ledger& ledger_;
  Publisher& publisher_;
  LedgerState& state_;
  JobQueue& jobs_;
};

}  // namespace capsule::allocator
