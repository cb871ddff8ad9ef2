// Sends committed state to the switches and to watchers. Nothing else tells them anything, so they
// never see a change that a failover could undo.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "ledger/grantor_sets.h"
#include "ledger/ledger.h"
#include "ledger/records.h"
#include "ledger/revision_digest.h"
#include "ledger/switch_session.h"
#include "placement/switch_table.h"

namespace capsule::allocator {

class Publisher {
 public:
  Publisher(Context& context, const Ledger& ledger);

  // Called in commit order. A null record does not exist.
  void ApplyFleet(const proto::FleetRecord& record);
  void ApplySwitch(SwitchId switch_id, const proto::SwitchRecord* record);
  void UpdatePlacements(const Record* before, const Record* after);
  // Adds the record to the next batch for the watchers.
  void Announce(const Record& record);
  // The next batch has every change after `sequence`.
  void SetBaseSequence(uint64_t sequence) { batch_.set_base_sequence(sequence); }
  // Ends the calls of a Follower, during which the ledger had no sequence.
  void BeginTerm();

  // Ends a transaction, or the loading of the ledger: emits its ChangeBatch.
  void FinishTransaction();

  // Sends the Configure messages that are due.
  void Flush();

  // Null until the switch's registration is committed.
  SwitchSession* FindSession(SwitchId switch_id);
  // Null once the replacement of the generation of `residency` is committed.
  SwitchSession* FindSession(const proto::Residency& residency);

 private:
  void UpdateMemberships();
  // A null `record` does not exist.
  void SetAnnouncedRevision(AllocationId id, const Record* record);

  Context& context_;
  const Ledger& ledger_;
  placement::SwitchTable<SwitchSession> sessions_;
  // The sessions that have a Configure to send.
  std::vector<SwitchId> due_switch_ids_;
  GrantorHistories grantor_histories_;
  bool have_switches_changed_ = false;
  proto::ChangeBatch batch_;
  bool has_begun_term_ = false;
  // What a complete mirror has. Before the term, these are the committed records.
  absl::flat_hash_map<AllocationId, uint64_t> announced_revisions_;
  RevisionDigest digest_;
  // From a halt to the end of its recovery, until which the earlier epochs may answer. The first
  // digest after that makes every mirror list the ledger.
  bool is_withholding_ = false;
};

proto::Peer MakePeer(const proto::SwitchRecord& record);

}  // namespace capsule::allocator
