// Capsules that carry the same program and run together. model_test.cc has the random cases.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

using testing::ElementsAre;
using testing::Pair;

class GroupTest : public testing::Test {
 protected:
  GroupTest() { switch_.pipeline().Publish(bounds_); }

  // Returns the first result of each reply.
  std::vector<Word> TakeResults() {
    std::vector<Word> results;
    for (const Reply& reply : switch_.TakeOutput().replies) results.push_back(reply.results.at(0));
    return results;
  }

  const Bounds bounds_ = MakeBounds(1, 4, 100);
  const wire::Target target_ = GetTarget(bounds_);
  TestSwitch switch_{{.max_in_flight = 1, .min_group_size = 1}};
};

TEST_F(GroupTest, BranchesAccessOneWordInArrivalOrder) {
  const Program program = AssembleOrAbort(R"(
      .array data
      .argument value
      .result found
        jne value, 0, store
        read found, data[5]
        reply
      store:
        write data[5], value)");
  for (const Word value : {7, 0, 8, 9, 0, 0, 3}) switch_.SubmitCapsule(target_, program, {value});
  EXPECT_THAT(TakeResults(), ElementsAre(0, 7, 0, 0, 9, 9, 0));
  EXPECT_EQ(switch_.GetWord(bounds_, 0, 5), 3);
}

TEST_F(GroupTest, RepeatedReadPrecedesTheWriteOfAYoungerCapsule) {
  const Program program = AssembleOrAbort(R"(
      .array data[4]
      .argument value
      .result found[3]
        jne value, 0, store
        read found, data.1[5]
        reply
      store:
        write data.1[5], value)");
  for (const Word value : {0, 7, 0, 8}) switch_.SubmitCapsule(target_, program, {value});
  EXPECT_THAT(TakeResults(), ElementsAre(0, 0, 7, 0));
}

TEST_F(GroupTest, EachCapsuleIsCheckedAgainstItsOwnBounds) {
  const Bounds smaller = MakeBounds(2, 4, 10, 1);
  switch_.pipeline().Publish(smaller);
  const Program program = AssembleOrAbort(".array data\nwrite data[50], 1");
  for (uint32_t count = 0; count < kLaneCount; ++count) {
    switch_.SubmitCapsule(count % 2 == 0 ? target_ : GetTarget(smaller), program);
  }
  const Output output = switch_.TakeOutput();
  ASSERT_EQ(output.replies.size(), kLaneCount);
  for (const Reply& reply : output.replies) {
    EXPECT_EQ(reply.header.status,
              reply.header.request_id % 2 == 0 ? ReplyStatus::kOk : ReplyStatus::kIndexOutOfRange);
  }
  EXPECT_EQ(switch_.CountNonzeroWords(), 1);
  EXPECT_EQ(switch_.pipeline().FindCounters(1)->faulted, 0);
  EXPECT_EQ(switch_.pipeline().FindCounters(2)->faulted, kLaneCount / 2);
}

TEST_F(GroupTest, RegisterThatOnlyAnotherBranchWritesIsZero) {
  const Program fill = AssembleOrAbort(".argument secret[32]\ndrop");
  const Program peek = AssembleOrAbort(R"(
      .argument condition
      .result word
        jeq condition, 0, done
        mov word, 1
      done:
        reply)");
  for (const uint32_t group_size : {kNarrowLaneCount, kLaneCount}) {
    for (uint32_t count = 0; count < kLaneCount; ++count) {
      switch_.SubmitCapsule(target_, fill, std::vector<Word>(32, 0x5ec2e7));
    }
    for (uint32_t count = 0; count < group_size; ++count) switch_.SubmitCapsule(target_, peek, {0});
    EXPECT_EQ(TakeResults(), std::vector<Word>(group_size));
  }
}

TEST_F(GroupTest, NoncesAreDistinct) {
  const Program program = AssembleOrAbort(".result a, b\nnonce a\nnonce b");
  for (int count = 0; count < 100; ++count) switch_.SubmitCapsule(target_, program);
  std::set<Word> nonces;
  for (const Reply& reply : switch_.TakeOutput().replies) {
    nonces.insert(reply.results.begin(), reply.results.end());
  }
  EXPECT_EQ(nonces.size(), 200);
}

