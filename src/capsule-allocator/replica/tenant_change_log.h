// Copies of the changed tenant records in the memory of some switches.
//
// A restored or rolled-back store brings back deleted tenants, lifts suspensions and lacks new
// tenants. A recovery undoes that with the copies. They have a MAC under the credential key, so a
// switch can lose an entry but cannot forge one.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "replica/cell_router.h"

namespace capsule::replica {

// Front-end thread only.
class TenantChangeLog {
 public:
  // By tenant name.
  using Records = std::map<std::string, proto::TenantRecord>;

  TenantChangeLog(const Fleet& fleet, const AllocatorSecrets& secrets, const ReplicaBus& bus,
                  const CellHost& host, CellRouter& router)
      : fleet_(fleet), secrets_(secrets), bus_(bus), host_(host), router_(router) {}

  // Sends the committed `record`. Returns once a switch would notice its loss from the store.
  Task<absl::Status> Append(std::string name, proto::TenantRecord record, TimePoint deadline);

  // Returns the newest record of each name on those switches that answer in time.
  Task<Records> Read(std::vector<Address> node_addresses);

  void HandleLog(const proto::TenantLog& log);

 private:
  struct PendingRead {
    Records records;
    size_t answer_count = 0;
  };

  std::string ComputeEntryMac(std::string_view body) const;

  const Fleet& fleet_;
  const AllocatorSecrets& secrets_;
  const ReplicaBus& bus_;
  const CellHost& host_;
  CellRouter& router_;
  // By call ID.
  std::map<uint64_t, PendingRead> reads_;
};

}  // namespace capsule::replica
