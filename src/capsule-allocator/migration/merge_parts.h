// The parts of MergeCells(). Each adds the records of one kind to `merged`.
#pragma once

#include <set>
#include <vector>

#include "ledger/ledger_format.h"
#include "migration/cell_merge.h"

namespace capsule::migration {

// Indexed by cell. A switch is in at most one of them.
using CellSnapshots = std::vector<allocator::LedgerSnapshot>;

// What the merged allocations imply for the results.
struct RequestSummary {
  // The keys of the requests in progress.
  std::set<std::string> running_keys;
  // Results up to this request time may be missing.
  int64_t max_dropped_time_ms = 0;
};

// No switch has had `unused_generation`.
RequestSummary MergeAllocations(const CellSnapshots& cells, uint64_t unused_generation,
                                StoreContents& merged);
absl::Status MergeResults(const CellSnapshots& cells, const RequestSummary& requests,
                          StoreContents& merged);
void MergeUsage(const CellSnapshots& cells, StoreContents& merged);

// A request took several attempts, each with a key of its own. Returns that of the first, which is
// the only one now.
std::string GetFirstAttemptKey(std::string_view request_key);

// The unknown fields are those of legacy_cells.proto.
template <typename Message>
std::string SerializeKnownFields(Message message) {
  message.DiscardUnknownFields();
  return message.SerializeAsString();
}

}  // namespace capsule::migration