TEST_F(GroupTest, ForwardsFromDifferentBranchesKeepTheirOrder) {
  const Program program = AssembleOrAbort(R"(
      .argument condition
        jne condition, 0, second
        forward 0
      second:
        forward 0)");
  for (const Word condition : {1, 0, 1, 0}) switch_.SubmitCapsule(target_, program, {condition});
  std::vector<uint64_t> request_ids;
  for (const Forward& forward : switch_.TakeOutput().forwards) {
    request_ids.push_back(forward.header.request_id);
  }
  EXPECT_THAT(request_ids, ElementsAre(0, 1, 2, 3));
}

TEST_F(GroupTest, ProgramsThatShareACacheEntryRunTheirOwnInstructions) {
  // The cache is indexed by the first and the last word, which are equal here.
  const Program add = AssembleOrAbort(".argument a\n.result b\nadd b, a, 3");
  const Program multiply = AssembleOrAbort(".argument a\n.result b\nmul b, a, 3");
  const Program subtract = AssembleOrAbort(".argument a\n.result b\nsub b, a, 3");
  for (const Program& program : {add, multiply, add, subtract, add, multiply}) {
    switch_.SubmitCapsule(target_, program, {5});
  }
  EXPECT_THAT(TakeResults(), ElementsAre(8, 15, 8, 2, 8, 15));
}

TEST(LoneCapsuleTest, SeesNoRegisterOfAnEarlierOneAndGetsDistinctNonces) {
  TestSwitch test_switch;
  const Bounds bounds = MakeBounds(1, 1, 10);
  test_switch.pipeline().Publish(bounds);
  const Program fill = AssembleOrAbort(".argument secret[32]\ndrop");
  const Program peek = AssembleOrAbort(".result a, b, unwritten\nnonce a\nnonce b");
  for (int count = 0; count < 100; ++count) {
    test_switch.SubmitCapsule(GetTarget(bounds), fill, std::vector<Word>(32, 0x5ec2e7));
  }
  for (int count = 0; count < 100; ++count) test_switch.SubmitCapsule(GetTarget(bounds), peek);
  std::set<Word> nonces;
  for (const Reply& reply : test_switch.TakeOutput().replies) {
    nonces.insert({reply.results.at(0), reply.results.at(1)});
    EXPECT_EQ(reply.results.at(2), 0);
  }
  EXPECT_EQ(nonces.size(), 200);
}

TEST(OpenGroupsTest, CapsuleJoinsAnOlderGroupOnlyIfItsAllocationKeepsItsOrder) {
  TestSwitch test_switch({.min_group_size = 1});
  const std::array bounds = {MakeBounds(1, 1, 10), MakeBounds(2, 1, 10, 1)};
  for (const Bounds& entry : bounds) test_switch.pipeline().Publish(entry);
  const Program add = AssembleOrAbort(".array data\n.result word\nadd_fetch word, data[0], 1");
  const Program swap = AssembleOrAbort(".array data\n.result word\nswap word, data[0], 50");
  wire::SendBuffer batch;
  batch.AppendCapsule(GetTarget(bounds[0]), 0, add, {});
  batch.AppendCapsule(GetTarget(bounds[1]), 1, swap, {});
  batch.AppendCapsule(GetTarget(bounds[0]), 2, add, {});
  batch.AppendCapsule(GetTarget(bounds[1]), 3, add, {});
  test_switch.SubmitDatagram(batch.bytes());
  std::vector<std::pair<uint64_t, Word>> results;
  for (const Reply& reply : test_switch.TakeOutput().replies) {
    results.emplace_back(reply.header.request_id, reply.results.at(0));
  }
  EXPECT_THAT(results, ElementsAre(Pair(0, 1), Pair(2, 2), Pair(1, 0), Pair(3, 51)));
}

}  // namespace
}  // namespace capsule::pipeline
