// Tracks whether an etcd member has a database from the leader that nobody has compared yet.
//
// etcd's database has no checksums. A copy of a damaged one would confirm the reads of the
// original, and the two would outvote an intact member.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/status.h"

namespace capsule::store {

// The mark is a file, so it outlasts the allocator.
bool HasUnverifiedCopy(const std::filesystem::path& member_directory);
absl::Status MarkUnverifiedCopy(const std::filesystem::path& member_directory);
absl::Status MarkVerifiedCopy(const std::filesystem::path& member_directory);

// etcd installs the leader's database by renaming it, which changes this number. So does a
// defragmentation. No value if there is no database.
std::optional<ino_t> FindDatabaseInode(const std::filesystem::path& member_directory);

// Lets the next allocator detect a copy that etcd installs just before this one is killed.
absl::Status SaveDatabaseInode(const std::filesystem::path& member_directory, ino_t inode);
// Returns the saved inode, or the current one if none was saved in this directory. A copy of the
// directory has other inodes, so it does not count as the same.
std::optional<ino_t> LoadDatabaseInode(const std::filesystem::path& member_directory);

}  // namespace capsule::store
