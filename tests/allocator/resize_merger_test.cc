// Resizes of one allocation that are sent at once, compared with the same ones sent one at a time.
#include <random>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

constexpr uint32_t kInitialRowCount = 600;
constexpr size_t kResizeCount = 60;

struct ResizeOutcome {
  // For each resize: its status code, row count, version and evicted row count.
  std::vector<std::array<uint64_t, 4>> results;
  std::vector<Word> words;
  uint64_t transaction_count = 0;
};

Word RunProgram(TestFleet& fleet, const proto::Allocation& allocation, const Program& program,
                Word argument) {
  wire::Target target{allocation.id(), allocation.tenant_id(), allocation.epoch()};
  std::ranges::copy(allocation.token(), target.token.begin());
  return fleet.GetSwitch(allocation.switch_id())
      .process->Execute(target, program, {&argument, 1})
      .results.at(0);
}

ResizeOutcome RunResizes(proto::ResizePolicy policy, uint32_t seed, bool is_concurrent) {
  static const Program kInsert = Program::Assemble(R"(
      .array data
      .argument key
      .result digest
      hash digest, key, 0
      row index, data, digest
      write data[index], digest)")
                                     .value();
  static const Program kRead = Program::Assemble(R"(
      .array data
      .argument index
      .result word
      read word, data[index])")
                                   .value();
  RunningFleet fleet({.switches_per_cell = 1});
  proto::LedgerRequest create = MakeCreate(kInitialRowCount, 2);
  create.mutable_create()->mutable_spec()->mutable_tables(0)->set_policy(policy);
  create.mutable_tenant()->set_quota_words(2048);
  create.set_tenant_revision(10);
  const proto::Allocation allocation = fleet.RunChange(create).allocation();
  for (Word key = 1; key <= kInitialRowCount; ++key) RunProgram(fleet, allocation, kInsert, key);

  std::mt19937 random(seed);
  std::vector<std::shared_ptr<Call>> calls;
  fleet.transaction_count = 0;
  while (calls.size() < kResizeCount) {
    // A fifth of the sizes exceed the quota.
    calls.push_back(
        fleet.Submit(MakeResize(allocation, {static_cast<uint32_t>(225 + random() % 1000)})));
    if (!is_concurrent) fleet.Wait(calls.back());
  }
  ResizeOutcome outcome;
  for (const auto& call : calls) {
    const proto::LedgerResponse response = fleet.Wait(call);
    const proto::Allocation& resized = response.change().allocation();
    outcome.results.push_back({static_cast<uint64_t>(response.status_code()),
                               resized.has_spec() ? resized.spec().tables(0).row_count() : 0,
                               resized.version(), response.change().evictions().row_count()});
  }
  outcome.transaction_count = fleet.transaction_count;
  outcome.words.resize(fleet.Get(allocation).spec().tables(0).row_count());
  for (Word row = 0; Word & word : outcome.words)
    word = RunProgram(fleet, allocation, kRead, row++);
  fleet.ExpectConsistent();
  return outcome;
}

TEST(ResizeMergerTest, SharesCommitsWithTheResultsAndContentsOfSerialExecution) {
  for (int policy = proto::RESIZE_POLICY_DIRECT; policy <= proto::ResizePolicy_MAX; ++policy) {
    for (const uint32_t seed : {1, 2, 3}) {
      SCOPED_TRACE(fmt::format("policy {}, seed {}", policy, seed));
      const ResizeOutcome serial =
          RunResizes(static_cast<proto::ResizePolicy>(policy), seed, false);
      const ResizeOutcome merged = RunResizes(static_cast<proto::ResizePolicy>(policy), seed, true);
      EXPECT_EQ(merged.results, serial.results);
      EXPECT_EQ(merged.words, serial.words);
      EXPECT_LT(merged.transaction_count, serial.transaction_count / 2);
    }
  }
}

TEST(ResizeMergerTest, EachResizeHappensOnceWheneverTheLeaderDies) {
  for (int step_count = 0; step_count < 16; ++step_count) {
    SCOPED_TRACE(step_count);
    RunningFleet fleet({.switches_per_cell = 1});
    const proto::Allocation allocation = fleet.Create(100);
    std::vector<std::shared_ptr<Call>> calls;
    for (const uint32_t row_count : {200, 500, 300, 400})
      calls.push_back(fleet.Submit(MakeResize(allocation, {row_count})));
    fleet.RunFor(step_count * kStepDuration);
    fleet.KillReplica(*fleet.FindLeader());
    std::map<uint32_t, uint32_t> row_counts_by_version;
    for (const auto& call : calls) {
      const proto::Allocation resized = fleet.Wait(call).change().allocation();
      row_counts_by_version[resized.version()] = resized.spec().tables(0).row_count();
      EXPECT_EQ(fleet.RunChange(call->request).allocation().version(), resized.version());
    }
    ASSERT_EQ(row_counts_by_version.size(), calls.size());
    const proto::Allocation current = fleet.Get(allocation);
    EXPECT_EQ(current.version(), row_counts_by_version.rbegin()->first);
    EXPECT_EQ(current.spec().tables(0).row_count(), row_counts_by_version.rbegin()->second);
  }
}

TEST(ResizeMergerTest, AHigherRevisionHasNoLowerVersionAfterASwitchCrash) {
  RunningFleet fleet;
  const proto::Allocation allocation = fleet.Create(100);
  std::vector<std::shared_ptr<Call>> calls;
  for (const uint32_t row_count : {200, 300, 400, 500})
    calls.push_back(fleet.Submit(MakeResize(allocation, {row_count})));
  ASSERT_TRUE(fleet.RunUntil([&] {
    return fleet.watched_allocations.at(allocation.id()).spec().tables(0).row_count() == 500;
  }));
  const proto::Allocation watched = fleet.watched_allocations.at(allocation.id());
  fleet.KillSwitch(allocation.switch_id());
  for (size_t index = 1; index < calls.size(); ++index) {
    const proto::Allocation resized = fleet.Wait(calls[index]).change().allocation();
    EXPECT_GT(resized.revision(), watched.revision());
    EXPECT_GE(resized.version(), watched.version());
  }
}

}  // namespace
}  // namespace capsule::allocator
