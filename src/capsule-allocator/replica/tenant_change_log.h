// Copies of the changed tenant records in the memory of some switches.
//
// A restored or rolled-back store brings back deleted tenants, lifts suspensions and lacks new
// tenants. A recovery undoes that with the copies. They have a MAC under the credential key, so a
// switch can lose an entry but cannot forge one.
#pragma once

#include <map>
#include <set>
#include <string>

#include "replica/ledger_router.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

// Main thread only.
class TenantChangeLog {
 public:
  // By tenant name.
  using Records = std::map<std::string, proto::TenantRecord>;

  TenantChangeLog(const Fleet& fleet, const AllocatorSecrets& secrets, const ReplicaBus& bus,
                  const LedgerHost& host, LedgerRouter& router)
      : fleet_(fleet), secrets_(secrets), bus_(bus), host_(host), router_(router) {}

  // Sends the committed `record`. Returns once its loss from the store would be noticed.
  Task<absl::Status> Append(std::string name, proto::TenantRecord record, TimePoint deadline);

  // Returns the newest record of each name on the switches at `node_addresses` that answer in
  // time. Its `requests` has the results that follow from all copies.
  Task<Records> Read(std::set<Address> node_addresses);

  // While this replica leads  a confirmed ledger, sends the stored records to each holder that
  // is new or has restarted.
  Task<void> RefillForever(store::StoreClient& store);

  void HandleLog(const proto::TenantLog& log);

 private:
  struct PendingRead {
    Records records;
    size_t answer_count = 0;
  };

  // A switch that gets the copies.
  struct Holder {
    uint32_t switch_id = 0;
    Address node_address;
    uint64_t incarnation = 0;

    auto operator<=>(const Holder&) const = default;
  };
  using Holders = std::set<Holder>;

  // Registered switches that are up, evenly spaced and so in different racks.
  Task<Holders> ChooseHolders();
  Task<absl::Status> SendStoredRecords(store::StoreClient& store, Holders holders);
  proto::NodeMessage MakeEntryMessage(const proto::TenantLogEntry& entry) const;
  void SendEntry(const proto::TenantLogEntry& entry, const Holders& holders) const;
  std::string ComputeEntryMac(std::string_view body) const;

  const Fleet& fleet_;
  const AllocatorSecrets& secrets_;
  const ReplicaBus& bus_;
  const LedgerHost& host_;
  LedgerRouter& router_;
  SharedRead<Holders> holder_read_;
  // By call ID.
  std::map<uint64_t, PendingRead> reads_;
};

}  // namespace capsule::replica
