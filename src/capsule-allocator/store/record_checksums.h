// Checksums of a member's records, from the last time that another member confirmed all of them.
// When two databases differ, these show which has changed since.
#pragma once

#include <filesystem>

#include "capsule/etcd.pb.h"
#include "capsule/store.pb.h"

namespace capsule::store {

class RecordChecksums {
 public:
  // Covers no record if the member has no valid file.
  explicit RecordChecksums(const std::filesystem::path& member_directory);

  // Whether `page` has a record that is older than the last complete pass, and was not seen by it.
  bool HasChangedRecord(const etcdserverpb::RangeResponse& page) const;

  // Takes the pages of a pass in order, and replaces the checksums and the file after the last.
  void AddConfirmedPage(const etcdserverpb::RangeResponse& page);

 private:
  std::filesystem::path path_;
  proto::RecordChecksums complete_pass_;
  proto::RecordChecksums current_pass_;
};

}  // namespace capsule::store
