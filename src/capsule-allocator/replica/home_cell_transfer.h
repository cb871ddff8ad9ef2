// The front end's side of the transfer of a tenant's home cell. See allocator/home_cell.h.
#pragma once

#include <functional>

#include "replica/caller.h"
#include "replica/cell_router.h"

namespace capsule::replica {

// Calls `send_change`, and again with the tenant's next home cell if the last has released it.
// `needs_home_cell`: a quota or a rack group confines the change.
ResultTask<proto::ChangeResult> SendWithCurrentHomeCell(
    CellRouter& router, TenantDirectory& tenants, Caller caller, bool needs_home_cell,
    std::function<ResultTask<proto::ChangeResult>(Caller)> send_change);

}  // namespace capsule::replica
