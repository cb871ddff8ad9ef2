// The cost and edge cases of jobs. tests/switch/policy_model_test.cc checks their results.
#include <gmock/gmock.h>

#include "dataplane/allocation_counter.h"
#include "memory/access_job.h"
#include "memory/delta.h"
#include "memory/resize_job.h"
#include "pipeline/datagram_recorder.h"
#include "support/test_helpers.h"
#include "switch/placement_builder.h"

namespace capsule::memory {
namespace {

using control::MakeLayout;
using control::TestTable;
using testing::ElementsAre;

class JobTest : public testing::Test {
 protected:
  void Install(TestTable table) {
    table_ = table;
    layout_ = MakeLayout({{table}});
    bounds_ = {.track_writes = true,
               .access = std::make_shared<pipeline::Access>(),
               .blocks = MakeBlockTable(layout_, GetBlockMaps(layout_)),
               .row_counts = GetRowCounts(layout_)};
    pipeline_.Publish(bounds_);
  }

  // Returns the slice count.
  uint32_t RunJob(pipeline::Job& job) {
    const size_t allocation_count = GetThreadAllocationCount();
    uint32_t slice_count = 1;
    while (job.RunSlice(pipeline_) == pipeline::Job::Progress::kUnfinished) ++slice_count;
    EXPECT_EQ(GetThreadAllocationCount(), allocation_count) << "a slice allocated";
    return slice_count;
  }

  uint32_t Resize(uint32_t row_count, uint32_t first_stage = 0) {
    table_.row_count = row_count;
    const proto::Layout after = MakeLayout({{table_}}, 0, first_stage);
    ResizeJob job(bounds_, layout_, after, bounds_.version + 1);
    const uint32_t slice_count = RunJob(job);
    job.ZeroReleasedWords(pipeline_.memory());
    layout_ = after;
    bounds_ = job.bounds();
    evictions_ = job.GetEvictions();
    return slice_count;
  }

  Word& GetWord(uint32_t array, uint32_t row) {
    return GetWordsFromRow(pipeline_.memory(), *bounds_.blocks, array, row)[0];
  }

  // As capsules do it.
  void WriteEveryWord() {
    for (BlockCursor cursor; !cursor.IsAtEnd(bounds_); cursor.MoveToNextBlock(bounds_)) {
      const pipeline::BlockWords words = cursor.GetWords(pipeline_.memory(), bounds_);
      for (uint32_t offset = 0; offset < words.size(); ++offset) {
        words[offset] = cursor.first_row + offset + 1;
        pipeline_.memory().MarkDirty(cursor.GetBlock(bounds_), offset);
      }
    }
  }

  // Returns the size of the pass's deltas.
  size_t CollectPass(CollectJob& job) {
    size_t word_count = 0;
    do {
      job.Prepare(bounds_);
      if (job.finished_pass_count() == 0) {
        job.CollectFirstPassChunk(pipeline_.memory());
      } else {
        RunJob(job);
      }
      bounds_ = job.bounds();
      word_count += job.GetDelta().size();
    } while (!job.IsBetweenPasses());
    return word_count;
  }

