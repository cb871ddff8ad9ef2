#include "memory/access_job.h"

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "capsule/program.h"
#include "memory/simple_jobs.h"

namespace capsule::memory {
namespace {

// No program would find a misplaced key, until a shrink moved its outdated row into reach.
absl::Status ValidateKeyedRows(const proto::ArrayContents& key_hashes, int array) {
  for (int row = 0; row < key_hashes.words_size(); ++row) {
    const Word key_hash = key_hashes.words(row);
    const uint32_t expected_row = GetLinearHashRow(key_hash, key_hashes.words_size());
    if (key_hash != 0 && std::cmp_not_equal(expected_row, row)) {
      return MakeInvalidArgument(
          "load has key hash {:#x} in row {} of array {}, but a keyed table keeps it in row {}",
          key_hash, row, array, expected_row);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateLoad(const proto::AccessMemoryRequest& request, const proto::Layout& layout) {
  if (request.load().empty()) return absl::OkStatus();
  if (request.load_size() != layout.arrays_size()) {
    return MakeInvalidArgument("load has {} arrays, but the allocation has {}", request.load_size(),
                               layout.arrays_size());
  }
  int array = 0;
  for (const proto::Table& table : layout.tables()) {
    for (uint32_t column = 0; column < table.array_count(); ++column, ++array) {
      const uint32_t word_count = request.load(array).words_size();
      if (word_count != 0 && word_count != table.row_count()) {
        return MakeInvalidArgument("load has {} words for array {}, whose row count is {}",
                                   word_count, array, table.row_count());
      }
      if (column == 0 && table.policy() == proto::RESIZE_POLICY_KEYED) {
        CAPSULE_RETURN_IF_ERROR(ValidateKeyedRows(request.load(array), array));
      }
    }
  }
  return absl::OkStatus();
}

AccessJob::AccessJob(pipeline::Bounds bounds, const proto::Layout& layout,
                     proto::AccessMemoryRequest request)
    : bounds_(std::move(bounds)), request_(std::move(request)) {
  result_.set_epoch(bounds_.epoch);
  result_.set_version(bounds_.version);
  *result_.mutable_tables() = layout.tables();
  if (!request_.snapshot()) return;
  for (const proto::Table& table : layout.tables()) {
    for (uint32_t column = 0; column < table.array_count(); ++column) {
      result_.add_arrays()->mutable_words()->Resize(table.row_count(), 0);
    }
  }
}

bool AccessJob::RunWithinBudget(pipeline::Pipeline& pipeline, SliceBudget& budget) {
  for (; !cursor_.IsAtEnd(bounds_) && !budget.IsSpent(); cursor_.MoveToNextBlock(bounds_)) {
    const pipeline::BlockWords words = cursor_.GetWords(pipeline.memory(), bounds_);
    if (request_.snapshot()) {
      Word* snapshot = result_.mutable_arrays(cursor_.array)->mutable_words()->mutable_data();
      std::ranges::copy(words, snapshot + cursor_.first_row);
    }
    if (!request_.load().empty() && !request_.load(cursor_.array).words().empty()) {
      std::copy_n(request_.load(cursor_.array).words().data() + cursor_.first_row, words.size(),
                  words.begin());
    } else if (request_.clear()) {
      ZeroWords(words);
    }
    budget.Spend(2 * kBlockWords);
  }
  const bool is_finished = cursor_.IsAtEnd(bounds_);
  bounds_.state = is_finished ? pipeline::ServingState::kServing : pipeline::ServingState::kBusy;
  pipeline.Publish(bounds_);
  return is_finished;
}

}  // namespace capsule::memory
