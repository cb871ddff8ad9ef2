// A member of a rack group that always has a change waiting stalls no relocation of another.
#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

// Keeps the allocation busy for over a second.
std::vector<std::shared_ptr<Call>> SubmitRotations(TestFleet& fleet,
                                                   const proto::Allocation& allocation) {
  std::vector<std::shared_ptr<Call>> calls;
  while (calls.size() < 500) {
    proto::LedgerRequest request = MakeUpdate(allocation);
    request.mutable_update()->set_rotate_token(true);
    calls.push_back(fleet.Submit(request));
  }
  return calls;
}

TEST(BusyMemberTest, AnAlwaysBusyPeerVacatesItsRackForAnAlwaysBusyMember) {
  RunningFleet fleet({.switches_per_cell = 3});
  std::vector<proto::Allocation> members;
  for (const SwitchId switch_id : {1, 2}) {
    proto::LedgerRequest request = MakeCreate(100);
    proto::RackConstraints& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
    racks.set_anti_affinity_group("group");
    for (uint32_t rack = 0; rack <= switch_id; ++rack) racks.add_allowed_racks(rack);
    const proto::Allocation created = fleet.RunChange(request).allocation();
    members.push_back(fleet.RunChange(MakeMove(created, switch_id)).allocation());
  }
  const auto member_calls = SubmitRotations(fleet, members[0]);
  fleet.Step();
  const auto peer_calls = SubmitRotations(fleet, members[1]);

  fleet.Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1));

  fleet.RunFor(milliseconds(300));
  EXPECT_EQ(fleet.Get(members[0]).switch_id(), 2);
  EXPECT_FALSE(peer_calls.back()->response.has_value());
  for (const auto& call : peer_calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
  for (const auto& call : member_calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
}

// Member N of an anti-affinity group is in rack N and may also use the next rack. All but the first
// are always busy, and the switch of the first drains.
class BusyChainFleet : public RunningFleet {
 public:
  explicit BusyChainFleet(uint32_t switch_count)
      : RunningFleet({.switches_per_cell = switch_count}) {
    for (uint32_t rack = 0; rack < 3; ++rack) {
      proto::LedgerRequest request = MakeCreate(100);
      proto::RackConstraints& racks = *request.mutable_create()->mutable_spec()->mutable_racks();
      racks.set_anti_affinity_group("group");
      for (const uint32_t allowed_rack : {rack, rack + 1}) racks.add_allowed_racks(allowed_rack);
      const proto::Allocation created = RunChange(request).allocation();
      members.push_back(RunChange(MakeMove(created, rack + 1)).allocation());
    }
    for (const size_t index : {1, 2})
      last_calls.push_back(SubmitRotations(*this, members[index]).back());
    Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, 1));
    RunFor(milliseconds(600));
    for (const auto& call : last_calls) EXPECT_FALSE(call->response.has_value());
  }

  std::vector<proto::Allocation> members;
  std::vector<std::shared_ptr<Call>> last_calls;
};

TEST(BusyMemberTest, AChainOfAlwaysBusyPeersVacatesARack) {
  BusyChainFleet fleet(/*switch_count=*/4);

  EXPECT_EQ(fleet.Get(fleet.members[0]).switch_id(), 2);
  for (const auto& call : fleet.last_calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
}

TEST(BusyMemberTest, ADrainIsReportedAsBlockedIfNoAlwaysBusyPeerCanMove) {
  BusyChainFleet fleet(/*switch_count=*/3);

  EXPECT_THAT(fleet.GetCellStatus().switches(0).drain_blocked_reason(),
              testing::HasSubstr("fits nowhere"));
}

TEST(BusyMemberTest, AnAlwaysBusyMemberMovesToARackWithRoomForALostOne) {
  RunningFleet fleet({.switches_per_cell = 4, .switches_per_rack = 2});
  std::vector<proto::Allocation> members;
  for (const SwitchId switch_id : {1, 2}) {
    proto::LedgerRequest request = MakeCreate(100);
    request.mutable_create()->mutable_spec()->mutable_racks()->set_affinity_group("group");
    const proto::Allocation created = fleet.RunChange(request).allocation();
    members.push_back(fleet.RunChange(MakeMove(created, switch_id)).allocation());
  }
  fleet.RunChange(MakeResize(members[0], {kStageCount * kStageWords * 3 / 5}));
  fleet.CreateInRack(0, kStageWords * 3 / 5, kStageCount);
  const auto calls = SubmitRotations(fleet, members[1]);

  fleet.KillSupervisedSwitch(1);

  EXPECT_EQ(fleet.WaitUntilServing(members[0], 2).rack(), 1);
  EXPECT_FALSE(calls.back()->response.has_value());
  for (const auto& call : calls) EXPECT_OK(GetStatus(fleet.Wait(call)));
}

}  // namespace
}  // namespace capsule::allocator
