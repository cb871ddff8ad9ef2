// Compares the database of an allocator's etcd member with those of the other members, because etcd
// keeps no checksum of its records.
#pragma once

#include "store/etcd_transport.h"
#include "store/record_checksums.h"

namespace capsule::store {

class DatabaseCheck {
 public:
  DatabaseCheck(BlockingEtcdClient& etcd_client, size_t own_endpoint_index,
                const std::filesystem::path& member_directory)
      : etcd_client_(etcd_client),
        own_endpoint_index_(own_endpoint_index),
        member_directory_(member_directory),
        checksums_(member_directory) {}

  // Compares the next kDatabaseCheckKeyCount keys, and starts again after the last. DATA_LOSS if
  // two other members agree on records that the own member does not have, or contradict its
  // revision. Where the record checksums or the Raft log show which side has changed, they decide
  // instead, and one other member is enough.
  absl::Status CheckNextKeys();

 private:
  // Whether the own member's revision lies outside those that another has before and after it.
  bool HasOtherRevision(size_t endpoint_index);
  absl::Status CheckRevision();
  // The writes that are newer than the checksums, if the own log has them all. Reads the whole log.
  std::optional<WriteHashes> ReadRecentWrites();
  // Checks the whole own database against the checksums and the log.
  bool HasAnyChangedRecord();
  // Returns whether the other members confirm `own_page`, the answer to `request`.
  absl::StatusOr<bool> ComparePage(const etcdserverpb::RangeRequest& request,
                                   const etcdserverpb::RangeResponse& own_page);

  BlockingEtcdClient& etcd_client_;
  const size_t own_endpoint_index_;
  const std::filesystem::path member_directory_;
  // The last one that was compared. Empty: none.
  std::string last_key_;
  RecordChecksums checksums_;
};

// See ClusterAdmin::CompareDatabases(). `min_member_count` of the other members must answer.
absl::Status CheckDatabasesAgree(BlockingEtcdClient& etcd_client, size_t own_endpoint_index,
                                 size_t min_member_count, bool includes_own);

}  // namespace capsule::store
