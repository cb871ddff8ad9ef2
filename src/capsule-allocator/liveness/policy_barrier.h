// Holds the answer to a tenant update until no switch can follow the earlier policy. A silent
// switch may still serve, so it must confirm the change or be fenced.
#pragma once

#include <list>
#include <vector>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

class PolicyBarrier {
 public:
  PolicyBarrier(Context& context, Ledger& ledger, Publisher& publisher, const LedgerState& state)
      : context_(context), ledger_(ledger), publisher_(publisher), state_(state) {}

  // The tenant's records have its newest policy. Answers `handle` once that is committed and in
  // force, or with UNAVAILABLE after kPolicyConfirmationTimeout.
  void RespondAfterConfirmations(RequestHandle handle, uint32_t tenant_id);

  void Tick();

 private:
  struct Confirmation {
    AllocationId allocation_id = 0;
    // Without its layout.
    proto::Residency residency;
    // The switch's last change when the policy was committed.
    uint64_t sequence = 0;
    bool has_endpoints = false;
  };

  struct Waiter {
    RequestHandle handle = 0;
    std::vector<Confirmation> missing_confirmations;
    TimePoint deadline;
    // Until then a former switch of a lost allocation may repeat forwards.
    TimePoint forwarding_deadline = TimePoint::min();
  };

  bool IsConfirmed(const Confirmation& confirmation) const;
  // Returns whether the waiter has been answered.
  bool RespondIfDue(Waiter& waiter);

  Context& context_;
  Ledger& ledger_;
  Publisher& publisher_;
  const LedgerState& state_;
  std::list<Waiter> waiters_;
};

}  // namespace capsule::allocator
