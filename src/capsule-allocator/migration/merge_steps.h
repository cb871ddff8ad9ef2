// Applies MergeCells() to a store, in transactions that may stop at any point. It does no I/O.
//
// StoreFormat.merge_step names the next step. Each step is computed from records that it does not
// change, so any replica can resume it. Every transaction compares and replaces the format record.
#pragma once

#include <vector>

#include "migration/cell_merge.h"
#include "store/store_client.h"

namespace capsule::migration {

// Returns the transactions that complete the current step, to be committed in order. After a
// conflict, read the store again. The last step sets StoreFormat.cell_count to 1, and earlier
// releases refuse the store from the first transaction on. An error leaves the store as it is.
//
// `contents` has every key below "capsule/" at one revision, and its cell count is above 1.
absl::StatusOr<std::vector<store::Transaction>> PlanMergeStep(const StoreContents& contents);

}  // namespace capsule::migration
