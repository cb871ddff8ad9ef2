// A follower whose leader has stopped renewing, with and without that leader's heartbeats.
#include <gtest/gtest.h>

#include "authority/authority.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kLeaderId = 1;
constexpr uint32_t kFollowerId = 2;

LedgerOptions MakeFollowerOptions(uint32_t election_rank = 0) {
  LedgerOptions options;
  options.election_rank = election_rank;
  options.replica_id = kFollowerId;
  options.generate_random = [] { return 7; };
  options.get_unix_time_ms = [] { return 0; };
  return options;
}

// The time until the follower campaigns, when `sender_id` claims the cell for `claim_duration`.
Duration MeasureTimeToCampaign(uint32_t sender_id, Duration claim_duration) {
  const TimePoint start_time(std::chrono::hours(1));
  Authority authority(MakeFollowerOptions(), start_time);
  proto::LedgerHead head;
  head.set_format_version(kLedgerFormatVersion);
  head.set_leader_id(kLeaderId);
  for (TimePoint now = start_time; now < start_time + std::chrono::minutes(1);
       now += kTickInterval) {
    if (now < start_time + claim_duration) authority.PostponeElection(now, sender_id);
    authority.Tick(now);
    const Effects effects = authority.TakeEffects(now);
    if (!effects.store_writes.empty()) return now - start_time;
    for (const StoreRead& read : effects.store_reads) {
      authority.HandleStoreResult(
          now, {read.call_id, StoreResult::Outcome::kOk, {{read.key, head.SerializeAsString()}}});
    }
  }
  return Duration::max();
}

TEST(PostponementTest, OnlyTheLeadersClaimsDelayTheElectionAndOnlyWhileTheyLast) {
  constexpr Duration kClaimDuration = milliseconds(1500);
  const Duration timeout = MeasureTimeToCampaign(kLeaderId, {});
  EXPECT_EQ(MeasureTimeToCampaign(3, kClaimDuration), timeout);
  const Duration postponed = MeasureTimeToCampaign(kLeaderId, kClaimDuration);
  EXPECT_GT(postponed, kClaimDuration);
  EXPECT_LT(postponed, kClaimDuration + timeout);
}

TEST(PostponementTest, AfterACrashTheLastRankWaitsUntilTheStoreHasAnsweredTheOthers) {
  TimePoint now(std::chrono::hours(1));
  Authority authority(MakeFollowerOptions(2), now);
  proto::LedgerHead head;
  head.set_format_version(kLedgerFormatVersion);
  head.set_leader_id(kLeaderId);
  const auto answer_poll = [&](Duration delay) {
    const StoreRead read = authority.TakeEffects(now).store_reads.at(0);
    authority.HandleStoreResult(
        now += delay,
        {read.call_id, StoreResult::Outcome::kOk, {{read.key, head.SerializeAsString()}}});
  };
  authority.Tick(now);
  answer_poll({});
  authority.HandleReplicaCrash(now += milliseconds(60), kLeaderId);
  answer_poll(milliseconds(200));
  EXPECT_TRUE(authority.TakeEffects(now).store_writes.empty());
  authority.Tick(now += milliseconds(130));
  EXPECT_EQ(authority.TakeEffects(now).store_writes.size(), 1);
}

// A follower of a leader that renews at every tick. Stale reads return `stale_entries_`.
class StalePollTest : public testing::Test {
 protected:
  StalePollTest() {
    head_.set_format_version(kLedgerFormatVersion);
    head_.set_leader_id(kLeaderId);
    head_.set_term(5);
    head_.set_renewal(1000);
    RunFor(milliseconds(100), /*is_claimed=*/false);
  }

