// The JSON file of `capsule alloc snapshot` and `capsule alloc load`. docs/cli.md has the format.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "capsule/client.h"

namespace capsule::cli {

// One line of JSON.
std::string FormatSnapshot(const MemorySnapshot& snapshot);

// Reads `path`, or standard input for "-". The result has one entry for each array of its tables,
// with row_count words or none.
absl::StatusOr<MemorySnapshot> LoadSnapshot(const std::string& path);

}  // namespace capsule::cli
