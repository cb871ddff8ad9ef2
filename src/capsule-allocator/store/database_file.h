// Reads the database file of an etcd member, because etcd answers no read without a quorum.
#pragma once

#include <filesystem>

namespace capsule::store {

enum class DatabaseFileState {
  // The record checksums and the Raft log account for every record, and none is missing.
  kVerified,
  // A record fails the checksums or the log.
  kDamaged,
  // The log does not reach back to the checksums, as after a copy from the leader, and the file
  // contradicts neither.
  kUnverifiable,
  // A record may be missing or outdated. Also for a missing file or an unknown structure, which is
  // for etcd to report.
  kUnverified,
};

// The result is reliable only while etcd does not write the file.
DatabaseFileState CheckDatabaseFile(const std::filesystem::path& member_directory);

}  // namespace capsule::store
