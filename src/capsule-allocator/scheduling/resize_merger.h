// Lets the resizes that wait for one allocation share a commit and a job on the switch.
//
// Growing a table and shrinking it back leaves its contents as they were. So a resize leaves no
// trace if its size is at least the size before it, or at least that of a later resize. Such
// resizes are merged into the later one: only that one runs, and they succeed when it has. They
// have changed nothing until then, so after a failover their retries run as new requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "allocator_limits/limits.h"
#include "scheduling/change_handler.h"

namespace capsule::allocator {

class ResizeMerger {
 public:
  ResizeMerger(Ledger& ledger, const LedgerState& state, RequestLog& requests,
               const ChangeHandler& handler)
      : ledger_(ledger), state_(state), requests_(requests), handler_(handler) {}

  // `changes` are the next ones of one allocation, in order. Merges as many as possible into the
  // one after them, and returns the index of that one, which the caller must attempt at once.
  size_t MergeResizes(std::span<PendingChange* const> changes);

  // The allocation is idle or gone: answers the resizes that were merged.
  void FinishMergedResizes(AllocationId id);

 private:
  size_t FindLastMergeTarget(std::span<PendingChange* const> changes, const Tables& tables) const;

  Ledger& ledger_;
  const LedgerState& state_;
  RequestLog& requests_;
  const ChangeHandler& handler_;
  // Request keys with their results. Never iterated.
  absl::flat_hash_map<AllocationId, std::vector<std::pair<std::string, proto::LedgerResponse>>>
      results_;
};

}  // namespace capsule::allocator
