// Compares the assembler, the validator and the pipeline with the reference model on random input.
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include "pipeline/generators.h"
#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

using model::GenerateInteger;

// By request ID. A capsule without an answer was dropped.
std::vector<model::Outcome> GetOutcomes(const Output& output, size_t capsule_count) {
  std::vector<model::Outcome> outcomes(capsule_count, {"dropped"});
  for (const Reply& reply : output.replies) {
    outcomes.at(reply.header.request_id) = {std::string(GetReplyStatusName(reply.header.status)),
                                            reply.results};
  }
  for (const Forward& forward : output.forwards) {
    outcomes.at(forward.header.request_id) = {"forwarded", forward.results,
                                              forward.destination.port};
  }
  return outcomes;
}

void CheckOutcomes(TestSwitch& test_switch, std::span<const model::Outcome> expected) {
  const std::vector<model::Outcome> actual = GetOutcomes(test_switch.TakeOutput(), expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    RC_LOG() << "checking capsule " << index << "\n";
    RC_ASSERT(actual[index].status == expected[index].status);
    RC_ASSERT(actual[index].results == expected[index].results);
    RC_ASSERT(actual[index].endpoint_index == expected[index].endpoint_index);
  }
}

void CheckMemory(TestSwitch& test_switch, std::span<const model::GeneratedAllocation> allocations) {
  size_t nonzero_count = 0;
  for (const auto& [expected, bounds] : allocations) {
    for (uint32_t array = 0; array < expected.arrays.size(); ++array) {
      std::vector<Word> words(expected.arrays[array].words.size());
      for (uint32_t row = 0; row < words.size(); ++row) {
        words[row] = test_switch.GetWord(bounds, array, row);
        nonzero_count += words[row] != 0 ? 1 : 0;
      }
      RC_ASSERT(words == expected.arrays[array].words);
    }
  }
  RC_ASSERT(test_switch.CountNonzeroWords() == nonzero_count);
}

void CheckSchedule(uint32_t min_group_size) {
  TestSwitch test_switch({.max_in_flight = 0U + GenerateInteger(1, Pipeline::kMaxInFlight),
                          .min_group_size = min_group_size});
  std::vector allocations = {model::GenerateAllocation(0), model::GenerateAllocation(1)};
  for (const auto& allocation : allocations) test_switch.pipeline().Publish(allocation.bounds);

  std::vector<model::Outcome> expected;
  for (uint64_t time_us = 1; time_us <= 60; ++time_us) {
    auto& [allocation, bounds] = allocations[GenerateInteger(0, 1)];
    const model::Code code = model::GenerateCode(allocation.arrays.size(), false);
    const std::string source = model::FormatSource(code, allocation.arrays.size());
    std::vector<Word> arguments(model::kArgumentCount);
    std::ranges::generate(arguments, model::GenerateWord);
    RC_LOG() << "capsule " << expected.size() << "\n" << source;

    expected.push_back(model::Execute(code, arguments, time_us, allocation));
    test_switch.pipeline().SetTime({}, time_us);
    test_switch.SubmitCapsule(GetTarget(bounds), AssembleOrAbort(source), arguments,
                              GenerateInteger(0, 3) == 0 ? wire::kTraceFlag : 0);
    if (GenerateInteger(0, 15) == 0) test_switch.pipeline().Drain();
  }

  CheckOutcomes(test_switch, expected);
  CheckMemory(test_switch, allocations);
}

RC_GTEST_PROP(ModelTest, EveryScheduleEqualsSerialExecution, ()) {
  CheckSchedule(/*min_group_size=*/1);
}

RC_GTEST_PROP(ModelTest, EveryScheduleOfLoneCapsulesEqualsSerialExecution, ()) {
  CheckSchedule(/*min_group_size=*/2);
}

// Draws the rows and the branch of model::GenerateBranchingCode, so that capsules often conflict.
std::vector<Word> GenerateConflictingArguments() {
  std::vector<Word> arguments(model::kArgumentCount);
  for (Word& argument : arguments) {
    argument = GenerateInteger(0, 15) == 0 ? model::GenerateWord() : GenerateInteger(0, 2);
  }
  return arguments;
}

// Capsules of one program run together, whatever their allocations, branches and rows.
void CheckGroupsAgainstModel(VectorExtension extension) {
  TestSwitch test_switch({.max_in_flight = 0U + GenerateInteger(1, 4),
                          .min_group_size = 1,
                          .vector_extension = extension});
  Pipeline& pipeline = test_switch.pipeline();
  std::vector allocations = {model::GenerateAllocation(0), model::GenerateAllocation(1)};
  for (const auto& allocation : allocations) pipeline.Publish(allocation.bounds);
  const int array_count =
      std::min(allocations[0].model.arrays.size(), allocations[1].model.arrays.size());

  std::vector<model::Outcome> expected;
  for (int program_count = 0; program_count < 8; ++program_count) {
    const model::Code code = model::GenerateBranchingCode(array_count);
    const std::string source = model::FormatSource(code, array_count);
    const Program program = AssembleOrAbort(source);
    RC_LOG() << "from capsule " << expected.size() << "\n" << source;
    for (int count = GenerateInteger(1, 3 * kLaneCount / 2); count > 0; --count) {
      auto& [allocation, bounds] = allocations[GenerateInteger(0, 1)];
      const std::vector<Word> arguments = GenerateConflictingArguments();
      const uint64_t time_us = expected.size();
      expected.push_back(model::Execute(code, arguments, time_us, allocation));
      pipeline.SetTime({}, time_us);
      test_switch.SubmitCapsule(GetTarget(bounds), program, arguments,
                                GenerateInteger(0, 99) == 0 ? wire::kTraceFlag : 0);
    }
    if (GenerateInteger(0, 1) == 0) continue;
    pipeline.Publish(allocations[GenerateInteger(0, 1)].bounds);
  }
  CheckOutcomes(test_switch, expected);
  CheckMemory(test_switch, allocations);
}

