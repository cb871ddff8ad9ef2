// The choice of grantors, and the loss of a power domain.
#include "ledger/grantor_sets.h"

#include <gtest/gtest-spi.h>

#include <functional>
#include <random>
#include <ranges>
#include <set>
#include <span>

#include "allocator/fleet_fixture.h"
#include "allocator_limits/limits.h"
#include "base/release.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {
namespace {

constexpr uint32_t kSiteRackCount = 512;
constexpr uint32_t kSiteCellCount = 32;

// Four switches in each rack, and cells that are striped over the racks.
class SiteGrantorTest : public testing::Test {
 protected:
  SiteGrantorTest() {
    for (uint32_t index = 0; index < site_.size(); ++index) {
      proto::SwitchRecord& record = site_[index];
      record.mutable_spec()->set_id(index + 1);
      record.mutable_spec()->set_rack(index / 4);
      record.mutable_spec()->set_cell(index / 4 % kSiteCellCount);
      record.set_state(proto::SWITCH_STATE_UP);
      record.set_protocol_version(kProtocolVersion);
      records_.push_back(&record);
    }
    for (uint32_t cell = 0; cell < kSiteCellCount; ++cell) {
      AppendGrantorSet(ChooseGrantors(cell, records_), 1, histories_[cell]);
    }
  }

  // The most grantors that one cell loses with those racks.
  int64_t CountMaxFailedGrantors(const std::function<bool(uint32_t)>& is_rack_off) const {
    int64_t max_count = 0;
    for (const auto& [cell, history] : histories_) {
      const auto is_off = [&](SwitchId id) { return is_rack_off((id - 1) / 4); };
      max_count = std::max(max_count, std::ranges::count_if(history.sets(0).switch_ids(), is_off));
    }
    return max_count;
  }

  std::vector<proto::SwitchRecord> site_{size_t{4} * kSiteRackCount};
  SwitchRecords records_;
  GrantorHistories histories_;
};

TEST_F(SiteGrantorTest, AQuarterOfTheRacksHoldsNoQuorum) {
  const int64_t quorum = histories_.at(0).sets(0).quorum();
  ASSERT_EQ(quorum, 33);
  for (uint32_t first = 0; first < kSiteRackCount; ++first) {
    EXPECT_LE(CountMaxFailedGrantors([=](uint32_t rack) { return rack - first < 128; }), 17);
  }
  for (const uint32_t run_length : {1, 2, 4, 8, 16, 32}) {
    for (uint32_t phase = 0; phase < 4; ++phase) {
      const auto is_off = [=](uint32_t rack) { return rack / run_length % 4 == phase; };
      EXPECT_LT(CountMaxFailedGrantors(is_off), quorum) << run_length;
    }
  }
  std::mt19937 random(1);
  std::vector<char> is_off(kSiteRackCount);
  std::fill_n(is_off.begin(), kSiteRackCount / 4, 1);
  for (int trial = 0; trial < 1000; ++trial) {
    std::ranges::shuffle(is_off, random);
    ASSERT_LT(CountMaxFailedGrantors([&](uint32_t rack) { return is_off[rack] != 0; }), quorum);
  }
}

TEST_F(SiteGrantorTest, AMembershipDoesNotGrowWithTheFleet) {
  site_[0].set_is_excluded(true);
  const auto memberships = EncodeMemberships(histories_, records_);
  ASSERT_EQ(memberships.size(), site_.size());
  for (const auto& [switch_id, bytes] : memberships) {
    proto::Membership membership;
    ASSERT_TRUE(membership.ParseFromString(bytes));
    EXPECT_EQ(membership.grantors_size(), kMinRangeCount);
    EXPECT_LE(membership.subjects_size(), 8 * 64);
    EXPECT_EQ(std::ranges::count(membership.subjects(), 1U, &proto::Peer::switch_id), 0);
  }
}

TEST_F(SiteGrantorTest, ASmallerSetIsAppendedAndALargerOneReplacesItsPredecessor) {
  proto::GrantorHistory& history = histories_[0];
  EXPECT_FALSE(AppendGrantorSet(ChooseGrantors(0, records_), 2, history));
  for (proto::SwitchRecord& record : std::span(site_).first(site_.size() / kMinRangeCount)) {
    record.set_state(proto::SWITCH_STATE_DOWN);
  }
  proto::SwitchRecord& grantor = site_[history.sets(0).switch_ids(0) - 1];
  ASSERT_TRUE(AppendGrantorSet(ChooseGrantors(0, records_), 2, history));
  EXPECT_EQ(history.sets(1).switch_ids_size(), 63);
  EXPECT_EQ(history.sets(1).quorum(), 33);
  grantor.set_state(proto::SWITCH_STATE_UP);
  ASSERT_TRUE(AppendGrantorSet(ChooseGrantors(0, records_), 3, history));
  EXPECT_EQ(history.sets(1).switch_ids_size(), 64);
  EXPECT_EQ(ListUsableSets(history, 0).size(), 2);
  EXPECT_EQ(ListUsableSets(history, 2).size(), 1);
}

TEST_F(SiteGrantorTest, AnotherSwitchOfItsRangeReplacesAGrantorWhileThatIsDown) {
  proto::GrantorHistory& history = histories_[0];
  const auto list_replaced_ids = [this] {
    proto::Membership membership;
    EXPECT_TRUE(membership.ParseFromString(EncodeMemberships(histories_, records_).at(513)));
    return membership.replaced_grantor_ids();
  };
  proto::SwitchRecord& grantor = site_[history.sets(0).switch_ids(0) - 1];
  grantor.set_state(proto::SWITCH_STATE_DOWN);
  ASSERT_TRUE(AppendGrantorSet(ChooseGrantors(0, records_), 2, history));
  ASSERT_EQ(history.sets(1).switch_ids_size(), 64);
  const SwitchId substitute_id = history.sets(1).switch_ids(0);
  EXPECT_NE(substitute_id, grantor.spec().id());
  EXPECT_LE(substitute_id, site_.size() / kMinRangeCount);
  EXPECT_THAT(list_replaced_ids(), testing::IsEmpty());

  grantor.set_state(proto::SWITCH_STATE_UP);
  ASSERT_TRUE(AppendGrantorSet(ChooseGrantors(0, records_), 3, history));
  EXPECT_EQ(history.sets(2).switch_ids(0), grantor.spec().id());
  EXPECT_THAT(list_replaced_ids(), testing::ElementsAre(substitute_id));
}

TEST_F(SiteGrantorTest, EverySwitchOfAFleetBelow128IsAGrantor) {
  for (int count = 2; count < 128; ++count) {
    const proto::GrantorSet set = ChooseGrantors(0, {records_.begin(), records_.begin() + count});
    ASSERT_EQ(set.switch_ids_size(), count);
    ASSERT_EQ(set.quorum(), count / 2 + 1);
  }
}

TEST_F(SiteGrantorTest, EveryThirdSwitchAndARackHoldNoQuorumInAFleetOfAnySize) {
  for (int count = 24; count <= 400; ++count) {
    const SwitchRecords records(records_.begin(), records_.begin() + count);
    for (uint32_t cell = 0; cell <= static_cast<uint32_t>(count) / 64; ++cell) {
      const proto::GrantorSet set = ChooseGrantors(cell, records);
      const auto is_off = [](SwitchId id) { return id % 3 == 1 || id <= 3; };
      EXPECT_LT(std::ranges::count_if(set.switch_ids(), is_off), set.quorum())
          << count << " switches, cell " << cell;
    }
  }
}

TEST(GrantorFleetTest, TheLossOfAThirdOf96SwitchesIsReported) {
  RunningFleet fleet({.switches_per_cell = 96, .switches_per_rack = 3});
  const proto::Allocation allocation = fleet.CreateOn(1, 100);
  for (SwitchId id = 1; id <= 96; ++id) {
    if (id % 3 == 1 || id <= 3) fleet.KillSwitch(id);
  }
  EXPECT_TRUE(fleet.RunUntil(
      [&] { return fleet.watched_allocations[allocation.id()].epoch() == 2; }, milliseconds(1500)));
}

// An expected failure for the known issue B1015.
TEST(GrantorFleetTest, TheLossOfMostGrantorsOfACellIsReported) {
  RunningFleet fleet({.switches_per_cell = 128, .switches_per_rack = 4});
  proto::FleetRecord record;
  ASSERT_TRUE(record.ParseFromString(
      fleet.store.Apply(StoreRead{0, GetFleetRecordKey(), false}).entries.at(0).value));
  const proto::GrantorSet& set = *record.grantor_histories().at(0).sets().rbegin();
  const proto::Allocation allocation = fleet.CreateOn(set.switch_ids(0), 100);
  for (const SwitchId id : set.switch_ids() | std::views::take(set.quorum())) fleet.KillSwitch(id);
  const bool has_notice = fleet.RunUntil(
      [&] { return fleet.watched_allocations[allocation.id()].epoch() == 2; }, seconds(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_notice), "has_notice");
}

// The parameters are the switch count, and the number of adjacent racks in each run that fails. 0:
// all that fail are adjacent.
class PowerDomainTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};

