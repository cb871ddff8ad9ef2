// Sizes for a resize of any of the services.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <vector>

#include "capsule/allocation.h"

namespace capsule::services {

// The row counts, for Client::ResizeAllocation, that MakeTables gives for `word_count` and the
// service and parameters that produced `tables`.
absl::StatusOr<std::vector<uint32_t>> GetRowCounts(const std::vector<TableSpec>& tables,
                                                   uint64_t word_count);

}  // namespace capsule::services
