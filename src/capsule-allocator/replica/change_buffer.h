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
      indexes_.clear();
      proto::EncodedChangeBatch& first = batches_.emplace_back();
      first.set_term(batch.term());
      first.set_base_sequence(batch.base_sequence());
    }
    proto::EncodedChangeBatch& merged = batches_.back();
    merged.set_sequence(batch.sequence());
    for (const proto::Allocation& allocation : batch.allocations()) {
      const auto [entry, is_new] = indexes_.try_emplace(allocation.id(), merged.allocations_size());
      if (is_new) merged.add_allocations();
      allocation.SerializeToString(merged.mutable_allocations(entry->second));
    }
  }

  // In order.
  std::vector<proto::EncodedChangeBatch> TakeBatches() { return std::exchange(batches_, {}); }

 private:
  std::vector<proto::EncodedChangeBatch> batches_;
  // By allocation ID, into the allocations of the last batch.
  absl::flat_hash_map<uint64_t, int> indexes_;
};

}  // namespace capsule::replica
