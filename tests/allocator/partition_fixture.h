// A cell with an allocation on switch 1, and partitions around that switch.
#pragma once

#include <set>
#include <vector>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {

using NodeSet = std::set<const TestFleet::Node*>;

class PartitionTest : public testing::Test {
 protected:
  static constexpr uint32_t kSwitchCount = 12;

  explicit PartitionTest(uint32_t switch_count = kSwitchCount)
      : fleet_({.switches_per_cell = switch_count}) {}

  void SetUp() override { fleet_.RunFor(seconds(2)); }

  // The switches from 1 to `switch_count`.
  NodeSet ListSide(SwitchId switch_count) {
    NodeSet nodes;
    for (SwitchId id = 1; id <= switch_count; ++id) nodes.insert(&fleet_.GetSwitch(id));
    return nodes;
  }

  template <typename Predicate>
  void CutLinks(const Predicate& is_cut) {
    fleet_.draw_link_delays = [is_cut](const auto& sender, const auto& recipient) {
      return std::vector<Duration>(is_cut(&sender, &recipient) ? 0 : 1);
    };
  }

  void CutOff(const NodeSet& side) {
    CutLinks([side](auto* from, auto* to) { return side.contains(from) != side.contains(to); });
  }

  testing::AssertionResult ServesThroughout(Duration duration) {
    const TimePoint start_time = fleet_.now();
    const bool has_refused =
        fleet_.RunUntil([&] { return !fleet_.Increment(allocation_); }, duration);
    return testing::AssertionResult(!has_refused)
           << "after " << (fleet_.now() - start_time) / milliseconds(1) << " ms";
  }

  void ExpectLossWithoutLateAnswer() {
    fleet_.RunFor(kLeaseDuration);
    EXPECT_FALSE(
        fleet_.RunUntil([&] { return fleet_.Increment(allocation_).has_value(); }, seconds(8)));
    EXPECT_EQ(fleet_.watched_allocations[allocation_.id()].epoch(), 2);
  }

  RunningFleet fleet_;
  const proto::Allocation allocation_ = fleet_.CreateOn(1, 100);
  const TestFleet::Node* const host_ = &fleet_.GetSwitch(1);
};

}  // namespace capsule::allocator
