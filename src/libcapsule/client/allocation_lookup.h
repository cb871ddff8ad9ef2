// Resolves the text by which a person refers to an allocation.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "capsule/client.h"

namespace capsule::client {

// `reference` is an ID as FormatAllocationId prints it, or a name that only one visible allocation
// has. Leading zeros are required, so that a mistyped name cannot select another allocation. An ID
// may start with "0x". Text that is the ID of one allocation and the name of another is refused.
absl::StatusOr<AllocationInfo> FindAllocation(Client& client, const std::string& reference,
                                              const CallOptions& options = {});

}  // namespace capsule::client
