// The follower's side of leader election. A follower polls the head key and replaces it, by
// compare-and-swap, once it has stayed unchanged for the election timeout or its writer has
// crashed. Safety does not depend on the timing: every write of the old leader compares the head,
// and fails from then on.
#pragma once

#include <optional>
#include <string>

#include "allocator/context.h"

namespace capsule::allocator {

class Election {
 public:
  explicit Election(Context& context);

  // Called only while this replica does not lead.
  void Tick();

  // Returns the head that this replica wrote, when it has won. Ignores the results of other calls.
  std::optional<proto::LedgerHead> HandleStoreResult(const StoreResult& result);

  // Starts following again, and does not campaign for `abstention`.
  void Restart(Duration abstention);

  // See Cell::PostponeElection.
  void Postpone(uint32_t leader_id);

  // See Cell::HandleReplicaCrash.
  void HandleCrash(uint32_t replica_id);

  // Ignores a head that is not newer than the last one seen.
  void ObserveAnnouncement(const proto::HeadAnnouncement& announcement);

  // As last read. Absent before the first read, and while the store has no valid head.
  const std::optional<proto::LedgerHead>& head() const { return head_; }

 private:
  bool IsNewerHead(const std::vector<KeyValue>& entries) const;
  // `blind_time`: how much longer than one poll interval ago the head may have changed.
  void ObserveHead(const std::vector<KeyValue>& entries, Duration blind_time);
  bool HasLeaderCrashed() const { return head_ && crashed_term_ == head_->term(); }
  bool IsCampaignDue() const;
  void StartCampaign();

  Context& context_;
  const uint64_t nonce_;
  std::optional<proto::LedgerHead> head_;
  std::optional<std::string> head_value_;
  bool has_observed_head_ = false;
  // A campaign needs the last store call to have succeeded.
  bool is_store_reachable_ = false;
  // When the store last returned the current head, or its leader last claimed the cell.
  TimePoint observation_time_;
  // Until then the leader is known to be alive, and a poll may read a stale head.
  TimePoint claim_end_;
  TimePoint campaign_time_;
  // The term whose leader has crashed, and when this replica may replace any head of that term.
  std::optional<uint64_t> crashed_term_;
  TimePoint crash_campaign_time_;
  TimePoint abstention_end_;
  TimePoint poll_time_;
  // 0: no call in flight.
  uint64_t call_id_ = 0;
  bool is_stale_read_ = false;
  // Set while the call in flight is a campaign.
  std::optional<proto::LedgerHead> proposed_head_;
};

}  // namespace capsule::allocator