TEST_P(PowerDomainTest, AQuarterOfTheRacksAndTheLeaderFailWithoutAnOperator) {
  const auto [switch_count, run_length] = GetParam();
  RunningFleet fleet(
      {.switches_per_cell = switch_count, .switches_per_rack = 4, .has_replica_heartbeats = true});
  std::vector<proto::Allocation> lost_allocations;
  std::vector<proto::Allocation> kept_allocations;
  for (SwitchId id = 1; id <= switch_count; ++id) {
    const uint32_t run = (id - 1) / 4 / (run_length == 0 ? switch_count / 16 : run_length);
    (run % 4 == 1 ? lost_allocations : kept_allocations).push_back(fleet.CreateOn(id, 100));
  }
  ASSERT_EQ(lost_allocations.size(), switch_count / 4);
  for (const proto::Allocation& allocation : lost_allocations) {
    fleet.KillSwitch(allocation.switch_id());
  }
  fleet.GetReplica(*fleet.FindLeader()).is_paused = true;

  const auto run_with_bystanders = [&](Duration duration) {
    for (const TimePoint end_time = fleet.now() + duration; fleet.now() < end_time;) {
      fleet.RunFor(milliseconds(50));
      for (const auto& allocation : kept_allocations) ASSERT_TRUE(fleet.Increment(allocation));
    }
  };
  run_with_bystanders(milliseconds(1500));
  for (const proto::Allocation& allocation : lost_allocations) {
    ASSERT_EQ(fleet.watched_allocations[allocation.id()].epoch(), 2);
  }
  run_with_bystanders(milliseconds(300));
  for (const proto::Allocation& allocation : lost_allocations) {
    ASSERT_EQ(fleet.Increment(fleet.watched_allocations[allocation.id()]), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, PowerDomainTest,
                         testing::Values(std::pair(48, 0), std::pair(48, 1), std::pair(256, 0),
                                         std::pair(256, 1)));

}  // namespace
}  // namespace capsule::allocator
