// A follower whose leader has stopped renewing, with and without that leader's heartbeats.
#include <gtest/gtest.h>

#include "allocator/cell.h"
#include "allocator/ledger_format.h"

namespace capsule::allocator {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kLeaderId = 1;

// The time until the follower campaigns, when `sender_id` claims the cell for `claim_duration`.
Duration MeasureTimeToCampaign(uint32_t sender_id, Duration claim_duration) {
  CellOptions options;
  options.replica_id = 2;
  options.generate_random = [] { return 7; };
  options.get_unix_time_ms = [] { return 0; };
  const TimePoint start_time(std::chrono::hours(1));
  Cell cell(options, start_time);
  proto::LedgerHead head;
  head.set_format_version(kLedgerFormatVersion);
  head.set_leader_id(kLeaderId);
  for (TimePoint now = start_time; now < start_time + std::chrono::minutes(1);
       now += kTickInterval) {
    if (now < start_time + claim_duration) cell.PostponeElection(now, sender_id);
    cell.Tick(now);
    const Effects effects = cell.TakeEffects(now);
    if (!effects.store_writes.empty()) return now - start_time;
    for (const StoreRead& read : effects.store_reads) {
      cell.HandleStoreResult(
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

}  // namespace
}  // namespace capsule::allocator
