// The identity of a store's history, which outlasts the compaction of its log.
//
// A history can fork only when members start. So after each start a member appends a random ID to a
// list in the store, and two forks get different lists. Each member keeps a copy in a file, because
// etcd answers nothing before it has voted.
#pragma once

#include "capsule/store.pb.h"
#include "store/cluster_admin.h"

namespace capsule::store {

// Empty if the file is missing or unreadable.
proto::StoreLineage LoadLineage(const std::filesystem::path& member_directory);

// Must succeed before the member starts.
absl::Status SavePendingLineage(const std::filesystem::path& member_directory,
                                proto::StoreLineage lineage);

// For a member that serves. Appends an ID if that is pending, and updates the file from the store.
absl::Status SyncLineage(const std::filesystem::path& member_directory, ClusterAdmin& admin);

}  // namespace capsule::store
