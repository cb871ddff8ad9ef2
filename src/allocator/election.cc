#include "allocator/election.h"

#include <algorithm>
#include <utility>

#include "allocator/ledger_format.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPollInterval = milliseconds(60);
// Four renewal intervals.
constexpr Duration kElectionTimeout = milliseconds(400);
// When the store is back after an outage, a live leader renews, or postpones the election, within
// this time. Waiting a whole kElectionTimeout instead would add that to the store's own failover.
// See journal/store-failover.md.
constexpr Duration kRenewalGrace = milliseconds(60);
// Less than kElectionTimeout, so that it does not delay the takeover from a dead leader.
constexpr Duration kPostponement = milliseconds(300);
// A little more than the interval of a leader's claims.
constexpr Duration kClaimDuration = kHeartbeatInterval + milliseconds(30);
constexpr Duration kRankOneDelay = milliseconds(25);
// Longer than a campaign under load, so that the survivors share a failed replica's cells.
constexpr Duration kDelayPerLaterRank = milliseconds(100);
// How long the preferred leader has to start before another replica takes a new cell.
constexpr Duration kBootstrapTimeout = milliseconds(1000);

Duration GetRankDelay(uint32_t rank) {
  return rank == 0 ? Duration::zero() : kRankOneDelay + (rank - 1) * kDelayPerLaterRank;
}

// Loading a large cell on a busy machine can stall a new leader for longer than the timeout. The
// timeout then doubles with each election, up to four times its length, so that one of them ends.
Duration GetElectionTimeout(const proto::LedgerHead& head) {
  return kElectionTimeout * (1 << (std::clamp(head.loading_term_count(), 1U, 3U) - 1));
}

}  // namespace

Election::Election(Context& context)
    : context_(context), nonce_(context.options.generate_random()) {}

void Election::Tick() {
  if (call_id_ != 0) return;
  if (IsCampaignDue()) {
    StartCampaign();
  } else if (context_.now >= poll_time_) {
    // Every cell polls at the same instants, so that the store client can merge the reads.
    poll_time_ = context_.now + kPollInterval - context_.now.time_since_epoch() % kPollInterval;
    is_stale_read_ = context_.now < claim_end_;
    call_id_ = context_.StartRead(GetHeadKey(context_.options.cell), false, is_stale_read_);
  }
}

std::optional<proto::LedgerHead> Election::HandleStoreResult(const StoreResult& result) {
  if (result.call_id != call_id_) return std::nullopt;
  call_id_ = 0;
  std::optional<proto::LedgerHead> proposed = std::exchange(proposed_head_, std::nullopt);
  const bool is_stale = std::exchange(is_stale_read_, false);
  is_store_reachable_ = result.outcome != StoreResult::Outcome::kUnknown;
  if (!is_store_reachable_) {
    // If this was a campaign and it took effect, the next read finds this process's nonce.
    poll_time_ = context_.now;
    return std::nullopt;
  }
  if (proposed && result.outcome == StoreResult::Outcome::kOk) return proposed;
  if (!is_stale) {
    if (crash_campaign_time_ == TimePoint::max()) {
      crash_campaign_time_ = context_.now + GetRankDelay(context_.options.election_rank);
    }
    const TimePoint previous_time = std::exchange(observation_time_, context_.now);
    ObserveHead(result.entries, context_.now - previous_time - kPollInterval);
  } else if (IsNewerHead(result.entries)) {
    ObserveHead(result.entries, Duration::zero());
  }
  if (HasLeaderCrashed() && IsCampaignDue()) StartCampaign();
  return std::nullopt;
}

void Election::Restart(Duration abstention) {
  head_.reset();
  head_value_.reset();
  is_store_reachable_ = false;
  campaign_time_ = context_.now + kElectionTimeout;
  abstention_end_ = context_.now + abstention;
  claim_end_ = context_.now;
  poll_time_ = context_.now;
}

void Election::Postpone(uint32_t leader_id) {
  if (!head_ || head_->leader_id() != leader_id || head_->has_successor_id()) return;
  crashed_term_.reset();
  observation_time_ = context_.now;
  claim_end_ = context_.now + kClaimDuration;
  campaign_time_ = std::max(
      campaign_time_, context_.now + kPostponement + GetRankDelay(context_.options.election_rank));
}

