// Merges a cell's consecutive change batches, so that mirrors get fewer and smaller messages. This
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
  void Add(proto::ChangeBatch batch) {
    if (batches_.empty() || batches_.back().term() != batch.term() ||
        batches_.back().sequence() != batch.base_sequence()) {
      indexes_.clear();
      proto::ChangeBatch& first = batches_.emplace_back();
      first.set_cell(batch.cell());
      first.set_term(batch.term());
      first.set_base_sequence(batch.base_sequence());
    }
    proto::ChangeBatch& merged = batches_.back();
    merged.set_sequence(batch.sequence());
    for (proto::Allocation& allocation : *batch.mutable_allocations()) {
      const auto [entry, is_new] = indexes_.try_emplace(allocation.id(), merged.allocations_size());
      if (is_new) merged.add_allocations();
      *merged.mutable_allocations(entry->second) = std::move(allocation);
    }
  }

  // In order.
  std::vector<proto::ChangeBatch> TakeBatches() { return std::exchange(batches_, {}); }

 private:
  std::vector<proto::ChangeBatch> batches_;
  // By allocation ID, into the allocations of the last batch.
  absl::flat_hash_map<uint64_t, int> indexes_;
};

}  // namespace capsule::replica
