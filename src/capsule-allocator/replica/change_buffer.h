// Merges consecutive change batches, so that mirrors get fewer and smaller messages. This
// file does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "capsule/ledger.pb.h"

namespace capsule::replica {

class ChangeBuffer {
 public:
  // Extends the last batch if `batch` continues it in the same term. A merged batch keeps only the
  // last revision of each allocation.
  void Add(const proto::ChangeBatch& batch) {
    if (batches_.empty() || batches_.back().term() != batch.term() ||
        batches_.back().sequence() != batch.base_sequence()) {
      StartBatch(batch);
    }
    for (uint32_t offset = 0; const proto::Allocation& allocation : batch.allocations()) {
      if (byte_count_ >= kMaxBatchBytes) {
        // The full batch is complete only up to the base of `batch`.
        batches_.back().set_sequence(batch.base_sequence());
        batches_.back().set_offset(offset);
        batches_.back().clear_digest();
        StartBatch(batch);
        batches_.back().set_base_offset(offset);
      }
      ++offset;
      proto::EncodedChangeBatch& merged = batches_.back();
      const auto [entry, is_new] = indexes_.try_emplace(allocation.id(), merged.allocations_size());
      if (is_new) merged.add_allocations();
      allocation.SerializeToString(merged.mutable_allocations(entry->second));
      byte_count_ += merged.allocations(entry->second).size();
    }
    batches_.back().set_sequence(batch.sequence());
    batches_.back().clear_digest();
    if (batch.has_digest()) batches_.back().set_digest(batch.digest());
  }

  // In order.
  std::vector<proto::EncodedChangeBatch> TakeBatches() { return std::exchange(batches_, {}); }

 private:
  // The loss notices of one transaction can exceed a bus message.
  static constexpr size_t kMaxBatchBytes = size_t{4} << 20;

  void StartBatch(const proto::ChangeBatch& first) {
    indexes_.clear();
    byte_count_ = 0;
    batches_.emplace_back().set_term(first.term());
    batches_.back().set_base_sequence(first.base_sequence());
  }

  std::vector<proto::EncodedChangeBatch> batches_;
  // Added to the last batch.
  size_t byte_count_ = 0;
  // By allocation ID, into the allocations of the last batch.
  absl::flat_hash_map<uint64_t, int> indexes_;
};

}  // namespace capsule::replica
