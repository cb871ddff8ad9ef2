// Asks the switches and the other allocators for the evidence of a recovery.
#pragma once

#include <map>

#include "replica/recovery_evidence.h"
#include "replica/tenant_change_log.h"

namespace capsule::replica {

// Reads the file of `fleet` again, because switches change without a restart of the allocators.
absl::StatusOr<Fleet> ReloadFleet(const Fleet& fleet);

// Main thread only.
class EvidenceCollector {
 public:
  EvidenceCollector(const Fleet& fleet, const ReplicaBus& bus, store::StoreClient& store,
                    const TenantChangeLog& tenant_log)
      : fleet_(fleet), bus_(bus), store_(store), tenant_log_(tenant_log) {}

  // `listed_addresses` are the switches of `current_fleet` and of the store. Repeats its questions
  // until the evidence suffices for `request`. Fails as RecoveryEvidence::Check does if it is still
  // missing once everybody has answered, or after kMaxEvidenceWait, and well before `deadline`.
  ResultTask<RecoveryEvidence> Collect(Fleet current_fleet, std::set<Address> listed_addresses,
                                       proto::RecoverFleetRequest request, TimePoint deadline);

  void HandleTenantLog(Address sender, const proto::TenantLog& log);
  // Takes `fleet_file_request` and `fleet_file_report`.
  void HandleReplicaMessage(const proto::ReplicaMessage& message);

 private:
  void SendQuestions(uint64_t call_id, const RecoveryEvidence& evidence) const;

  const Fleet& fleet_;
  const ReplicaBus& bus_;
  store::StoreClient& store_;
  const TenantChangeLog& tenant_log_;
  // By call ID.
  std::map<uint64_t, RecoveryEvidence> collections_;
};

}  // namespace capsule::replica
