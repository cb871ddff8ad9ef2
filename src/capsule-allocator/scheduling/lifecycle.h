// Takes an allocation that is not moving to its next state: completes installs and resizes,
// declares losses, and frees blocks. Every step follows from the record and the switches' reports
// alone, so a new leader continues where the last one stopped.
#pragma once

#include <map>
#include <string>

#include "ledger/ledger_state.h"
#include "request_handling/request_log.h"

namespace capsule::allocator {

// Stores `record` without its operation, which succeeds and involves no switch.
void FinishInLedger(const Context& context, LedgerState& state, RequestLog& requests,
                    Record record);

class Lifecycle {
 public:
  Lifecycle(Context& context, LedgerState& state, RequestLog& requests)
      : context_(context), state_(state), requests_(requests) {}

  // Takes at most one step. `record` is current and has no move.
  void AdvanceAllocation(const Record& record);

  // Commits the loss notice: a higher epoch and no switch. Ends the operation in progress, except
  // for a create, which continues in the new epoch, and an update, which waits for the fencing.
  void DeclareLost(Record record, std::string reason);

  // Removes the allocation from its primary, which has rejected it. AdvanceRejection must follow.
  void BeginRejection(Record record, std::string reason);
  // Declares the loss once the primary has stopped serving. Requires Residency.rejection.
  void AdvanceRejection(const Record& record);

  void Tick();

 private:
  // Returns true until kForwardingFenceDelay after the first call for `id`. Tick then wakes it.
  bool WaitForForwardingLeases(AllocationId id);
  void AdvancePrimary(const Record& record);
  void HandleRejection(Record record, const std::string& error);
  void Complete(Record record, const proto::PlacementStatus& status);

  Context& context_;
  LedgerState& state_;
  RequestLog& requests_;
  // When the forwarding leases of a fenced allocation's former switches have ended.
  std::map<AllocationId, TimePoint> forwarding_deadlines_;
};

}  // namespace capsule::allocator
