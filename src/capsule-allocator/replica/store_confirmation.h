// Keeps the records outside the cells, which are the tenants and their credentials, from being used
// while the store may have lost writes. allocator/rollback_detector.h says how a cell finds out.
#pragma once

#include "replica/cell_host.h"

namespace capsule::replica {

// Returns a cell that has confirmed the store, if none is halted. One is enough, because a rollback
// sets every cell back. Otherwise FAILED_PRECONDITION for a halt, or else UNAVAILABLE. Thread-safe.
absl::StatusOr<uint32_t> FindConfirmedCell(const Fleet& fleet, const CellHost& host);

}  // namespace capsule::replica