  pipeline::DatagramRecorder recorder_;
  pipeline::Pipeline pipeline_{recorder_};
  TestTable table_;
  proto::Layout layout_;
  pipeline::Bounds bounds_;
  proto::Evictions evictions_;
};

TEST_F(JobTest, ResizeCostFollowsTheChangeAndNotTheSize) {
  Install({proto::RESIZE_POLICY_KEYED, 60000, 10});
  WriteEveryWord();
  EXPECT_EQ(Resize(60100), 1U);
  EXPECT_EQ(Resize(59950), 1U);
  EXPECT_GT(Resize(30000), 10U);
  EXPECT_GT(Resize(30000, 10), 10U);
}

TEST_F(JobTest, KeyedMergeKeepsTheRowWithTheLargerSecondWord) {
  Install({proto::RESIZE_POLICY_KEYED, 6, 2});
  const Word rows[][2] = {{8, 5}, {9, 5}, {0, 0}, {11, 1}, {12, 6}, {13, 5}};
  for (uint32_t row = 0; row < std::size(rows); ++row) {
    GetWord(0, row) = rows[row][0];
    GetWord(1, row) = rows[row][1];
  }
  Resize(4);
  EXPECT_THAT(evictions_.key_hashes(), ElementsAre(8, 13));
  EXPECT_EQ(GetWord(0, 0), 12U);
  EXPECT_EQ(GetWord(1, 0), 6U);
  EXPECT_EQ(GetWord(0, 1), 9U);
}

TEST_F(JobTest, CountsEveryEvictionButListsALimitedNumber) {
  Install({proto::RESIZE_POLICY_KEYED, 3 * kStageWords, 1});
  WriteEveryWord();
  Resize(1);
  EXPECT_EQ(evictions_.row_count(), 3 * kStageWords - 1);
  EXPECT_EQ(evictions_.key_hashes_size(), int{EvictionList::kMaxKeyHashes});
}

TEST_F(JobTest, MoveSkipsZeroWordsButSendsAWordThatBecomesZero) {
  Install({proto::RESIZE_POLICY_DIRECT, 50000, 4});
  GetWord(2, 65) = 7;
  CollectJob job({});
  CollectPass(job);
  EXPECT_THAT(job.GetDelta(), ElementsAre(Word{2} << 32 | 64, 0b10, 7));
  EXPECT_FALSE(job.IsSealed());

  GetWord(2, 65) = 0;
  pipeline_.memory().MarkDirty(bounds_.blocks->GetRowBlocks(65)[2], 65);
  CollectPass(job);
  EXPECT_THAT(job.GetDelta(), ElementsAre(Word{2} << 32 | 64, 0b10, 0));
  EXPECT_TRUE(job.IsComplete());
  EXPECT_EQ(pipeline_.FindBounds(0)->state, pipeline::ServingState::kMoved);
}

TEST_F(JobTest, MoveIgnoresMarksPastTheLastRow) {
  Install({proto::RESIZE_POLICY_DIRECT, kBlockWords, 1});
  WriteEveryWord();
  Resize(2);
  CollectJob job({});
  CollectPass(job);
  CollectPass(job);
  EXPECT_THAT(job.GetDelta(), ElementsAre(0, 0b11, 1, 2));
}

TEST_F(JobTest, MoveEndsEvenIfEveryWordIsRewrittenDuringEachPass) {
  Install({proto::RESIZE_POLICY_DIRECT, kStageWords, kMaxArrays});
  CollectJob job({});
  while (!job.IsComplete() && job.finished_pass_count() < 26) {
    WriteEveryWord();
    EXPECT_GT(CollectPass(job), size_t{kStageWords} * kMaxArrays);
  }
  EXPECT_TRUE(job.IsComplete());
}

TEST_F(JobTest, ApplyDeltaRefusesMalformedRecords) {
  Install({proto::RESIZE_POLICY_DIRECT, 70, 2});
  const auto apply = [&](const std::vector<Word>& delta) {
    return ApplyDelta(delta, *bounds_.blocks, bounds_.row_counts, pipeline_.memory());
  };
  const std::vector<Word> malformed_deltas[] = {{0},
                                                {0, 0b11, 1},
                                                {0, 0},
                                                {1, 1, 1},
                                                {Word{2} << 32, 1, 1},
                                                {64, 1 << 6, 1},
                                                {0xffffffc0, Word{1} << 63, 1}};
  for (const std::vector<Word>& delta : malformed_deltas) {
    EXPECT_TRUE(absl::IsInvalidArgument(apply(delta))) << testing::PrintToString(delta);
  }
  EXPECT_OK(apply({Word{1} << 32 | 64, 1 << 5, 9}));
  EXPECT_EQ(GetWord(1, 69), 9U);
}

TEST_F(JobTest, SnapshotInspectionAndRemovalAllocateNothing) {
  Install({proto::RESIZE_POLICY_DIRECT, 50000, 4});
  WriteEveryWord();
  proto::AccessMemoryRequest request;
  request.set_snapshot(true);
  AccessJob access_job(bounds_, layout_, request);
  RunJob(access_job);
  EXPECT_EQ(access_job.result().arrays(3).words(49999), 50000U);

  InspectionJob inspection_job({0, 1});
  RunJob(inspection_job);
  EXPECT_EQ(inspection_job.entries().size(), 1U);

  RemoveJob remove_job(0, std::nullopt);
  RunJob(remove_job);
  EXPECT_EQ(pipeline_.FindBounds(0), nullptr);
  ZeroBlocks(pipeline_.memory(), ListBlocks(layout_));
  EXPECT_EQ(GetWord(3, 49999), 0U);
}

}  // namespace
}  // namespace capsule::memory
