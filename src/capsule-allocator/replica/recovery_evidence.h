// What a recovery must know from outside the store, which has lost writes. No I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/status.h"
#include "capsule/address.h"
#include "capsule/control.pb.h"
#include "capsule/node.pb.h"
#include "capsule/store.pb.h"

namespace capsule::replica {

struct RecoveryEvidence {
  // Takes everything but the entries.
  void AddAnswer(Address sender, const proto::TenantLog& log);
  // Takes one entry, in any order.
  void AddCopy(const std::string& name, const proto::TenantRecord& copy);

  // Gives `record` the credential of a later revocation of the same tenant, if a copy or the store
  // has one. A revocation can follow a change that its recovery gave up, so the record with the
  // newest change may lack it.
  void ApplyLastRevocation(const std::string& name, proto::TenantRecord& record) const;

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
  // The newest copy of each tenant record, by name. Its `requests` has the results that follow
  // from all copies.
  std::map<std::string, proto::TenantRecord> copies;
  // The copy that a call or a revocation has written last, by name and tenant ID.
  std::map<std::pair<std::string, uint32_t>, proto::TenantRecord> last_written_copies;
  // The newest announcement.
  std::optional<proto::TenantLogHolders> holders;
  // The highest values in any answer.
  int64_t max_evicted_unix_us = 0;
  int64_t unix_time_ms = 0;
};

}  // namespace capsule::replica
