// Runs the sequences of allocator/attempt_sequence.h through the CellRouter.
#pragma once

#include "allocator/attempt_sequence.h"
#include "replica/caller.h"
#include "replica/cell_router.h"

namespace capsule::replica {

struct WordCounts {
  uint64_t SumOtherCells(uint32_t cell) const;

  std::vector<uint64_t> by_cell;
  // An allocation that changed cells during the count may be in it more than once.
  bool is_upper_bound = false;
};

// Of the tenant of `change`, which has a `home_cell`. An allocation that is changing cells counts
// once: in the home cell while that owns it, and otherwise outside it while another cell has it.
// With `needs_exact_count` it reads every cell until no move begins or ends between two rounds.
// It also waits until each cell has heard that a failed move into it is over. Otherwise it returns
// an upper bound in those cases.
ResultTask<WordCounts> CountWordsByCell(CellRouter& router, proto::CellRequest change,
                                        TimePoint deadline, bool needs_exact_count = false);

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
