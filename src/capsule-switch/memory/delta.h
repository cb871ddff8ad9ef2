// Reads the changed words of an allocation that moves, and writes them at its destination.
//
// A delta is a sequence of records of 64-bit words:
//
//   array << 32 | first_row    first_row is a multiple of 64
//   mask                       bit i: the record has row first_row + i
//   values                     one for each set bit, in row order
#pragma once

#include <absl/functional/function_ref.h>

#include <absl/status/status.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "capsule/address.h"
#include "memory/block_cursor.h"
#include "memory/handover.h"
#include "memory/layout.h"
#include "memory/sliced_job.h"

namespace capsule::memory {

// Makes passes over an allocation whose bounds have track_writes set. The first pass reads every
// word that is not zero, and each later one the words written since the pass before it read their
// block. One object serves a whole move: each run fills one chunk, or ends at the end of a pass.
//
// The first pass runs on the control thread, while capsules write: whatever it reads of a word that
// changes, the word is marked and a later pass sends it again.
//
// A later pass runs as a job. It begins by counting the written words. If they are few enough it
// seals the allocation in the same slice, and is the last. The limit rises with each pass, so every
// move ends.
class CollectJob final : public SlicedJob {
 public:
  static constexpr size_t kChunkWords = 16384;

  // A sealed allocation redirects its clients to `destination`.
  explicit CollectJob(Address destination) : destination_(destination), buffer_(kChunkWords) {}

  // Makes the run that completes the job send its delta to the destination as a datagram too. Only
  // the first call has an effect.
  void EnableHandover(const CipherKey& key);
  // Call before each run, with the published bounds and the index of the chunk that the run fills.
  // Requires !IsComplete().
  void Prepare(const pipeline::Bounds& bounds, uint32_t chunk_index = 0);
  // Takes the place of a run while finished_pass_count() is 0. The chunk ends with the block that
  // takes it to `max_words`, if it is not full before.
  void CollectFirstPassChunk(
      const pipeline::Memory& memory, absl::FunctionRef<void()> after_block = [] {},
      size_t max_words = kChunkWords);

  std::optional<wire::Datagram> GetDatagram() const override;

  // These describe the state after the latest run.
  std::span<const Word> GetDelta() const { return std::span(buffer_).first(delta_size_); }
  const pipeline::Bounds& bounds() const { return bounds_; }
  bool IsSealed() const { return bounds_.state == pipeline::ServingState::kMoved; }
  bool IsBetweenPasses() const { return cursor_.array == 0 && cursor_.first_row == 0; }
  // Every word has been read since its last write.
  bool IsComplete() const { return IsSealed() && IsBetweenPasses(); }
  // The pipeline's time at the seal.
  TimePoint seal_time() const { return seal_time_; }
  // The allocation's capsules on this switch up to the seal.
  uint64_t executed_count() const { return executed_count_; }
  uint32_t finished_pass_count() const { return finished_pass_count_; }

 private:
  bool RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) override;
  bool IsUrgent() const override { return IsSealed(); }
  void SealIfConverged(pipeline::Pipeline& pipeline);
  // Appends the words of the cursor's block that `masks` select.
  void AppendRecords(pipeline::BlockWords words, const pipeline::DirtyMask& masks);
  // Returns false at the end of a pass or of a chunk.
  bool AdvanceCursor();

  const Address destination_;
  pipeline::Bounds bounds_;
  BlockCursor cursor_;
  uint32_t finished_pass_count_ = 0;
  TimePoint seal_time_;
  uint64_t executed_count_ = 0;
  std::vector<Word> buffer_;
  size_t delta_size_ = 0;
  uint32_t chunk_index_ = 0;
  std::optional<HandoverEncoder> handover_;
};

// Fails if a record is malformed or has a row outside `row_counts`, which must fit `blocks`.
absl::Status ValidateDelta(std::span<const Word> delta, const pipeline::BlockTable& blocks,
                           const RowCounts& row_counts);
// Writes a valid `delta` to `blocks`, which no capsule may be using.
void WriteDelta(std::span<const Word> delta, const pipeline::BlockTable& blocks,
                pipeline::Memory& memory);
// Validates `delta`, and writes it if it is valid.
absl::Status ApplyDelta(std::span<const Word> delta, const pipeline::BlockTable& blocks,
                        const RowCounts& row_counts, pipeline::Memory& memory);

}  // namespace capsule::memory
