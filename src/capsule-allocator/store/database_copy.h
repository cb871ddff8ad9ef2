// Tracks whether an etcd member has a database from the leader that nobody has compared yet.
//
// etcd's database has no checksums. A copy of a damaged one would confirm the reads of the
// original, and the two would outvote an intact member.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace capsule::store {

// The mark is a file, so it outlasts the allocator.
bool HasUnverifiedCopy(const std::filesystem::path& member_directory);
absl::Status MarkUnverifiedCopy(const std::filesystem::path& member_directory);
absl::Status MarkVerifiedCopy(const std::filesystem::path& member_directory);

}  // namespace capsule::store