void Election::HandleCrash(uint32_t replica_id) {
  if (!head_ || head_->leader_id() != replica_id || head_->has_successor_id()) return;
  crashed_term_ = head_->term();
  // The crashed leader usually has rank 0. The store may have no leader either, so the delay of
  // later ranks starts when it has answered.
  crash_campaign_time_ = context_.options.election_rank <= 1 ? context_.now : TimePoint::max();
  claim_end_ = context_.now;
  Tick();
}

void Election::ObserveAnnouncement(const proto::HeadAnnouncement& announcement) {
  const std::vector<KeyValue> entries = {{GetHeadKey(context_.options.cell), announcement.head()}};
  if (proposed_head_ || (head_ && !IsNewerHead(entries))) return;
  // A poll in flight may return an older head, so its result is ignored.
  call_id_ = 0;
  is_stale_read_ = false;
  observation_time_ = context_.now;
  ObserveHead(entries, Duration::zero());
  if (IsCampaignDue()) StartCampaign();
}

bool Election::IsCampaignDue() const {
  const TimePoint due_time =
      HasLeaderCrashed() ? std::min(campaign_time_, crash_campaign_time_) : campaign_time_;
  return is_store_reachable_ && context_.now >= std::max(due_time, abstention_end_);
}

bool Election::IsNewerHead(const std::vector<KeyValue>& entries) const {
  if (!head_ || entries.empty()) return false;
  const absl::StatusOr<proto::LedgerHead> head = ParseHead(entries.front().value);
  return head.ok() && head->renewal() > head_->renewal();
}

void Election::ObserveHead(const std::vector<KeyValue>& entries, Duration blind_time) {
  std::optional<std::string> value;
  if (!entries.empty()) value = entries.front().value;
  const bool is_first_observation = !std::exchange(has_observed_head_, true);
  const uint32_t rank = context_.options.election_rank;
  if (!is_first_observation && value == head_value_) {
    if (blind_time > kRenewalGrace) {
      campaign_time_ = std::max(campaign_time_, context_.now + GetRankDelay(rank) + kRenewalGrace);
    }
    return;
  }
  head_value_ = std::move(value);
  head_.reset();

  campaign_time_ = context_.now + GetRankDelay(rank);
  if (!head_value_) {
    if (rank > 0) campaign_time_ += kBootstrapTimeout;
    return;
  }
  absl::StatusOr<proto::LedgerHead> head = ParseHead(*head_value_);
  if (!head.ok()) {
    if (std::exchange(abstention_end_, TimePoint::max()) != TimePoint::max()) {
      context_.RecordEvent("ledger_unreadable", "{}", GetMessage(head.status()));
    }
    return;
  }
  if (abstention_end_ == TimePoint::max()) abstention_end_ = context_.now;
  head_ = *std::move(head);
  // No other replica is using a head that this process, or its predecessor, wrote.
  const bool is_own_head = head_->leader_id() == context_.options.replica_id &&
                           (is_first_observation || head_->nonce() == nonce_);
  const bool is_successor =
      head_->has_successor_id() && head_->successor_id() == context_.options.replica_id;
  // The head may have changed at any time since the previous observation.
  Duration timeout = GetElectionTimeout(*head_);
  if (!is_first_observation) timeout = std::clamp(timeout - blind_time, kRenewalGrace, timeout);
  campaign_time_ = is_successor || (is_own_head && !head_->has_successor_id())
                       ? context_.now
                       : campaign_time_ + timeout;
}

void Election::StartCampaign() {
  proto::LedgerHead head = head_.value_or(proto::LedgerHead());
  head.set_format_version(kLedgerFormatVersion);
  head.set_term(head.term() + 1);
  head.set_sequence(head.sequence() + 1);
  head.set_renewal(head.renewal() + 1);
  head.set_leader_id(context_.options.replica_id);
  head.set_nonce(nonce_);
  head.clear_successor_id();
  head.set_loading_term_count(head.loading_term_count() + 1);
  StoreWrite write;
  write.compare_key = GetHeadKey(context_.options.cell);
  write.expected_value = head_value_;
  write.puts.push_back({write.compare_key, head.SerializeAsString()});
  call_id_ = context_.StartWrite(std::move(write));
  proposed_head_ = std::move(head);
}

}  // namespace capsule::allocator
