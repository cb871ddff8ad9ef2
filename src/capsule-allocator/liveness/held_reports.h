// Keeps what the switches' monitors and supervisors have reported, for this replica's next term.
//
// They give up within seconds, so without this an exit during elections would count as silence.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

// Everything is kept by the sender's node address, which the leader checks.
class HeldReports {
 public:
  explicit HeldReports(Context& context) : context_(context) {}

  // For a report that no leader handles here.
  void HoldStarvationReport(const proto::NodeMessage& message);
  // For every message, since a leader may be deposed before it commits an exit. `state` is this
  // replica's.
  void ObserveExits(const proto::NodeMessage& message, const LedgerState& state);
  void DropCommittedExits(LedgerState& state);

  // The messages for a leader that has just loaded the ledger. The exits stay.
  std::vector<proto::NodeMessage> TakeMessages();

 private:
  struct Exit {
    SwitchId switch_id = 0;
    uint64_t incarnation = 0;
    // A supervisor does not know the incarnation. Its answer to a probe that was sent after the
    // ledger had `incarnation` proves the end. This is the counter of that probe until then.
    std::optional<uint64_t> probe_counter{};
  };

  void ProbeSupervisor(const proto::SwitchRecord& record, const std::string& address);

  Context& context_;
  std::map<std::string, std::pair<TimePoint, proto::NodeMessage>> starvation_reports_;
  std::map<std::string, Exit> exits_;
};

}  // namespace capsule::allocator