RC_GTEST_PROP(ModelTest, GroupsEqualSerialExecutionWithoutVectorExtension, ()) {
  CheckGroupsAgainstModel(VectorExtension::kNone);
}

void CheckGroupsOrSkip(VectorExtension extension) {
  if (extension > DetectVectorExtension()) {
    GTEST_SKIP() << "the processor lacks this vector extension, so its interpreter is not tested";
  }
  EXPECT_TRUE(rc::check([extension] { CheckGroupsAgainstModel(extension); }));
}

TEST(ModelTest, GroupsEqualSerialExecutionWithAvx2) { CheckGroupsOrSkip(VectorExtension::kAvx2); }

TEST(ModelTest, GroupsEqualSerialExecutionWithAvx512) {
  CheckGroupsOrSkip(VectorExtension::kAvx512);
}

// Up to `max_run_length` capsules in a row have the same program.
void CheckInterleavedPrograms(uint32_t min_group_size, int max_run_length) {
  TestSwitch test_switch(
      {.max_in_flight = 0U + GenerateInteger(1, 8), .min_group_size = min_group_size});
  std::vector allocations = {model::GenerateAllocation(0), model::GenerateAllocation(1)};
  for (const auto& allocation : allocations) test_switch.pipeline().Publish(allocation.bounds);
  const int array_count =
      std::min(allocations[0].model.arrays.size(), allocations[1].model.arrays.size());
  std::vector<std::pair<model::Code, Program>> programs(3);
  for (auto& [code, program] : programs) {
    code = model::GenerateBranchingCode(array_count);
    program = AssembleOrAbort(model::FormatSource(code, array_count));
  }

  std::vector<model::Outcome> expected;
  wire::SendBuffer batch({}, /*max_datagram_count=*/16);
  for (int program_index = 0, run_length = 0;; --run_length) {
    if (run_length == 0) {
      program_index = GenerateInteger(0, 2);
      run_length = GenerateInteger(1, max_run_length);
    }
    auto& [allocation, bounds] = allocations[GenerateInteger(0, 1)];
    const auto& [code, program] = programs[program_index];
    const std::vector<Word> arguments = GenerateConflictingArguments();
    if (!batch.AppendCapsule(GetTarget(bounds), expected.size(), program, arguments)) break;
    expected.push_back(model::Execute(code, arguments, /*time_us=*/0, allocation));
  }
  for (size_t index = 0; index < batch.datagram_count(); ++index) {
    test_switch.SubmitDatagram(batch.GetDatagram(index));
    if (GenerateInteger(0, 7) == 0) test_switch.pipeline().Drain();
  }
  CheckOutcomes(test_switch, expected);
  CheckMemory(test_switch, allocations);
}

RC_GTEST_PROP(ModelTest, InterleavedProgramsEqualSerialExecution, ()) {
  CheckInterleavedPrograms(/*min_group_size=*/1, /*max_run_length=*/1);
}

RC_GTEST_PROP(ModelTest, LoneCapsulesBetweenGroupsEqualSerialExecution, ()) {
  CheckInterleavedPrograms(GenerateInteger(2, 8), /*max_run_length=*/GenerateInteger(1, 6));
}

RC_GTEST_PROP(ModelTest, ValidatorAgreesWithPathEnumeration, ()) {
  for (int count = 0; count < 30; ++count) {
    const int array_count = GenerateInteger(1, kMaxArrays);
    const model::Code code = model::GenerateCode(array_count, true);
    const std::string source = model::FormatSource(code, array_count);
    RC_LOG() << source;
    RC_ASSERT(Program::Assemble(source).ok() == model::IsLegal(code));
  }
}

RC_GTEST_PROP(ModelTest, DisassemblyAssemblesToTheSameBytes, ()) {
  const int array_count = GenerateInteger(1, kMaxArrays);
  const Program program =
      AssembleOrAbort(model::FormatSource(model::GenerateCode(array_count, false), array_count));
  for (const Program& variant : {program, *Program::Decode(program.bytes())}) {
    RC_ASSERT(std::ranges::equal(AssembleOrAbort(variant.Disassemble()).bytes(), program.bytes()));
  }
}

}  // namespace
}  // namespace capsule::pipeline
