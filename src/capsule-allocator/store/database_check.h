// Compares the database of an allocator's etcd member with those of the other members, because etcd
// keeps no checksum of its records.
#pragma once

#include "store/etcd_transport.h"

namespace capsule::store {

class DatabaseCheck {
 public:
  DatabaseCheck(BlockingEtcdClient& etcd_client, size_t own_endpoint_index)
      : etcd_client_(etcd_client), own_endpoint_index_(own_endpoint_index) {}

  // Compares the next kDatabaseCheckKeyCount keys, and starts again after the last. DATA_LOSS if
  // two other members agree on records that the own member does not have, or contradict its
  // revision.
  absl::Status CheckNextKeys();

 private:
  // Whether the own member's revision lies outside those that another has before and after it.
  bool HasOtherRevision(size_t endpoint_index);
  absl::Status CheckRevision();

  BlockingEtcdClient& etcd_client_;
  const size_t own_endpoint_index_;
  // The last one that was compared. Empty: none.
  std::string last_key_;
};

}  // namespace capsule::store
