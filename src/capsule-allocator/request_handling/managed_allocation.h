// The updates that only a managed allocation has: its marking, its origin and its clear.
#pragma once

#include "ledger/context.h"
#include "ledger/records.h"

namespace capsule::allocator {

// Applies `marks_managed`, `origin` and `cleared_epoch`. Discard `record` after an error.
absl::Status ApplyManagedUpdate(const Context& context,
                                const proto::UpdateAllocationRequest& update, Record& record);

// Whether the answer to `update`, which `record` has applied, waits for no switch.
bool IsLedgerOnlyUpdate(const proto::UpdateAllocationRequest& update, const Record& record);

}  // namespace capsule::allocator
