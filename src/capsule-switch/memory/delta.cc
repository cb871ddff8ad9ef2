#include "memory/delta.h"

#include <bit>

#include "base/status.h"

namespace capsule::memory {
namespace {

constexpr uint32_t kRecordRows = 64;
constexpr size_t kRecordHeaderWords = 2;
constexpr size_t kRecordsPerBlock = kBlockWords / kRecordRows;
constexpr size_t kMaxBlockDeltaWords = kRecordsPerBlock * (kRecordHeaderWords + kRecordRows);

// The most written words that the second pass seals with. It doubles every second pass, and exceeds
// the memory of a switch after 24.
constexpr uint64_t kInitialSealWords = 512;

// The packet thread may be writing `word`; see CollectJob.
[[gnu::no_sanitize_thread]] Word LoadWord(const volatile Word& word) { return word; }

pipeline::DirtyMask MaskNonzeroWords(pipeline::BlockWords words) {
  pipeline::DirtyMask masks;
  for (uint32_t record_index = 0; record_index < kRecordsPerBlock; ++record_index) {
    uint64_t mask = 0;
    for (uint32_t index = 0; index < kRecordRows; ++index) {
      mask |= uint64_t{LoadWord(words[record_index * kRecordRows + index]) != 0} << index;
    }
    masks[record_index] = mask;
  }
  return masks;
}

}  // namespace

void CollectJob::EnableHandover(const CipherKey& key) {
  if (!handover_) handover_.emplace(key);
}

void CollectJob::Prepare(const pipeline::Bounds& bounds, uint32_t chunk_index) {
  bounds_ = bounds;
  delta_size_ = 0;
  chunk_index_ = chunk_index;
}

std::optional<wire::Datagram> CollectJob::GetDatagram() const {
  if (!handover_ || handover_->GetBytes().empty()) return std::nullopt;
  return wire::Datagram{destination_, handover_->GetBytes()};
}

void CollectJob::CollectFirstPassChunk(const pipeline::Memory& memory,
                                       absl::FunctionRef<void()> after_block, size_t max_words) {
  do {
    const pipeline::BlockWords words = memory.GetBlock(cursor_.GetBlock(bounds_));
    AppendRecords(words, MaskNonzeroWords(words));
    after_block();
  } while (AdvanceCursor() && delta_size_ < max_words);
}

bool CollectJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) {
  if (IsBetweenPasses()) SealIfConverged(pipeline);
  do {
    if (budget.IsSpent()) return false;
    const pipeline::BlockNumber block = cursor_.GetBlock(bounds_);
    const size_t start_size = delta_size_;
    AppendRecords(pipeline.memory().GetBlock(block), pipeline.memory().TakeDirtyMask(block));
    budget.Spend(static_cast<int64_t>(kRecordsPerBlock + 2 * (delta_size_ - start_size)));
  } while (AdvanceCursor());
  if (IsComplete() && handover_) {
    handover_->Encode({.allocation_id = bounds_.allocation_id,
                       .chunk_index = chunk_index_,
                       .tenant_id = bounds_.tenant_id},
                      GetDelta());
  }
  return true;
}

bool CollectJob::AdvanceCursor() {
  cursor_.MoveToNextBlock(bounds_);
  if (!cursor_.IsAtEnd(bounds_)) return delta_size_ + kMaxBlockDeltaWords <= buffer_.size();
  cursor_ = {};
  ++finished_pass_count_;
  return false;
}

void CollectJob::SealIfConverged(pipeline::Pipeline& pipeline) {
  const uint64_t max_word_count = kInitialSealWords << (finished_pass_count_ - 1) / 2;
  uint64_t word_count = 0;
  for (BlockCursor cursor; !cursor.IsAtEnd(bounds_); cursor.MoveToNextBlock(bounds_)) {
    for (const uint64_t mask : pipeline.memory().GetDirtyMask(cursor.GetBlock(bounds_))) {
      if (mask != 0) word_count += std::popcount(mask);
    }
    if (word_count > max_word_count) return;
  }
  bounds_.state = pipeline::ServingState::kMoved;
  bounds_.moved_to = destination_;
  seal_time_ = pipeline.now();
  pipeline.Publish(bounds_);
  executed_count_ = pipeline.FindCounters(bounds_.allocation_id)->executed;
}

void CollectJob::AppendRecords(pipeline::BlockWords words, const pipeline::DirtyMask& masks) {
  Word* end = buffer_.data() + delta_size_;
  for (uint32_t record_index = 0; record_index < kRecordsPerBlock; ++record_index) {
    uint64_t mask = masks[record_index];
    if (mask == 0) continue;
    const uint32_t offset = record_index * kRecordRows;
    // A cancelled move can leave marks on rows that the block's present table does not have.
    const int64_t row_count = int64_t{cursor_.GetRowCount(bounds_)} - cursor_.first_row - offset;
    if (row_count < kRecordRows) mask &= (uint64_t{1} << std::max<int64_t>(row_count, 0)) - 1;
    if (mask == 0) continue;
    *end++ = Word{cursor_.array} << 32 | (cursor_.first_row + offset);
    *end++ = mask;
    for (; mask != 0; mask &= mask - 1) *end++ = LoadWord(words[offset + std::countr_zero(mask)]);
  }
  delta_size_ = end - buffer_.data();
}

absl::Status ValidateDelta(std::span<const Word> delta, const pipeline::BlockTable& blocks,
                           const RowCounts& row_counts) {
  while (!delta.empty()) {
    if (delta.size() < kRecordHeaderWords ||
        delta.size() < kRecordHeaderWords + std::popcount(delta[1])) {
      return MakeInvalidArgument("the last record of a delta is cut off at {} words", delta.size());
    }
    const uint32_t array = delta[0] >> 32;
    const auto first_row = static_cast<uint32_t>(delta[0]);
    const uint64_t mask = delta[1];
    if (array >= blocks.array_count() || first_row % kRecordRows != 0 || mask == 0 ||
        uint64_t{first_row} + std::bit_width(mask) > row_counts[blocks.GetTable(array)]) {
      return MakeInvalidArgument("a delta record has array {}, first_row {} and mask {:#x}", array,
                                 first_row, mask);
    }
    delta = delta.subspan(kRecordHeaderWords + std::popcount(mask));
  }
  return absl::OkStatus();
}

void WriteDelta(std::span<const Word> delta, const pipeline::BlockTable& blocks,
                pipeline::Memory& memory) {
  for (auto next = delta.begin(); next != delta.end();) {
    const Word position = *next++;
    const pipeline::BlockWords words =
        GetWordsFromRow(memory, blocks, position >> 32, static_cast<uint32_t>(position));
    for (uint64_t mask = *next++; mask != 0; mask &= mask - 1) {
      words[std::countr_zero(mask)] = *next++;
    }
  }
}

absl::Status ApplyDelta(std::span<const Word> delta, const pipeline::BlockTable& blocks,
                        const RowCounts& row_counts, pipeline::Memory& memory) {
  CAPSULE_RETURN_IF_ERROR(ValidateDelta(delta, blocks, row_counts));
  WriteDelta(delta, blocks, memory);
  return absl::OkStatus();
}

}  // namespace capsule::memory
