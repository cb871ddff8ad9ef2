#include "ledger/election.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

using Head = proto::LedgerHead;

Duration GetRankDelay(uint32_t rank) {
  return rank == 0 ? Duration::zero() : kRankOneDelay + (rank - 1) * kDelayPerLaterRank;
}

// Loading a large ledger on a busy machine can stall a new leader for longer than the timeout. The
// timeout then doubles with each election, up to four times its length, so that one of them ends.
Duration GetElectionTimeout(const Head& head) {
  return kElectionTimeout * (1 << (std::clamp(head.loading_term_count(), 1U, 3U) - 1));
}

// An upper bound, on any clock, of the time between the building of two heads of one leader.
std::optional<Duration> FindMaxInterval(const Head& first, const Head& second) {
  if (first.term() != second.term() || first.nonce() != second.nonce() ||
      first.loading_term_count() != 0 || first.renewal() > second.renewal() ||
      first.confirmation() != Head::CONFIRMATION_GIVEN ||
      second.confirmation() != Head::CONFIRMATION_GIVEN) {
    return std::nullopt;
  }
  const std::chrono::nanoseconds interval(second.billing_time_ns() - first.billing_time_ns());
  return interval * (kFenceDelay * 100 / kLeaseDuration) / 100;
}

}  // namespace

Election::Election(Context& context)
    : context_(context), nonce_(context.options.generate_random()) {}

void Election::Tick() {
  if (call_) return;
  if (IsCampaignDue()) {
    StartCampaign();
  } else if (context_.now >= poll_time_) {
    // At the ticks, which fall on multiples of kTickInterval.
    poll_time_ = context_.now + kElectionPollInterval -
                 context_.now.time_since_epoch() % kElectionPollInterval;
    const bool allows_stale = context_.now < claim_end_;
    call_ = {allows_stale ? StoreCall::Kind::kStalePoll : StoreCall::Kind::kLinearizablePoll,
             context_.StartRead(GetHeadKey(), false, allows_stale)};
  }
}

std::optional<Head> Election::HandleStoreResult(const StoreResult& result) {
  if (!call_ || result.call_id != call_->id) return std::nullopt;
  StoreCall call = *std::exchange(call_, std::nullopt);
  is_store_reachable_ = result.outcome != StoreResult::Outcome::kUnknown;
  if (!is_store_reachable_) {
    // If this was a campaign and it took effect, the next read finds this process's nonce.
    poll_time_ = context_.now;
    return std::nullopt;
  }
  if (call.kind == StoreCall::Kind::kCampaign && result.outcome == StoreResult::Outcome::kOk) {
    return std::move(call.proposed_head);
  }
  if (call.kind != StoreCall::Kind::kStalePoll) {
    if (state_ == State::kAwaitingStoreAfterCrash) {
      state_ = State::kLeaderCrashed;
      crash_deadline_ = context_.now + GetRankDelay(context_.options.election_rank);
    }
    const TimePoint previous_time = std::exchange(observation_time_, context_.now);
    ObserveHead(result.entries, context_.now - previous_time - kElectionPollInterval);
  } else if (IsNewerHead(result.entries)) {
    ObserveHead(result.entries, Duration::zero());
  }
  if (state_ == State::kLeaderCrashed && IsCampaignDue()) StartCampaign();
  return std::nullopt;
}

void Election::Restart(const Head& last_head, TimePoint commit_time, Duration backoff) {
  head_change_time_ = commit_time;
  observation_time_ = context_.now;
  if (last_head.confirmation() == Head::CONFIRMATION_GIVEN)
    confirmed_renewal_ = last_head.renewal();
  state_ = State::kFollowing;
  head_.reset();
  head_value_.reset();
  is_store_reachable_ = false;
  election_deadline_ = context_.now + kElectionTimeout;
  backoff_end_ = context_.now + backoff;
  claim_end_ = context_.now;
  poll_time_ = context_.now;
}

void Election::Postpone(uint32_t leader_id) {
  if (!IsLedBy(leader_id)) return;
  state_ = State::kFollowing;
  observation_time_ = context_.now;
  claim_end_ = context_.now + kClaimDuration;
  election_deadline_ =
      std::max(election_deadline_,
               context_.now + kElectionPostponement + GetRankDelay(context_.options.election_rank));
}

void Election::HandleCrash(uint32_t replica_id) {
  if (!IsLedBy(replica_id)) return;
  // The crashed leader usually has rank 0.
  state_ =
      context_.options.election_rank <= 1 ? State::kLeaderCrashed : State::kAwaitingStoreAfterCrash;
  crash_deadline_ = claim_end_ = context_.now;
  Tick();
}

void Election::ForgetConfirmation() {
  confirmed_renewal_.reset();
  head_change_time_ = context_.now - kCommitTimeout;
}

void Election::ObserveAnnouncement(const proto::HeadAnnouncement& announcement) {
  const std::vector<KeyValue> entries = {{GetHeadKey(), announcement.head()}};
  const bool is_campaigning = call_ && call_->kind == StoreCall::Kind::kCampaign;
  if (is_campaigning || (head_ && !IsNewerHead(entries))) return;
  // A poll in flight may return an older head, so its result is ignored.
  call_.reset();
  observation_time_ = context_.now;
  ObserveHead(entries, Duration::zero());
  if (IsCampaignDue()) StartCampaign();
}

