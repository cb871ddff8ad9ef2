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
