// The rules for voters: the switches whose memory proves that the store has lost no acknowledged
// write. Two strict majorities of one list intersect, so a cold start (RollbackDetector) hears a
// switch that has recorded each acknowledgement (ReportBarrier).
//
// A rolled-back ledger names an earlier list. So a new list counts by itself only once a quorum of
// the previous one has recorded it: every earlier list then has a quorum that is ahead of its
// ledger.
//
// Invariants:
// 1. Each list is in strictly ascending order.
// 2. A new list has an odd size of at most kMaxVoterCount, or is empty. A list that an earlier
//    release has stored may have any size.
// 3. A change begins only in State::kStable.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "capsule/ledger.pb.h"
#include "capsule/limits.h"

namespace capsule::allocator {

inline constexpr size_t kMaxVoterCount = 9;

class VoterConfig {
 public:
  using SwitchIds = absl::InlinedVector<SwitchId, kMaxVoterCount>;

  // kJoint: a quorum of the previous list is needed too.
  enum class State { kStable, kJoint };

  enum class Vote {
    kMissing,
    // The voter can prove nothing: it was removed with `force`, or answers after a restart.
    kAbstained,
    kGiven,
  };

  struct Candidate {
    // In order of preference.
    enum class Health { kAvailable, kDraining, kUnavailable };

    SwitchId id = 0;
    uint32_t rack = 0;
    Health health = Health::kAvailable;
    uint32_t cell = 0;
  };

  explicit VoterConfig(const proto::Voters& record);
  proto::Voters ToProto() const;

  State GetState() const { return previous_ids_.empty() ? State::kStable : State::kJoint; }
  // The newer list.
  const SwitchIds& ids() const { return ids_; }
  // These two cover both lists.
  SwitchIds ListVoters() const;
  bool IsVoter(SwitchId switch_id) const;

  // Whether in each list a strict majority has Vote::kGiven, or no voter has Vote::kMissing.
  bool HasQuorum(absl::FunctionRef<Vote(SwitchId)> get_vote) const;

  // Returns the largest valid list of `candidates`. It prefers health, then racks that are far
  // apart in the order of their numbers, then different cells, then the current voters. Failures
  // never shrink it, because that would leave fewer copies of the proof.
  SwitchIds ChooseVoters(const std::vector<Candidate>& candidates) const;

  void BeginChange(SwitchIds ids);
  // Requires that a quorum has recorded the ledger sequence of BeginChange.
  void FinishChange();

 private:
  void CheckOrder() const;

  SwitchIds ids_;
  SwitchIds previous_ids_;
};

}  // namespace capsule::allocator
