// The follower's side of leader election. A follower polls the head key and replaces it, by
// compare-and-swap, once it has stayed unchanged for the election timeout or its writer has
// crashed. Safety does not depend on the timing: every write of the old leader compares the head,
// and fails from then on.
#pragma once

#include <optional>
#include <string>

#include "ledger/context.h"

namespace capsule::allocator {

class Election {
 public:
  explicit Election(Context& context);

  // Called only while this replica does not lead.
  void Tick();

  // Returns the head that this replica wrote, when it has won. Ignores the results of other calls.
  std::optional<proto::LedgerHead> HandleStoreResult(const StoreResult& result);

  // Starts following again after a term that ended with `last_head`, and does not campaign for
  // `backoff`.
  void Restart(const proto::LedgerHead& last_head, TimePoint commit_time, Duration backoff);

  // See Authority::PostponeElection.
  void Postpone(uint32_t leader_id);

  // See Authority::HandleReplicaCrash.
  void HandleCrash(uint32_t replica_id);

  // Makes the next campaign a cold start, unless another leader is seen to commit first.
  void ForgetConfirmation();
  TimePoint head_change_time() const { return head_change_time_; }

  // Ignores a head that is not newer than the last one seen.
  void ObserveAnnouncement(const proto::HeadAnnouncement& announcement);

  // As last read. Absent before the first read, and while the store has no valid head.
  const std::optional<proto::LedgerHead>& head() const { return head_; }

  // See Authority::GetConfirmation.
  proto::LedgerHead::Confirmation GetConfirmation() const;

 private:
  enum class State {
    // This process has not read the head yet.
    kStarting,
    // Campaigns at `election_deadline_`, which each new head and each claim moves.
    kFollowing,
    // The leader of the head's term has crashed. This replica's rank delay starts when the store
    // next answers, because the store may have lost its own leader too.
    kAwaitingStoreAfterCrash,
    // As kFollowing, but it campaigns at `crash_deadline_` at the latest.
    kLeaderCrashed,
    // The head is damaged or of a newer format. Never campaigns.
    kHeadUnreadable,
  };

  struct StoreCall {
    enum class Kind { kLinearizablePoll, kStalePoll, kCampaign };
    Kind kind;
    uint64_t id = 0;
    // kCampaign only.
    proto::LedgerHead proposed_head{};
  };

  bool IsLedBy(uint32_t replica_id) const;
  bool IsNewerHead(const std::vector<KeyValue>& entries) const;
  // `poll_delay`: how much longer than one poll interval ago the head may have changed.
  void ObserveHead(const std::vector<KeyValue>& entries, Duration poll_delay);
  // Sets the head, the state and `confirmed_renewal_`. No `value`: the store has no head.
  void ReplaceHead(std::optional<std::string> value);
  bool IsCampaignDue() const;
  void StartCampaign();

  Context& context_;
  const uint64_t nonce_;
  State state_ = State::kStarting;
  // At most one is in flight.
  std::optional<StoreCall> call_;
  // A campaign needs the last store call to have succeeded.
  bool is_store_reachable_ = false;
  std::optional<proto::LedgerHead> head_;
  std::optional<std::string> head_value_;
  // Of the last confirmed head that was written while this process ran.
  std::optional<uint64_t> confirmed_renewal_;
  // When the head last changed. Beyond kCommitTimeout from then, the others may have acknowledged
  // writes that this replica never saw, so `confirmed_renewal_` proves nothing.
  TimePoint head_change_time_;

  TimePoint poll_time_;
  // When the store last returned the current head, or its leader last claimed the leadership.
  TimePoint observation_time_;
  // Until then the leader is known to be alive, and a poll may read a stale head.
  TimePoint claim_end_;
  TimePoint election_deadline_;
  TimePoint crash_deadline_;
  // No campaign starts before it, in any state.
  TimePoint backoff_end_;
};

}  // namespace capsule::allocator
