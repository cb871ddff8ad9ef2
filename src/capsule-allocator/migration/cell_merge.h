// Releases up to 0.2.1 stored a ledger for each cell. This turns those into one, without I/O.
#pragma once

#include <map>
#include <string>

#include "base/status.h"

namespace capsule::migration {

// By key.
using StoreContents = std::map<std::string, std::string>;

// "capsule/cells/<cell>/". That of cell 0 is the prefix of the merged ledger.
std::string GetCellPrefix(uint32_t cell);

// Returns every record of the merged ledger. `contents` has those of the cells at one revision, and
// its other keys are ignored. Allocations keep their IDs, epochs, tokens and blocks, and a move
// between cells continues as an ordinary one.
//
// DATA_LOSS for a damaged record. FAILED_PRECONDITION if two cells have allocations on switches
// with one ID.
absl::StatusOr<StoreContents> MergeCells(const StoreContents& contents, uint32_t cell_count);

}  // namespace capsule::migration
