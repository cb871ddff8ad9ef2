// Tells the operator why the Relocator finds no switch for an allocation.
#pragma once

#include <absl/status/status.h>

#include <string>

#include "allocator/records.h"

namespace capsule::allocator {

// `refusal` is that of a move of `record` alone within its cell. `error` is OK if every other step
// has failed for lack of room.
std::string DescribeBlockage(const Record& record, const absl::Status& refusal,
                             const absl::Status& error, uint32_t cell_count);

}  // namespace capsule::allocator