Head::Confirmation Election::GetConfirmation() const {
  if (!head_ || !is_store_reachable_) return Head::CONFIRMATION_PENDING;
  if (head_->confirmation() != Head::CONFIRMATION_GIVEN) return head_->confirmation();
  const bool is_current = confirmed_renewal_ && head_->renewal() >= *confirmed_renewal_ &&
                          context_.now < head_change_time_ + kCommitTimeout;
  return is_current ? Head::CONFIRMATION_GIVEN : Head::CONFIRMATION_PENDING;
}

bool Election::IsCampaignDue() const {
  if (!is_store_reachable_ || context_.now < backoff_end_) return false;
  switch (state_) {
    case State::kFollowing:
    case State::kAwaitingStoreAfterCrash:
      return context_.now >= election_deadline_;
    case State::kLeaderCrashed:
      return context_.now >= std::min(election_deadline_, crash_deadline_);
    case State::kStarting:
    case State::kHeadUnreadable:
      break;
  }
  return false;
}

bool Election::IsLedBy(uint32_t replica_id) const {
  return head_ && head_->leader_id() == replica_id && !head_->has_successor_id();
}

bool Election::IsNewerHead(const std::vector<KeyValue>& entries) const {
  if (!head_ || entries.empty()) return false;
  const absl::StatusOr<Head> head = ParseHead(entries.front().value);
  return head.ok() && head->renewal() > head_->renewal();
}

void Election::ObserveHead(const std::vector<KeyValue>& entries, Duration poll_delay) {
  std::optional<std::string> value;
  if (!entries.empty()) value = entries.front().value;
  const bool is_first_observation = state_ == State::kStarting;
  const uint32_t rank = context_.options.election_rank;
  const TimePoint earliest_deadline = context_.now + GetRankDelay(rank);
  if (!is_first_observation && value == head_value_) {
    if (poll_delay > kRenewalGrace) {
      election_deadline_ = std::max(election_deadline_, earliest_deadline + kRenewalGrace);
    }
    return;
  }
  ReplaceHead(std::move(value));
  if (!head_) {
    election_deadline_ = earliest_deadline + (rank > 0 ? kBootstrapTimeout : Duration::zero());
    return;
  }
  // No other replica is using a head that this process, or its predecessor, wrote.
  const bool is_own_head =
      IsLedBy(context_.options.replica_id) && (is_first_observation || head_->nonce() == nonce_);
  const bool is_successor =
      head_->has_successor_id() && head_->successor_id() == context_.options.replica_id;
  // The head may have changed at any time since the previous observation.
  Duration timeout = GetElectionTimeout(*head_);
  if (!is_first_observation) timeout = std::clamp(timeout - poll_delay, kRenewalGrace, timeout);
  election_deadline_ = is_successor || is_own_head ? context_.now : earliest_deadline + timeout;
}

void Election::ReplaceHead(std::optional<std::string> value) {
  const State previous_state = std::exchange(state_, State::kFollowing);
  const std::optional<Head> previous_head = std::exchange(head_, std::nullopt);
  head_value_ = std::move(value);
  const TimePoint previous_time = std::exchange(context_.head_observation_time, context_.now);
  if (!head_value_) return;
  absl::StatusOr<Head> head = ParseHead(*head_value_);
  if (!head.ok()) {
    state_ = State::kHeadUnreadable;
    if (previous_state != state_) {
      context_.RecordEvent("ledger_unreadable", "{}", GetMessage(head.status()));
    }
    return;
  }
  head_ = *std::move(head);
  const bool is_recent =
      context_.now < std::exchange(head_change_time_, context_.now) + kCommitTimeout;
  if (!is_recent) confirmed_renewal_.reset();
  if (!previous_head) return;
  // The last head of a failed leader is seen only after the store's own election.
  if (const std::optional<Duration> interval = FindMaxInterval(*previous_head, *head_)) {
    context_.head_observation_time = std::min(context_.now, previous_time + *interval);
  }
  // A crashed leader's last writes may arrive after the report of its crash.
  if (head_->term() == previous_head->term()) state_ = previous_state;
  if (is_recent && head_->renewal() > previous_head->renewal() &&
      head_->confirmation() == Head::CONFIRMATION_GIVEN) {
    confirmed_renewal_ = head_->renewal();
  }
}

void Election::StartCampaign() {
  Head head = head_.value_or(Head());
  if (head.unchecked_term() != head.term()) head.set_unchecked_sequence(head.sequence());
  if (const Head::Confirmation confirmation = GetConfirmation();
      confirmation != head.confirmation()) {
    head.set_confirmation(confirmation);
    head.set_cold_start_renewal(head.renewal());
    head.set_cold_start_sequence(head.unchecked_sequence());
  }
  if (head.confirmation() == Head::CONFIRMATION_GIVEN) {
    // The previous leader built this head before this replica observed it.
    head.set_billing_time_ns(head.billing_time_ns() +
                             (context_.now - head_change_time_) / std::chrono::nanoseconds(1));
  }
  head.set_format_version(kLedgerFormatVersion);
  head.set_term(head.term() + 1);
  head.set_unchecked_term(head.term());
  head.set_sequence(head.sequence() + 1);
  head.set_renewal(head.renewal() + 1);
  head.set_leader_id(context_.options.replica_id);
  head.set_nonce(nonce_);
  head.clear_successor_id();
  head.set_loading_term_count(head.loading_term_count() + 1);
  StoreWrite write;
  AddHeadWrite(head_value_, head, write);
  call_ = {StoreCall::Kind::kCampaign, context_.StartWrite(std::move(write)), std::move(head)};
}

}  // namespace capsule::allocator
