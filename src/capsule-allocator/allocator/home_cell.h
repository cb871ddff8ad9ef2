// A cell's side of the transfer of a tenant's home cell.
//
// Only the home cell grants memory under a fleet-wide quota, or to a member of a rack group. A cell
// without switches releases that role: it stores that it grants nothing more for the tenant's
// current home generation. Only then does a front end store the next generation, with another
// cell, so no two cells ever act as the home cell. The role returns in the same way once the
// tenant's first home cell has a switch again.
#pragma once

#include <optional>

#include "allocator/cell_state.h"

namespace capsule::allocator {

// Returns the answer to `request` if that names this cell as the home cell, and the cell has
// released the role or releases it now. The answer holds once the ledger has committed.
std::optional<proto::CellResponse> CheckHomeCell(const Context& context, CellState& state,
                                                 const proto::CellRequest& request);

// Why this cell, which has no switch, is still the home cell of the tenant.
absl::Status DescribeEmptyHomeCell(const Context& context, const CellState& state,
                                   const proto::Tenant& tenant);

}  // namespace capsule::allocator
