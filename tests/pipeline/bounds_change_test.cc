// Control updates that arrive with capsules in flight.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

using testing::Each;

// Adds `amount` to row `index` of all 20 arrays and returns the old words, then the row count.
Program MakeAddToEveryStage() {
  std::string source = ".array data[20]\n.argument index, amount\n.result old[20], row_count\n";
  for (uint32_t array = 0; array < kMaxArrays; ++array) {
    source += fmt::format("fetch_add old.{0}, data.{0}[index], amount\n", array);
  }
  return AssembleOrAbort(source + "rows row_count, data");
}

// The parameters are min_group_size and the number of capsules that precede the bounds change.
class BoundsChangeTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {
 protected:
  static constexpr uint32_t kRow = 5;

  BoundsChangeTest() {
    new_bounds_.version = 2;
    pipeline_.Publish(old_bounds_);
  }

  std::vector<Word> GetRow(const Bounds& bounds, uint32_t row) {
    std::vector<Word> words(kMaxArrays);
    for (uint32_t array = 0; array < kMaxArrays; ++array) {
      words[array] = switch_.GetWord(bounds, array, row);
    }
    return words;
  }

  const Program program_ = MakeAddToEveryStage();
  const Bounds old_bounds_ = MakeBounds(1, kMaxArrays, 300, 0);
  Bounds new_bounds_ = MakeBounds(1, kMaxArrays, 10, 100);
  const wire::Target target_ = GetTarget(old_bounds_);
  TestSwitch switch_{
      {.max_in_flight = Pipeline::kMaxInFlight, .min_group_size = std::get<0>(GetParam())}};
  Pipeline& pipeline_ = switch_.pipeline();
};

using FullPipelineTest = BoundsChangeTest;

TEST_P(FullPipelineTest, EveryCapsuleOfAFullPipelineUsesOneVersion) {
  const uint32_t old_count = std::get<1>(GetParam());
  for (uint32_t count = 0; count < old_count; ++count) {
    switch_.SubmitCapsule(target_, program_, {kRow, 1});
  }
  pipeline_.Publish(new_bounds_);
  for (uint32_t count = 0; count < kStageCount; ++count) {
    switch_.SubmitCapsule(target_, program_, {kRow, 1});
  }

  const Output output = switch_.TakeOutput();
  ASSERT_EQ(output.replies.size(), old_count + kStageCount);
  for (const Reply& reply : output.replies) {
    const uint64_t number = reply.header.request_id;
    const bool is_old = number < old_count;
    std::vector<Word> expected(kMaxArrays, is_old ? number : number - old_count);
    expected.push_back(is_old ? 300 : 10);
    EXPECT_EQ(reply.results, expected) << "capsule " << number;
    EXPECT_EQ(reply.header.version, is_old ? 1 : 2) << "capsule " << number;
  }
  EXPECT_THAT(GetRow(old_bounds_, kRow), Each(old_count));
  EXPECT_THAT(GetRow(new_bounds_, kRow), Each(kStageCount));
  EXPECT_EQ(switch_.CountNonzeroWords(), 2 * kMaxArrays);
}

TEST_P(BoundsChangeTest, RepeatedWriteKeepsTheLimitThatItFoundAtIngress) {
  const Program program =
      AssembleOrAbort(".array data[20]\n.argument value[20]\nwrite data[299], value");
  switch_.SubmitCapsule(target_, program, std::vector<Word>(kMaxArrays, 9));
  pipeline_.Publish(new_bounds_);
  switch_.SubmitCapsule(target_, program, std::vector<Word>(kMaxArrays, 8));

  const Output output = switch_.TakeOutput();
  ASSERT_EQ(output.replies.size(), 2);
  EXPECT_EQ(output.replies[0].header.status, ReplyStatus::kOk);
  EXPECT_EQ(output.replies[1].header.status, ReplyStatus::kIndexOutOfRange);
  EXPECT_THAT(GetRow(old_bounds_, 299), Each(9));
  EXPECT_EQ(switch_.CountNonzeroWords(), kMaxArrays);
}

TEST_P(BoundsChangeTest, RemovedAllocationNeverReachesItsSuccessorInTheMatchTable) {
  const Bounds neighbor = MakeBounds(2, kMaxArrays, 300, 200);
  pipeline_.Publish(neighbor);
  switch_.SubmitCapsule(target_, program_, {kRow, 1});
  switch_.SubmitCapsule(GetTarget(neighbor), program_, {kRow, 2});
  pipeline_.Remove(1);
  pipeline_.Publish(MakeBounds(3, kMaxArrays, 300, 300));

  EXPECT_EQ(switch_.TakeOutput().replies.size(), 2);
  EXPECT_THAT(GetRow(old_bounds_, kRow), Each(1));
  EXPECT_THAT(GetRow(neighbor, kRow), Each(2));
  EXPECT_EQ(switch_.CountNonzeroWords(), 2 * kMaxArrays);
  EXPECT_EQ(switch_.RunCapsule(target_, program_, {kRow, 1}).header.status,
            ReplyStatus::kUnknownAllocation);
}

// The change finds open groups, groups that have run ingress, and completed ones.
INSTANTIATE_TEST_SUITE_P(EveryGroupState, FullPipelineTest,
                         testing::Combine(testing::ValuesIn(kMinGroupSizes),
                                          testing::Range(1U, 130U, 8U)));
INSTANTIATE_TEST_SUITE_P(MinGroupSizes, BoundsChangeTest,
                         testing::Combine(testing::ValuesIn(kMinGroupSizes), testing::Values(1U)));

using DirtyTrackingTest = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(MinGroupSizes, DirtyTrackingTest, testing::ValuesIn(kMinGroupSizes));

TEST_P(DirtyTrackingTest, MarksOnlyChangedWordsWhileEnabled) {
  TestSwitch test_switch({.min_group_size = GetParam()});
  Bounds bounds = MakeBounds(1, 2, kBlockWords);
  const Program program = AssembleOrAbort(
      ".array a, b\n.argument index, value\nwrite a[index], value\nfetch_max _, b[index], value");
  test_switch.pipeline().Publish(bounds);
  test_switch.RunCapsule(GetTarget(bounds), program, {1, 10});
  test_switch.RunCapsule(GetTarget(bounds), program, {2, 10});
  bounds.track_writes = true;
  test_switch.pipeline().Publish(bounds);
  test_switch.RunCapsule(GetTarget(bounds), program, {2, 4});
  test_switch.RunCapsule(GetTarget(bounds), program, {65, 4});

  Memory& memory = test_switch.pipeline().memory();
  EXPECT_EQ(memory.TakeDirtyMask(0), (DirtyMask{0b100, 0b10}));
  EXPECT_EQ(memory.TakeDirtyMask(kBlocksPerStage), (DirtyMask{0, 0b10}));
  EXPECT_EQ(memory.TakeDirtyMask(0), DirtyMask{});
}

TEST(PublishDeathTest, RefusesBoundsThatWouldBreakIsolation) {
  TestSwitch test_switch;
  Bounds bounds = MakeBounds(1, 1, kBlockWords);
  ++bounds.row_counts[0];
  EXPECT_DEATH(test_switch.pipeline().Publish(bounds), "rows and blocks for");
  const std::vector<std::vector<BlockNumber>> same_stage = {{0}, {1}};
  EXPECT_DEATH(BlockTable(std::vector{2U}, same_stage), "must start in stage 1");
}

}  // namespace
}  // namespace capsule::pipeline
