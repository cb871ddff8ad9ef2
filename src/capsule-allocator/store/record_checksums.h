// Checksums of a member's records, from the last time that another member confirmed all of them.
// When two databases differ, these show which has changed since.
#pragma once

#include <filesystem>

#include "capsule/etcd.pb.h"
#include "capsule/store.pb.h"
#include "store/raft_log.h"

namespace capsule::store {

class RecordChecksums {
 public:
  // Covers no record if the member has no valid file.
  explicit RecordChecksums(const std::filesystem::path& member_directory);

  // Whether `page` has a record that is older than the last complete pass, and was not seen by it.
  // With `logged_writes`, also whether it has a newer record that is not among those.
  bool HasChangedRecord(const etcdserverpb::RangeResponse& page,
                        const std::optional<WriteHashes>& logged_writes = std::nullopt) const;

  // The checksums cover the writes of the Raft entries up to this one.
  uint64_t log_index() const {
    return complete_pass_.revision() == 0 ? 0 : complete_pass_.log_index();
  }

  // Takes the pages of a pass in order, and replaces the checksums and the file after the last.
  // The member had applied the entry at `log_index` before it read `page`.
  void AddConfirmedPage(const etcdserverpb::RangeResponse& page, uint64_t log_index);

 private:
  std::filesystem::path path_;
  proto::RecordChecksums complete_pass_;
  proto::RecordChecksums current_pass_;
};

}  // namespace capsule::store
