// What a recovery must know from outside the store, which has lost writes. No I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/status.h"
#include "capsule/address.h"
#include "capsule/control.pb.h"
#include "capsule/node.pb.h"
#include "capsule/store.pb.h"

namespace capsule::replica {

struct RecoveryEvidence {
  // Takes everything but the entries.
  void AddAnswer(Address sender, const proto::TenantLog& log);

  // FAILED_PRECONDITION names each kind of evidence that is missing, unless `request` gives it up.
  absl::Status Check(const proto::RecoverFleetRequest& request) const;

  // What the recovering allocator knows: the switches of its fleet file and of the store, the
  // digest of that file, and the tenant records by name.
  std::set<Address> listed_addresses;
  std::string fleet_digest;
  std::map<std::string, proto::TenantRecord> stored_records;
  // Absent: the store is new, so the logs of any history are its evidence.
  std::optional<uint64_t> history_id;

  // Of each other allocator, by ID. Absent: it has not answered.
  std::map<uint32_t, std::optional<std::string>> other_fleet_digests;

  // Of the switches that have answered, by node address.
  std::map<Address, uint64_t> incarnations;
  // The newest copy of each tenant record, by name.
  std::map<std::string, proto::TenantRecord> copies;
  // The newest announcement.
  std::optional<proto::TenantLogHolders> holders;
  // The highest values in any answer.
  int64_t max_evicted_unix_us = 0;
  int64_t unix_time_ms = 0;
};

}  // namespace capsule::replica
