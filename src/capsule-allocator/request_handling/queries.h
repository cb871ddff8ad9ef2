// Reads of the working state. The caller sends each answer only after that state is committed.
#pragma once

#include <absl/status/statusor.h>

#include "allocator_limits/limits.h"
#include "ledger/ledger_state.h"
#include "request_handling/request_log.h"

namespace capsule::allocator {

// The record of an allocation that the caller may use.
// NOT_FOUND otherwise, so that a tenant cannot tell another's allocation from none.
absl::StatusOr<RecordPointer> FindAllocation(const LedgerState& state,
                                             const proto::LedgerRequest& request, AllocationId id);

// DescribeAllocation, with the traffic and, if asked for, the layout.
proto::Allocation DescribeInFull(LedgerState& state, const Record& record, bool include_layout);

proto::LedgerResponse GetAllocation(LedgerState& state, const proto::LedgerRequest& request);
// GetAllocation for a request with `memory_change`. The result holds once the ledger has committed.
proto::LedgerResponse AuthorizeMemoryChange(LedgerState& state, RequestLog& requests,
                                            const proto::LedgerRequest& request);
// The refusal of a request by a halted ledger. It must not be stored.
proto::LedgerResponse MakeHaltResponse(const LedgerState& state);

absl::Status MakeWrongEpochError(uint32_t epoch, const proto::Allocation& allocation);

// Answers a list request in ID order, with one page if it has `paged`.
proto::LedgerResponse ListAllocations(LedgerState& state, const proto::LedgerRequest& request,
                                      uint64_t sequence);

proto::SwitchStatus DescribeSwitch(LedgerState& state, const proto::SwitchRecord& record,
                                   bool is_silent = false, std::string drain_blocked_reason = "");

// See LedgerRequest.switch_sample_count.
proto::LedgerResponse SampleSwitches(LedgerState& state, size_t max_count);

}  // namespace capsule::allocator
