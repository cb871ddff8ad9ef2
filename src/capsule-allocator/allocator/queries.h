// Reads of the working state. The caller sends each answer only after that state is committed.
#pragma once

#include <absl/status/statusor.h>

#include "allocator/cell_state.h"
#include "allocator/request_log.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {

// The record of an allocation that the caller may use.
// NOT_FOUND otherwise, so that a tenant cannot tell another's allocation from none.
absl::StatusOr<RecordPointer> FindAllocation(const CellState& state,
                                             const proto::CellRequest& request, AllocationId id);

// DescribeAllocation, with the traffic and, if asked for, the layout.
proto::Allocation DescribeInFull(CellState& state, const Record& record, bool include_layout);

proto::CellResponse GetAllocation(CellState& state, const proto::CellRequest& request);
// GetAllocation for a request with `memory_change`. The result holds once the ledger has committed.
proto::CellResponse AuthorizeMemoryChange(CellState& state, RequestLog& requests,
                                          const proto::CellRequest& request);
absl::Status MakeWrongEpochError(uint32_t epoch, const proto::Allocation& allocation);

// Answers a list request in ID order, with one page if it has `paged`.
proto::CellResponse ListAllocations(CellState& state, const proto::CellRequest& request,
                                    uint64_t sequence);

proto::SwitchStatus DescribeSwitch(CellState& state, const proto::SwitchRecord& record,
                                   bool is_silent = false, std::string drain_blocked_reason = "");

}  // namespace capsule::allocator
