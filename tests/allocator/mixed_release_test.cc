// A leader whose fleet has front ends of release 0.2.0.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

TEST(MixedReleaseTest, ACopyFromAnOldFrontEndIsNotAskedForAWordCount) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2, .has_old_replica = true});
  const proto::Allocation blocker = fleet.Create(kStageWords, kStageCount, /*tenant_id=*/2);
  proto::CellRequest old_copy = MakeCreate(100);
  old_copy.mutable_tenant()->set_quota_words(1000);
  old_copy.mutable_create()->set_queue_timeout_ms(20'000);
  proto::CellRequest new_copy = old_copy;
  new_copy.set_home_cell(0);
  const auto new_call = fleet.Submit(new_copy);
  fleet.RunFor(milliseconds(200));
  const auto old_call = fleet.Submit(old_copy);
  fleet.RunFor(milliseconds(200));

  proto::CellRequest update = old_copy;
  update.set_is_operator(true);
  update.mutable_apply_tenant();
  update.set_tenant_revision(update.tenant_revision() + 1);
  ASSERT_OK(GetStatus(fleet.Run(update)));
  fleet.RunChange(MakeDelete(blocker));
  const proto::CellResponse count_request = fleet.Wait(new_call);
  ASSERT_TRUE(count_request.has_word_count_position());
  // The new front end may have given up.
  EXPECT_OK(GetStatus(fleet.Wait(old_call)));
  *new_copy.mutable_word_count_position() = count_request.word_count_position();

  const proto::Allocation created = fleet.RunChange(new_copy).allocation();
  EXPECT_EQ(fleet.Wait(old_call).change().allocation().id(), created.id());
}

TEST(MixedReleaseTest, AQuotaKeepsAnAllocationInItsCell) {
  RunningFleet fleet({.switches_per_cell = 1, .cell_count = 2, .has_old_replica = true});
  proto::CellRequest request = MakeCreate(100);
  request.mutable_tenant()->set_quota_words(150);
  const proto::Allocation allocation = fleet.RunChange(request).allocation();

  fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1));
  fleet.RunFor(seconds(3));

  EXPECT_EQ(fleet.Get(allocation).switch_id(), 1);
  EXPECT_THAT(fleet.GetCellStatus().switches(0).drain_blocked_reason(),
              testing::HasSubstr("upgrade"));
}

TEST(MixedReleaseTest, ALostAllocationExpiresOnlyWithoutAnOldFrontEnd) {
  for (const bool has_old_replica : {false, true}) {
    RunningFleet fleet({.has_old_replica = has_old_replica});
    proto::CellRequest request = MakeCreate(100);
    proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
    spec.set_ttl_s(3);
    spec.mutable_racks()->add_allowed_racks(fleet.GetSwitch(1).spec.rack());
    fleet.RunChange(request);

    fleet.KillSupervisedSwitch(1);
    fleet.RunFor(seconds(10));

    EXPECT_EQ(fleet.event_counts["allocation_expired"], has_old_replica ? 0 : 1);
  }
}

}  // namespace
}  // namespace capsule::allocator
