// The base of the jobs that read or rewrite an allocation on the packet thread.
#pragma once

#include <cstdint>
#include <span>

#include "capsule/limits.h"
#include "pipeline/job.h"

namespace capsule::memory {

// The work left in a slice, in words read plus words written. It is counted rather than timed, so
// that a simulation is repeatable.
class SliceBudget {
 public:
  explicit SliceBudget(int64_t word_count) : word_count_(word_count) {}

  bool IsSpent() const { return word_count_ <= 0; }
  void Spend(int64_t word_count) { word_count_ -= word_count; }

 private:
  int64_t word_count_;
};

// See journal/memory-jobs.md for other sizes.
inline constexpr int64_t kSliceWords = 8192;

// A job is built and destroyed on the control thread, and allocates nothing in between. At most one
// job for an allocation is outstanding, so a job's copy of the bounds is the current one.
class SlicedJob : public pipeline::Job {
 public:
  Progress RunSlice(pipeline::Pipeline& pipeline) final {
    pipeline.Drain();
    SliceBudget budget(slice_words_);
    if (RunWithinBudget(pipeline, budget)) return Progress::kFinished;
    return IsUrgent() ? Progress::kUrgent : Progress::kUnfinished;
  }

  // Requires word_count > 0.
  void set_slice_words(int64_t word_count) { slice_words_ = word_count; }

 private:
  // Works until `budget` is spent, with no capsule in flight. Returns true when the job is done.
  virtual bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) = 0;
  virtual bool IsUrgent() const { return false; }

  int64_t slice_words_ = kSliceWords;
};

// The words of `array` from `row` to the end of that row's block.
inline pipeline::BlockWords GetWordsFromRow(pipeline::Memory& memory,
                                            const pipeline::BlockTable& blocks, uint32_t array,
                                            uint32_t row) {
  return memory.GetBlock(blocks.GetRowBlocks(row)[array]).subspan(row % kBlockWords);
}

}  // namespace capsule::memory
