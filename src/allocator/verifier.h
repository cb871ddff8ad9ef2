// Compares the ledger with the bounds that the switches enforce. It runs under churn: an allocation
// that changes during the check is skipped, and so is the search for leaks on its switch.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "allocator/cell_state.h"

namespace capsule::allocator {

class Verifier {
 public:
  Verifier(Context& context, Ledger& ledger, CellState& state)
      : context_(context), ledger_(ledger), state_(state) {}

  void Start(RequestHandle handle);
  void HandleInspection(const proto::Inspection& inspection);
  // Resends, and ends the checks that are complete or out of time.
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
  struct Check {
    RequestHandle handle = 0;
    TimePoint deadline;
    TimePoint resend_time;
    // By call ID.
    std::map<uint64_t, Expectation> unanswered;
    proto::VerifyResult result;
  };

  Expectation MakeExpectation(const proto::SwitchRecord& record);
  void SendInspects(Check& check);
  void CompareAllocations(const Expectation& expectation, const proto::Inspection& inspection,
                          proto::VerifyResult& result) const;
  void FindLeaks(const Expectation& expectation, const proto::Inspection& inspection,
                 proto::VerifyResult& result);

  Context& context_;
  Ledger& ledger_;
  CellState& state_;
  std::list<Check> checks_;
};

}  // namespace capsule::allocator