  void RunFor(Duration duration, bool is_claimed) {
    stale_read_count_ = linearizable_read_count_ = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kTickInterval) {
      head_.set_renewal(head_.renewal() + 1);
      if (is_claimed) authority_.PostponeElection(now_, kLeaderId);
      authority_.Tick(now_);
      const Effects effects = authority_.TakeEffects(now_);
      write_count_ += effects.store_writes.size();
      for (const StoreRead& read : effects.store_reads) {
        ++(read.allows_stale ? stale_read_count_ : linearizable_read_count_);
        authority_.HandleStoreResult(now_,
                                     {read.call_id, StoreResult::Outcome::kOk,
                                      read.allows_stale ? stale_entries_ : MakeEntries(head_)});
      }
    }
  }

  static std::vector<KeyValue> MakeEntries(const proto::LedgerHead& head) {
    return {{GetHeadKey(), head.SerializeAsString()}};
  }

  TimePoint now_{std::chrono::hours(1)};
  Authority authority_{MakeFollowerOptions(), now_};
  proto::LedgerHead head_;
  std::vector<KeyValue> stale_entries_;
  size_t stale_read_count_ = 0;
  size_t linearizable_read_count_ = 0;
  size_t write_count_ = 0;
};

TEST_F(StalePollTest, ReadsStaleOnlyWhileTheLeaderClaimsTheCell) {
  EXPECT_EQ(stale_read_count_, 0);
  RunFor(milliseconds(1000), /*is_claimed=*/true);
  EXPECT_GT(stale_read_count_, 0);
  EXPECT_EQ(linearizable_read_count_, 0);
  // The claims are lost, and the leader goes on renewing.
  RunFor(milliseconds(200), /*is_claimed=*/false);
  RunFor(milliseconds(1000), /*is_claimed=*/false);
  EXPECT_EQ(stale_read_count_, 0);
  EXPECT_EQ(write_count_, 0);
}

TEST_F(StalePollTest, IgnoresAnOlderHeadAndActsOnANewerOne) {
  proto::LedgerHead handover = head_;
  handover.set_successor_id(kFollowerId);
  handover.set_term(4);
  handover.set_renewal(900);
  for (const std::vector<KeyValue>& entries : {MakeEntries(handover), {}}) {
    stale_entries_ = entries;
    RunFor(milliseconds(1000), /*is_claimed=*/true);
    EXPECT_EQ(authority_.GetLeaderId(), kLeaderId);
    EXPECT_EQ(authority_.GetTerm(), 5);
    EXPECT_EQ(write_count_, 0);
  }
  handover.set_term(5);
  handover.set_renewal(head_.renewal());
  stale_entries_ = MakeEntries(handover);
  RunFor(milliseconds(100), /*is_claimed=*/true);
  EXPECT_EQ(write_count_, 1);
}

TEST_F(StalePollTest, CampaignsAtOnceAfterItsLeadersCrashAndAgainAfterAConflict) {
  RunFor(milliseconds(200), /*is_claimed=*/true);
  authority_.HandleReplicaCrash(now_, 3);
  EXPECT_TRUE(authority_.TakeEffects(now_).store_writes.empty());
  authority_.HandleReplicaCrash(now_, kLeaderId);
  const StoreWrite first = authority_.TakeEffects(now_).store_writes.at(0);
  authority_.HandleStoreResult(
      now_, {first.call_id, StoreResult::Outcome::kConflict, MakeEntries(head_)});
  const StoreWrite second = authority_.TakeEffects(now_).store_writes.at(0);
  EXPECT_EQ(second.expected_value, head_.SerializeAsString());
  authority_.HandleStoreResult(now_, {second.call_id, StoreResult::Outcome::kOk, {}});
  EXPECT_EQ(authority_.TakeEffects(now_).head_announcements.at(0).head(), second.puts.at(0).value);
}

TEST_F(StalePollTest, ActsOnAnAnnouncedHandoverOnlyIfItIsNewer) {
  proto::LedgerHead handover = head_;
  handover.set_successor_id(kFollowerId);
  for (const bool is_newer : {false, true}) {
    handover.set_renewal(is_newer ? head_.renewal() + 1 : 900);
    proto::HeadAnnouncement announcement;
    announcement.set_head(handover.SerializeAsString());
    authority_.HandleHeadAnnouncement(now_, announcement);
    EXPECT_EQ(authority_.TakeEffects(now_).store_writes.size(), is_newer ? 1 : 0);
  }
}

}  // namespace
}  // namespace capsule::allocator
