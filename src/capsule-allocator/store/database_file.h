// Reads the database file of a stopped etcd member, because etcd answers no read without a quorum.
#pragma once

#include <filesystem>

namespace capsule::store {

// Whether a record in the file fails the record checksums or the Raft log. False also if the file
// is missing or has an unknown structure, which is for etcd to report.
bool HasDamagedDatabaseFile(const std::filesystem::path& member_directory);

}  // namespace capsule::store
