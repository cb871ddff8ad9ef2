// Drains, restarts and adds every switch of three nearly full cells in turn, under traffic.
#include <random>

#include "capsule/channel.h"
#include "control_fixture.h"

namespace capsule {
namespace {

constexpr uint32_t kCellCount = 3;
constexpr uint32_t kSwitchCount = 12;
constexpr uint64_t kSwitchWords = uint64_t{kStageCount} * kStageWords;
constexpr auto kDrainTimeout = std::chrono::seconds(60);

// A word in the last row of an allocation, which every capsule increments.
struct Counter {
  Allocation allocation;
  Word row_index = 0;
  Word last_sum = 0;
  // Capsules since the last reply that may have been executed.
  Word unanswered_count = 0;
};

// Returns false if the capsule got no reply.
bool IncrementCounter(Channel& channel, Counter& counter) {
  static const Program kProgram = *Program::Assemble(R"(
      .array data
      .argument index
      .result total
      add_fetch total, data[index], 1)");
  const Completion completion =
      channel.Call(counter.allocation, kProgram, {.arguments = {&counter.row_index, 1}});
  if (completion.outcome == Outcome::kTimeout || completion.outcome == Outcome::kUnavailable) {
    ++counter.unanswered_count;
    return false;
  }
  EXPECT_OK(ToStatus(completion));
  if (!completion.IsOk()) return false;
  EXPECT_EQ(completion.epoch, 1);
  EXPECT_GT(completion.results[0], counter.last_sum);
  EXPECT_LE(completion.results[0], counter.last_sum + counter.unanswered_count + 1);
  counter.last_sum = completion.results[0];
  counter.unanswered_count = 0;
  return true;
}

// The parameter is the utilization in percent.
class RollingUpgradeTest : public ControlTest, public testing::WithParamInterface<int> {
 protected:
  LocalClusterOptions GetClusterOptions() const override {
    return {.switch_count = kSwitchCount, .rack_count = kSwitchCount, .cell_count = kCellCount};
  }

  // Lognormal sizes of up to a third of a switch.  Every eighth allocation is of a tenant with a
  // quota.
  std::vector<Counter> FillFleet() {
    EXPECT_OK(client().PutTenant({.name = "confined", .quota_words = 2 * kSwitchWords}));
    std::mt19937_64 random(GetParam());
    std::lognormal_distribution<double> draw_words(11, 1);
    std::vector<Counter> counters;
    uint64_t word_count = 0;
    for (int index = 0; word_count < kSwitchCount * kSwitchWords * GetParam() / 100; ++index) {
      const uint32_t array_count = index % 2 == 0 ? kStageCount : 4;
      const uint32_t row_count =
          1 + std::min<uint64_t>(draw_words(random), kSwitchWords / 3) / array_count;
      const auto allocation = client().CreateAllocation(
          MakeSpec(row_count, array_count), {.tenant = index % 8 == 0 ? "confined" : ""});
      if (absl::IsResourceExhausted(allocation.status())) continue;
      counters.push_back({allocation.value(), row_count - 1});
      word_count += uint64_t{row_count} * array_count;
    }
    return counters;
  }

  SwitchInfo GetSwitch(SwitchId id) {
    const FleetInfo fleet = client().GetFleetStatus().value();
    for (const CellInfo& cell : fleet.cells) {
      for (const SwitchInfo& info : cell.switches) {
        if (info.spec.id == id) return info;
      }
    }
    return {};
  }

  void UpgradeSwitch(SwitchId id) {
    ASSERT_OK_AND_ASSIGN(const SwitchInfo before,
                         client().ChangeSwitch(SwitchAction::kDrain, {.id = id}));
    const auto is_empty = [&] {
      const SwitchInfo info = GetSwitch(id);
      return info.draining && info.allocation_count == 0;
    };
    ASSERT_TRUE(WaitUntil(is_empty, kDrainTimeout)) << GetSwitch(id).drain_blocked_reason;
    const std::vector<NodeId> nodes = InjectFault(FaultKind::kKill, fmt::format("switch:{}", id));
    ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, nodes));
    ASSERT_TRUE(WaitUntil([&] {
      const SwitchInfo info = GetSwitch(id);
      return info.state == SwitchHealth::kUp && info.incarnation != before.incarnation;
    }));
    ASSERT_OK(client().ChangeSwitch(SwitchAction::kAdd, {.id = id}));
  }
};

TEST_P(RollingUpgradeTest, DrainsEverySwitchWithNoStateLost) {
  std::vector<Counter> counters = FillFleet();
  ASSERT_OK_AND_ASSIGN(const auto channel, Channel::Open());
  {
    const std::jthread traffic([&](const std::stop_token& stop) {
      for (size_t index = 0; !stop.stop_requested() && !HasFailure(); ++index) {
        IncrementCounter(*channel, counters[index % counters.size()]);
      }
    });
    for (SwitchId id = 1; id <= kSwitchCount && !HasFailure(); ++id) UpgradeSwitch(id);
  }
  for (Counter& counter : counters) {
    EXPECT_GT(counter.last_sum, 0);
    ASSERT_TRUE(WaitUntil([&] { return IncrementCounter(*channel, counter); }));
  }
  ASSERT_OK_AND_ASSIGN(const auto allocations, client().ListAllocations());
  EXPECT_THAT(allocations, testing::SizeIs(counters.size()));
  EXPECT_THAT(allocations, testing::Each(testing::Field(&AllocationInfo::epoch, 1)));
  EXPECT_THAT(client().VerifyFleet().value().problems, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Utilization, RollingUpgradeTest, testing::Values(70, 85));

}  // namespace
}  // namespace capsule
