#include "services/cache_ownership_state.h"

#include <gtest/gtest.h>

namespace capsule::services {
namespace {

class OwnershipStateTest : public testing::Test {
 protected:
  using Phase = OwnershipState::Phase;

  static constexpr TimePoint kStartTime{std::chrono::hours(1)};
  static constexpr TimePoint kLeaseEndTime = kStartTime + kOriginLeaseDuration;

  OwnershipState state_{1, kStartTime};
};

TEST_F(OwnershipStateTest, OriginWithALeaseRestoresANewEpoch) {
  state_.ObserveEmptyTable(2, kStartTime);
  EXPECT_TRUE(state_.IsInPhase(Phase::kClaiming, 2));
  state_.ConfirmClaim(2);
  EXPECT_TRUE(state_.IsInPhase(Phase::kRestoring, 2));
  state_.FinishRestoration();
  for (const uint32_t delayed_epoch : {1, 2}) state_.ObserveEmptyTable(delayed_epoch, kStartTime);
  EXPECT_TRUE(state_.IsInPhase(Phase::kOwner, 2));
}

TEST_F(OwnershipStateTest, ClaimNeedsALeaseThatOutlastsTheObservationOfItsEpoch) {
  state_.ObserveEmptyTable(2, kStartTime);
  state_.ObserveEmptyTable(3, kLeaseEndTime);
  state_.RenewLease(kStartTime);
  for (const uint32_t epoch : {2, 3}) state_.ConfirmClaim(epoch);
  EXPECT_TRUE(state_.IsInPhase(Phase::kUnclaimed, 3));
  EXPECT_FALSE(state_.HoldsLease(kLeaseEndTime));

  state_.RenewLease(kLeaseEndTime);
  EXPECT_TRUE(state_.IsInPhase(Phase::kClaiming, 3));
}

TEST_F(OwnershipStateTest, ReplacementIsFinal) {
  state_.MarkReplaced();
  state_.RenewLease(kStartTime);
  state_.ObserveEmptyTable(2, kStartTime);
  state_.ConfirmClaim(2);
  EXPECT_EQ(state_.phase(), Phase::kReplaced);
  EXPECT_FALSE(state_.HoldsLease(kStartTime));
}

}  // namespace
}  // namespace capsule::services
