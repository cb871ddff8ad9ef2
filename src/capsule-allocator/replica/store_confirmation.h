// Keeps the records outside the cells, which are the tenants and their credentials, from being used
// while the store may have lost writes. allocator/rollback_detector.h says how a cell finds out.
#pragma once

#include "replica/cell_host.h"

namespace capsule::replica {

// The cells that have switches in the fleet file, or all if none has. A cell without switches
// confirms any store.
std::vector<uint32_t> ListConfirmingCells(const Fleet& fleet);

// Returns the first of ListConfirmingCells once every cell has confirmed the store, because the
// voters of any one cell can acknowledge a tenant change.
// Otherwise FAILED_PRECONDITION for a halt, or else UNAVAILABLE. Thread-safe.
absl::StatusOr<uint32_t> FindConfirmedCell(const Fleet& fleet, const CellHost& host);

// See CellOptions::list_blocked_cells. Thread-safe.
std::vector<uint32_t> ListBlockedCells(const Fleet& fleet, const CellHost& host);

}  // namespace capsule::replica
