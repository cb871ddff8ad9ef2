// The records of a move group must fit one transaction.
#include <gtest/gtest-spi.h>

#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

// Has the most members, with the longest specs and the most replaced tokens.
class LargeRecordFleet : public RunningFleet {
 public:
  explicit LargeRecordFleet(int allowed_rack_count) : RunningFleet({.switches_per_cell = 2}) {
    while (members_.size() < kMaxMoveGroupSize) {
      proto::LedgerRequest request = MakeCreate(1);
      proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
      spec.set_name(std::string(kMaxNameBytes, 'n'));
      spec.set_metadata(std::string(kMaxMetadataBytes, 'm'));
      while (spec.tables_size() < int{kStageCount}) *spec.add_tables() = spec.tables(0);
      for (int index = 0; index < spec.tables_size(); ++index)
        spec.mutable_tables(index)->set_name(fmt::format("{:0{}}", index, kMaxNameBytes));
      for (uint32_t index = 0; index < kMaxEndpoints; ++index)
        spec.add_endpoints(fmt::format("10.100.100.{}:50000", 100 + index));
      spec.mutable_racks()->set_affinity_group(std::string(kMaxNameBytes, 'g'));
      for (const uint32_t rack : {0, 1}) spec.mutable_racks()->add_allowed_racks(rack);
      spec.mutable_racks()->mutable_allowed_racks()->Resize(allowed_rack_count, UINT32_MAX);
      members_.push_back(RunChange(request).allocation());
    }
    RunFor(milliseconds(100));
    for (const proto::Allocation& member : members_) StoreReplacedTokens(member.id());
    for (uint32_t id = 1; id <= kReplicaCount; ++id) RestartReplica(id);
  }

  // Returns whether the group's switch becomes empty.
  bool RunDrain() {
    const SwitchId source_id = members_.front().switch_id();
    Run(MakeSwitchChange(proto::ChangeSwitchRequest::ACTION_DRAIN, source_id));
    RunFor(seconds(2));
    return GetCellStatus().switches(static_cast<int>(source_id) - 1).allocation_count() == 0;
  }

 private:
  // The rotations themselves would take many seconds.
  void StoreReplacedTokens(AllocationId id) {
    std::string& value = store.values.at(GetAllocationKey(id));
    proto::AllocationRecord record;
    ASSERT_TRUE(record.ParseFromString(value));
    for (size_t index = 0; index < kMaxReplacedTokens; ++index) {
      record.set_previous_token(fmt::format("{:0{}}", index, kTokenBytes));
      record.set_previous_token_expiry_unix_ms(GetUnixTimeMs() + 3'600'000);
      proto::ReplacedToken& replaced = *record.add_earlier_tokens();
      replaced.set_token(record.previous_token());
      replaced.set_expiry_unix_ms(record.previous_token_expiry_unix_ms());
    }
    value = record.SerializeAsString();
  }

  std::vector<proto::Allocation> members_;
};

TEST(MoveGroupTest, ADrainMovesAGroupWithLargeRecords) {
  LargeRecordFleet fleet(/*allowed_rack_count=*/400);
  EXPECT_TRUE(fleet.RunDrain());
}

// An expected failure of the known issue K18.
TEST(MoveGroupTest, ADrainMovesAGroupWhoseRecordsAreAtEveryLimit) {
  LargeRecordFleet fleet(kMaxAllowedRacks);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fleet.RunDrain()), "RunDrain");
}

}  // namespace
}  // namespace capsule::allocator
