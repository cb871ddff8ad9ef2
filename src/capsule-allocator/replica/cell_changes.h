// Runs the sequences of allocator/attempt_sequence.h through the CellRouter.
#pragma once

#include "allocator/attempt_sequence.h"
#include "replica/caller.h"
#include "replica/cell_router.h"

namespace capsule::replica {

// Of the tenant of `change`, which has a `home_cell`. An allocation that is changing cells counts
// once: in the home cell while that owns it, and otherwise outside it while another cell has it.
ResultTask<std::vector<uint64_t>> CountWordsByCell(CellRouter& router, proto::CellRequest change,
                                                   TimePoint deadline);
ResultTask<uint64_t> CountWordsOutsideHomeCell(CellRouter& router, proto::CellRequest change,
                                               TimePoint deadline);

// `request` is the first attempt. A create or resize may use `cell_count` cells.
ResultTask<proto::ChangeResult> SendChange(CellRouter& router, proto::CellRequest request,
                                           TimePoint deadline, uint32_t cell_count = 1);

// For a change of a switch that is in `cell` now: the cell that has an earlier copy of the
// operator's request, or else `cell`. UNKNOWN if any cell may have dropped its result.
ResultTask<uint32_t> FindDecidingCell(CellRouter& router, Caller caller, std::string request_id,
                                      absl::StatusOr<uint32_t> cell);

struct Cancellation {
  absl::Status status;
  // Some cell had received the request.
  bool is_request_known = false;
};

// Cancels the request of `caller` itself. Its later copies get `refusal`, or CANCELLED if that is
// OK.
Task<Cancellation> CancelInEveryCell(CellRouter& router, Caller caller, std::string request_id,
                                     absl::Status refusal = absl::OkStatus());

}  // namespace capsule::replica
