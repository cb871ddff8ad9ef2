// Random grows, shrinks, relocations and moves, with capsules between any two slices and messages.
// The model knows keys and values only: it has no rows, blocks or hash function.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

using Status = proto::PlacementStatus;

constexpr AllocationId kAllocationId = 1;
constexpr AllocationId kBystanderId = 2;
constexpr uint32_t kMaxRowCount = 5000;
constexpr uint32_t kKeyCount = 3000;

Program AssembleProgram(const std::string& body) {
  return *Program::Assemble(
      ".array counter, sketch[2], tag, payload[2], bits, sums[2], bases[2]\n" + body);
}

// Tables: direct (counter), sketch (sketch), keyed (tag, payload), or (bits), sum (sums, bases).
class PolicyModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    placement_ =
        MakePlacement(kAllocationId, MakeRandomLayout(tables_, {}, GetUsedBlocks(), random_));
    Configure(1, {placement_});
    Configure(2, {});
    fleet_.RunUntilIdle();
  }

  std::set<uint32_t> GetUsedBlocks() const {
    const std::vector<uint32_t> blocks = memory::ListBlocks(bystander_.layout());
    return {blocks.begin(), blocks.end()};
  }

  void Configure(SwitchId switch_id, std::vector<proto::Placement> placements) {
    placements.push_back(bystander_);
    fleet_.GetSwitch(switch_id).Configure(placements);
  }

  // Sends the capsule to both switches. Returns the reply of the one that serves, if one does.
  std::optional<TestReply> Execute(const Program& program, const std::vector<Word>& arguments) {
    std::optional<TestReply> served_reply;
    for (const SwitchId switch_id : {1, 2}) {
      TestReply reply =
          fleet_.GetSwitch(switch_id).Execute(MakeTarget(placement_), program, arguments);
      if (!WasExecuted(reply.status)) continue;
      EXPECT_FALSE(served_reply) << "both switches serve";
      served_reply = std::move(reply);
    }
    EXPECT_TRUE(served_reply || is_moving_) << "no switch serves outside a move";
    return served_reply;
  }

  // Adds `amount` to a direct row, and checks the sum or the fault.
  void AddToCounter(uint32_t row, Word amount) {
    static const Program kProgram = AssembleProgram(R"(
        .argument index, amount
        .result total
        add_fetch total, counter[index], amount)");
    const std::optional<TestReply> reply = Execute(kProgram, {row, amount});
    if (!reply) return;
    if (reply->status == ReplyStatus::kIndexOutOfRange) {
      ASSERT_GE(row, std::min(old_tables_[0].row_count, tables_[0].row_count));
      return;
    }
    ASSERT_EQ(reply->status, ReplyStatus::kOk);
    ASSERT_LT(row, (reply->version < new_version_ ? old_tables_ : tables_)[0].row_count);
    ASSERT_EQ(reply->results[0], counters_[row] += amount) << "row " << row;
  }

  void AddToSketch(Word key, Word amount) {
    static const Program kProgram = AssembleProgram(R"(
        .argument key, amount
        .result estimate[2]
        hash digest, key, 1
        row index, sketch, digest
        add_fetch estimate.0, sketch.0[index], amount
        hash digest, key, 2
        row index, sketch, digest
        add_fetch estimate.1, sketch.1[index], amount)");
    const std::optional<TestReply> reply = Execute(kProgram, {key, amount});
    if (!reply) return;
    ASSERT_EQ(reply->status, ReplyStatus::kOk);
    sketch_total_ += amount;
    const Word count = sketch_counts_[key] += amount;
    for (const Word estimate : reply->results) {
      ASSERT_GE(estimate, count) << "key " << key;
      ASSERT_LE(estimate, sketch_total_) << "key " << key;
    }
  }

  void AddToBloomFilter(Word key, bool inserts) {
    static const Program kProgram = AssembleProgram(R"(
        .argument key, mask
        .result old
        row index, bits, key
        fetch_or old, bits[index], mask)");
    const Word bit = Word{1} << (key >> 58);
    const std::optional<TestReply> reply = Execute(kProgram, {key, inserts ? bit : 0});
    if (!reply) return;
    ASSERT_TRUE((reply->results.at(0) & bit) != 0 || !bloom_keys_.contains(key)) << "key " << key;
    if (inserts) bloom_keys_.insert(key);
  }

  // Each key counts in a byte of its own, so its count is exact whichever keys share its row.
  void AddToSum(uint32_t key_index, int amount) {
    static constexpr std::string_view kSource = R"(
        .argument key, amount
        .result sum[2]
        row index, sums, key
        {0} sum.0, sums.0[index], amount
        hash key, key, 1
        row index, sums, key
        {0} sum.1, sums.1[index], amount)";
    static const Program kAdd = AssembleProgram(fmt::format(kSource, "fetch_add"));
    static const Program kSubtract = AssembleProgram(fmt::format(kSource, "fetch_sub"));
    int& count = sum_counts_[key_index];
    amount = std::clamp(count + amount, 0, 255) - count;
    const auto reply = Execute(
        amount < 0 ? kSubtract : kAdd,
        {HashWords(key_index, GetParam()), static_cast<Word>(std::abs(amount)) << (8 * key_index)});
    if (!reply) return;
    ASSERT_EQ(reply->status, ReplyStatus::kOk);
    for (const Word sum : reply->results) ASSERT_EQ(sum >> (8 * key_index) & 0xff, count);
    count += amount;
  }

  // Stores a new value under `key`, and checks the entry that it displaces.
  void PutKey(Word key) {
    static const Program kProgram = AssembleProgram(R"(
        .argument key, value
        .result old[3]
        row index, tag, key
        swap old.0, tag[index], key
        swap old.1, payload.0[index], value
        xor check, value, key
        swap old.2, payload.1[index], check)");
    const Word value = random_();
    const std::optional<TestReply> reply = Execute(kProgram, {key, value});
    if (!reply) return;
    CheckKeyedRow(key, reply->results);
    entries_.erase(reply->results[0]);
    entries_[key] = value;
  }

  void GetKey(Word key) {
    static const Program kProgram = AssembleProgram(R"(
        .argument key
        .result found[3]
        row index, tag, key
        read found, tag[index])");
    if (const auto reply = Execute(kProgram, {key})) CheckKeyedRow(key, reply->results);
  }

  // `row` is the row that `key` hashes to. A key can be missing only if it is reported as evicted.
  void CheckKeyedRow(Word key, const std::vector<Word>& row) {
    ASSERT_EQ(row.size(), 3U);
    if (row[0] == 0) {
      ASSERT_EQ(row, std::vector<Word>(3));
    } else {
      ASSERT_TRUE(entries_.contains(row[0])) << "a displaced or evicted key came back";
      ASSERT_EQ(row[1], entries_[row[0]]) << "stale value";
      ASSERT_EQ(row[2], row[0] ^ row[1]) << "torn row";
    }
    if (row[0] != key && entries_.erase(key) > 0) missing_keys_.insert(key);
  }

  void RunTrafficAndStep() {
    for (uint32_t count = random_() % 4; count > 0; --count) {
      const Word key = HashWords(random_() % kKeyCount, 0);
      const bool is_write = random_() % 100 < 80;
      AddToCounter(random_() % kMaxRowCount, is_write);
      AddToSketch(key, is_write);
      AddToBloomFilter(key, random_() % 50 == 0);
      const uint32_t key_index = random_() % sum_counts_.size();
      AddToSum(key_index, static_cast<int>(random_() % 7) - 3);
      is_write ? PutKey(key) : GetKey(key);
    }
    fleet_.RunRandomStep(random_);
  }

  template <typename Predicate>
  void RunTrafficUntil(Predicate predicate) {
    for (int step_count = 0; !predicate() && !HasFailure(); ++step_count) {
      ASSERT_LT(step_count, 200000) << "the change does not complete";
      RunTrafficAndStep();
    }
  }

  bool HasPhase(SwitchId switch_id, Status::Phase phase) {
    const std::optional<Status> status = fleet_.GetSwitch(switch_id).FindStatus(kAllocationId);
    return status && status->phase() == phase;
  }

  void ChooseRowCounts(bool may_shrink) {
    for (TestTable& table : tables_) {
      const uint32_t limit = random_() % 4 == 0 ? 200 : kMaxRowCount;
      const uint32_t row_count = 1 + random_() % limit;
      if (random_() % 4 != 0 && (may_shrink || row_count > table.row_count)) {
        table.row_count = row_count;
      }
    }
  }

  void ResizeInPlace() {
    ChooseRowCounts(true);
    *placement_.mutable_layout() =
        MakeRandomLayout(tables_, placement_.layout(), GetUsedBlocks(), random_);
    placement_.set_version(new_version_);
    placement_.set_report_result(true);
    Configure(home_, {placement_});
    RunTrafficUntil([&] { return HasPhase(home_, Status::PHASE_SERVING); });
    if (HasFailure()) return;
    const proto::Evictions evictions =
        fleet_.GetSwitch(home_).FindStatus(kAllocationId)->evictions();
    ASSERT_EQ(evictions.row_count(), static_cast<uint64_t>(evictions.key_hashes_size()));
    evicted_keys_.insert(evictions.key_hashes().begin(), evictions.key_hashes().end());
    placement_.set_report_result(false);
  }

  // As the allocator does it: either side may hear first, and the destination decides a
  // cancellation.
  void MoveToOtherSwitch() {
    ChooseRowCounts(false);
    const SwitchId destination = 3 - home_;
    MovePlacements move =
        MakeMove(placement_, fleet_.GetSwitch(home_).peer(), fleet_.GetSwitch(destination).peer(),
                 MakeRandomLayout(tables_, {}, GetUsedBlocks(), random_), new_version_);
    is_moving_ = true;
    const bool is_source_first = random_() % 2 == 0;
    for (const bool is_source : {is_source_first, !is_source_first}) {
      Configure(is_source ? home_ : destination, {is_source ? move.send : move.receive});
      RunTrafficUntil([&] { return random_() % 20 == 0; });
    }
    if (random_() % 3 == 0) {
      RunTrafficUntil(
          [&] { return random_() % 500 == 0 || HasPhase(home_, Status::PHASE_SEALED); });
      move.receive.set_cancel_move(true);
      Configure(destination, {move.receive});
    }
    RunTrafficUntil([&] {
      return HasPhase(destination, Status::PHASE_SERVING) ||
             HasPhase(destination, Status::PHASE_CANCELLED);
    });
    if (HasPhase(destination, Status::PHASE_SERVING)) {
      home_ = destination;
      placement_ = move.serve;
    } else {
      tables_ = old_tables_;
    }
    Configure(home_, {placement_});
    Configure(3 - home_, {});
    RunTrafficUntil([&] {
      return fleet_.GetSwitch(1).report().statuses().empty() &&
             fleet_.GetSwitch(2).report().statuses().empty();
    });
    is_moving_ = false;
  }

  void CheckWholeState() {
    old_tables_ = tables_;
    counters_.erase(counters_.lower_bound(tables_[0].row_count), counters_.end());
    for (uint32_t row = 0; row <= tables_[0].row_count && !HasFailure(); ++row)
      AddToCounter(row, 0);
    for (uint32_t index = 0; index < kKeyCount && !HasFailure(); ++index) {
      AddToSketch(HashWords(index, 0), 0);
      GetKey(HashWords(index, 0));
      AddToBloomFilter(HashWords(index, 0), /*inserts=*/false);
    }
    ASSERT_EQ(std::exchange(missing_keys_, {}), std::exchange(evicted_keys_, {}));
    ASSERT_EQ(fleet_.GetSwitch(home_).CountStrayWords({{placement_.layout()}}), 0U);
    ASSERT_EQ(fleet_.GetSwitch(3 - home_).CountStrayWords({}), 0U);
  }

  std::mt19937_64 random_{GetParam()};
  SimulatedFleet fleet_{2, GetParam() % 2 == 0 ? 256 : 2048};
  std::vector<TestTable> tables_ = {{proto::RESIZE_POLICY_DIRECT, 300, 1},
                                    {proto::RESIZE_POLICY_SKETCH, 300, 2},
                                    {proto::RESIZE_POLICY_KEYED, 300, 3},
                                    {proto::RESIZE_POLICY_OR, 300, 1},
                                    {proto::RESIZE_POLICY_SUM, 300, 4}};
  // Before the change in progress, which leads to `new_version_`.
  std::vector<TestTable> old_tables_ = tables_;
  uint32_t new_version_ = 1;
  // Never written, so any word that reaches its blocks counts as stray.
  const proto::Placement bystander_ =
      MakePlacement(kBystanderId, MakeLayout({{{.row_count = 8000, .array_count = kMaxArrays}}}));
  proto::Placement placement_;
  SwitchId home_ = 1;
  bool is_moving_ = false;

  std::map<uint32_t, Word> counters_;
  std::map<Word, Word> sketch_counts_;
  Word sketch_total_ = 0;
  std::set<Word> bloom_keys_;
  std::array<int, sizeof(Word)> sum_counts_{};
  std::map<Word, Word> entries_;
  std::multiset<Word> missing_keys_;
  std::multiset<Word> evicted_keys_;
};

TEST_P(PolicyModelTest, KeepsEveryTableCorrectThroughRandomChanges) {
  for (int change_index = 0; change_index < 40 && !HasFailure(); ++change_index) {
    SCOPED_TRACE(testing::Message() << "change " << change_index);
    RunTrafficUntil([&] { return random_() % 300 == 0; });
    ++new_version_;
    random_() % 3 == 0 ? MoveToOtherSwitch() : ResizeInPlace();
    if (!HasFailure()) CheckWholeState();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PolicyModelTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace capsule::control
