#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

TEST(ManagedAllocationTest, MarkingIsAnsweredAndShownOnlyOnceTheSwitchHasIt) {
  RunningFleet fleet({.switches_per_cell = 3});
  const proto::Allocation allocation = fleet.Create(100);
  fleet.node_message_filter = [](const auto& message) { return !message.has_configure(); };
  proto::LedgerRequest request = MakeUpdate(allocation);
  request.mutable_update()->set_marks_managed(true);

  const auto call = fleet.Submit(request);
  fleet.RunFor(milliseconds(100));
  EXPECT_FALSE(fleet.Get(allocation).spec().is_managed());
  EXPECT_FALSE(call->response.has_value());

  fleet.node_message_filter = nullptr;
  EXPECT_TRUE(fleet.Wait(call).change().allocation().spec().is_managed());
  EXPECT_TRUE(fleet.Get(allocation).spec().is_managed());
}

class PendingClearTest : public testing::Test {
 protected:
  void SetUp() override {
    proto::LedgerRequest marking = MakeUpdate(allocation_);
    marking.mutable_update()->set_marks_managed(true);
    fleet_.RunChange(marking);
    fleet_.node_message_filter = [](const auto& message) { return !message.has_configure(); };
    proto::LedgerRequest clear = MakeUpdate(allocation_);
    clear.mutable_update()->set_cleared_epoch(1);
    call_ = fleet_.Submit(clear);
    fleet_.RunFor(milliseconds(100));
  }

  void ExpectNoNotice() {
    ASSERT_TRUE(fleet_.Increment(allocation_));
    for (const proto::Allocation& shown : {fleet_.Get(allocation_), watched_}) {
      EXPECT_EQ(shown.epoch(), 1);
      EXPECT_EQ(shown.state(), proto::ALLOCATION_STATE_SERVING);
      EXPECT_EQ(shown.loss_reason(), "");
    }
  }

  RunningFleet fleet_{{.switches_per_cell = 3}};
  const proto::Allocation allocation_ = fleet_.Create(100);
  const proto::Allocation& watched_ = fleet_.watched_allocations[allocation_.id()];
  std::shared_ptr<Call> call_;
};

TEST_F(PendingClearTest, TheNoticeFollowsTheEndOfTheEpochAlsoAcrossAFailover) {
  ExpectNoNotice();
  fleet_.KillReplica(*fleet_.FindLeader());
  fleet_.RunFor(seconds(1));
  ExpectNoNotice();

  fleet_.node_message_filter = nullptr;
  ASSERT_TRUE(fleet_.RunUntil([this] { return watched_.epoch() == 2; }));
  EXPECT_EQ(fleet_.Increment(allocation_), std::nullopt);
  EXPECT_EQ(watched_.loss_reason(), "the allocation was cleared");
  EXPECT_EQ(fleet_.Increment(fleet_.Wait(call_).change().allocation()), 1);
}

TEST_F(PendingClearTest, AMemoryCommandWaitsForTheNewEpoch) {
  proto::LedgerRequest lookup = MakeGet(allocation_);
  lookup.set_authorizes_memory_command(true);
  const auto call = fleet_.Submit(lookup);
  fleet_.RunFor(milliseconds(100));
  fleet_.node_message_filter = nullptr;
  EXPECT_EQ(fleet_.Wait(call).allocation().epoch(), 2);
}

TEST_F(PendingClearTest, AnotherClearOrLoadWaitsForTheNewEpoch) {
  proto::LedgerRequest lookup = MakeGet(allocation_);
  lookup.set_authorizes_memory_command(true);
  lookup.mutable_memory_change()->set_request_id("second clear");
  lookup.mutable_memory_change()->set_epoch(1);
  const auto call = fleet_.Submit(lookup);
  fleet_.RunFor(milliseconds(100));
  fleet_.node_message_filter = nullptr;
  const proto::LedgerResponse response = fleet_.Wait(call);
  EXPECT_EQ(GetStatus(response), absl::OkStatus());
  EXPECT_EQ(response.allocation().epoch(), 2);
}

TEST_F(PendingClearTest, ACrashOfTheSwitchEndsTheClearInALaterEpoch) {
  fleet_.KillSupervisedSwitch(allocation_.switch_id());
  EXPECT_EQ(fleet_.Wait(call_).change().allocation().epoch(), 3);
  fleet_.node_message_filter = nullptr;
  EXPECT_EQ(fleet_.Increment(fleet_.WaitUntilServing(allocation_, 3)), 1);
}

TEST(ManagedAllocationTest, OriginGenerationOnlyRisesFromItsExpectedValue) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  const auto change_origin = [&](uint64_t expected_generation, uint64_t generation) {
    proto::LedgerRequest request = MakeUpdate(allocation);
    proto::OriginChange& origin = *request.mutable_update()->mutable_origin();
    origin.set_expected_generation(expected_generation);
    origin.set_generation(generation);
    return GetStatus(fleet.Run(request)).code();
  };

  EXPECT_EQ(change_origin(0, 7), StatusCode::kOk);
  EXPECT_EQ(change_origin(0, 8), StatusCode::kAborted);
  EXPECT_EQ(change_origin(7, 7), StatusCode::kInvalidArgument);
  EXPECT_EQ(fleet.Get(allocation).spec().origin_generation(), 7);
}

}  // namespace
}  // namespace capsule::allocator
