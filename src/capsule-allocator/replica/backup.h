// Backup files, and the initialization of a store with or without one.
//
// A file is the line "capsule-backup", a 32-byte BLAKE2b checksum and a serialized StoreBackup. It
// holds every allocation's token.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "capsule/store.pb.h"
#include "fleet/fleet_file.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

struct BackupFile {
  std::string checksum;
  proto::StoreBackup backup;
};

// Copies the store as of one revision. Returns the number of records. Fails unless the switches
// have confirmed the store.
ResultTask<size_t> SaveBackup(store::StoreClient& store, const Fleet& fleet,
                              std::filesystem::path path);

// Marks the ledger as halted. Fails when the file is damaged or of a newer version.
absl::StatusOr<BackupFile> LoadBackup(const std::filesystem::path& path);

// Returns when the store is ready for a leader, however long it has no quorum. An empty store is
// filled from `loaded_file`, and replicas that have the same file share that work. Once a restore
// is complete, the file may be missing or damaged, and after the recovery it may be another. Fails
// when the store is of a newer version, or is in use and not made from a file. An older store is
// upgraded once `may_upgrade`, which is called until then, has returned true.
Task<absl::Status> InitializeStore(store::StoreClient& store,
                                   std::optional<absl::StatusOr<BackupFile>> loaded_file,
                                   std::function<ResultTask<bool>()> may_upgrade);

}  // namespace capsule::replica
