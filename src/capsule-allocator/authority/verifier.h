// Compares the ledger with the bounds that the switches enforce. It runs under churn: an allocation
// that changes during the check is skipped, and so is the search for leaks on its switch.
//
// Inspections are large, and heartbeats share the leader's link with them. So one check runs at a
// time, and it asks a few switches at a time.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "authority/administration.h"
#include "ledger/ledger_state.h"

namespace capsule::allocator {

class Verifier {
 public:
  Verifier(Context& context, Ledger& ledger, LedgerState& state,
           const Administration& administration)
      : context_(context), ledger_(ledger), state_(state), administration_(administration) {}

  void Start(RequestHandle handle);
  void HandleInspection(const proto::Inspection& inspection);
  // Asks again, or gives up on, the switches that have not answered in time.
  void Tick();

 private:
  // What one switch had confirmed when its inspection was requested.
  struct Expectation {
    SwitchId switch_id = 0;
    uint64_t generation = 0;
    std::vector<RecordPointer> idle_records;
    // Set when nothing on the switch was changing.
    std::optional<uint64_t> quiescent_sequence;
  };
  struct PendingInspection {
    Expectation expectation;
    // 0 for the first.
    uint32_t retry_count = 0;
    TimePoint deadline;
  };
  struct Check {
    std::vector<RequestHandle> handles;
    // In descending order.
    std::vector<SwitchId> remaining_switch_ids;
    // By call ID.
    std::map<uint64_t, PendingInspection> inspections;
    proto::VerifyResult result;
  };

  // Starts a check, continues it or answers it, as far as is possible now.
  void ContinueVerification();
  // Does nothing unless the switch is up.
  void SendInspect(SwitchId switch_id, uint32_t retry_count);
  Expectation MakeExpectation(const proto::SwitchRecord& record);
  void CompareAllocations(const Expectation& expectation, const proto::Inspection& inspection,
                          proto::VerifyResult& result) const;
  void FindLeaks(const Expectation& expectation, const proto::Inspection& inspection,
                 proto::VerifyResult& result);

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  const Administration& administration_;
  std::optional<Check> check_;
  // These share the next check.
  std::vector<RequestHandle> waiting_handles_;
};

}  // namespace capsule::allocator
