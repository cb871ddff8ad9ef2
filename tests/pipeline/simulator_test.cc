#include "capsule/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_switch.h"

namespace capsule {
namespace {

using pipeline::AssembleOrAbort;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(SimulatorTest, TracesEachStageAndKeepsState) {
  const Program program = AssembleOrAbort(R"(
      .array counts, pair[2]
      .argument index
      .result total, values[2]
      add_fetch total, counts[index], 5
      read values, pair[index])");
  // The first array needs two stages, and the row is in the second.
  Simulator simulator = *Simulator::Create({{{kStageWords + 9, 1}, {kStageWords + 9, 2}}});
  const uint32_t row = kStageWords + 1;
  ASSERT_TRUE(simulator.WriteWord(2, row, 8).ok());
  ASSERT_TRUE(simulator.Run(program, {{row}}).ok());

  const SimulationResult result = *simulator.Run(program, {{row}});
  EXPECT_THAT(result.results, ElementsAre(10, 0, 8));
  EXPECT_THAT(result.trace,
              ElementsAre(TraceStep{1, 0, 0, 0, row, 5, 10}, TraceStep{3, 1, 1, 0, row, 0, 0},
                          TraceStep{5, 1, 2, 0, row, 8, 8}));
  EXPECT_EQ(*simulator.ReadWord(0, row), 10);
  EXPECT_THAT(FormatTrace(program, result.trace), HasSubstr("pair.1[65537]"));
  EXPECT_THAT(FormatTrace(Program(), result.trace), HasSubstr("?[65537]"));
}

TEST(SimulatorTest, ReportsForwardsDropsAndFaults) {
  const Program program = AssembleOrAbort(
      ".argument endpoint\n.result now\ntime now\njeq endpoint, 0, discard\nforward endpoint\n"
      "discard: drop");
  Simulator simulator = *Simulator::CreateForProgram(program);
  simulator.SetTime(1234);
  const SimulationResult forwarded = *simulator.Run(program, {{3}});
  EXPECT_EQ(forwarded.status, ReplyStatus::kForwarded);
  EXPECT_EQ(forwarded.endpoint_index, 3);
  EXPECT_THAT(forwarded.results, ElementsAre(1234));
  EXPECT_EQ(simulator.Run(program, {{0}})->status, ReplyStatus::kDropped);
  const SimulationResult fault = *simulator.Run(program, {{kMaxEndpoints}});
  EXPECT_EQ(fault.status, ReplyStatus::kEndpointOutOfRange);
  EXPECT_EQ(fault.instruction_index, 2);
}

TEST(SimulatorTest, RefusesBadInput) {
  EXPECT_FALSE(Simulator::Create({}).ok());
  EXPECT_FALSE(Simulator::Create({{{0, 1}}}).ok());
  EXPECT_FALSE(Simulator::Create({{{kStageWords + 1, 11}}}).ok());
  EXPECT_FALSE(Simulator::Create({{{UINT32_MAX, UINT32_MAX}}}).ok());
  Simulator simulator = *Simulator::CreateForProgram(Program(), 4);
  EXPECT_THAT(GetMessage(simulator.Run(Program(), {{1}}).status()), HasSubstr("takes 0 argument"));
  EXPECT_FALSE(simulator.ReadWord(0, 4).ok());
  EXPECT_FALSE(simulator.WriteWord(1, 0, 1).ok());
}

}  // namespace
}  // namespace capsule
