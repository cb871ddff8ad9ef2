#include "replica/evidence_collector.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// The first answer of a switch can go to a connection that ended with the allocator's former host.
constexpr Duration kEvidenceResendInterval = std::chrono::milliseconds(500);
// The wait for a node that the evidence does not need, and for one that it needs.
constexpr Duration kMinEvidenceWait = std::chrono::seconds(2);
constexpr Duration kMaxEvidenceWait = std::chrono::seconds(10);
constexpr Duration kEvidencePollInterval = std::chrono::milliseconds(20);

std::string ComputeFleetDigest(const Fleet& fleet) {
  std::map<SwitchId, proto::SwitchSpec> specs;
  for (const SwitchConfig& config : fleet.switches) specs[config.id] = MakeSwitchSpec(config);
  std::string text;
  for (const auto& [id, spec] : specs) spec.AppendToString(&text);
  return ComputeMac(std::string(kMacKeyBytes, '\0'), text);
}

HolderSet GetAnnouncedHolders(const RecoveryEvidence& evidence) {
  HolderSet holders;
  if (!evidence.holders) return holders;
  for (const proto::Peer& holder : evidence.holders->holders()) {
    const absl::StatusOr<Address> address = Address::Parse(holder.node_address());
    if (address.ok()) holders[*address] = holder.switch_id();
  }
  return holders;
}

std::set<Address> ListUnansweredSwitches(const RecoveryEvidence& evidence) {
  std::set<Address> addresses = evidence.listed_addresses;
  for (const auto& [address, switch_id] : GetAnnouncedHolders(evidence)) addresses.insert(address);
  std::erase_if(addresses,
                [&](Address address) { return evidence.incarnations.contains(address); });
  return addresses;
}

bool HasAllAnswers(const RecoveryEvidence& evidence) {
  return ListUnansweredSwitches(evidence).empty() &&
         std::ranges::all_of(evidence.other_fleet_digests,
                             [](const auto& entry) { return entry.second.has_value(); });
}

}  // namespace

absl::StatusOr<Fleet> ReloadFleet(const Fleet& fleet) {
  absl::StatusOr<Fleet> current = LoadFleet(fleet.path);
  if (current.ok()) return current;
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the allocator cannot read its fleet file: {}", GetMessage(current.status()));
}

ResultTask<RecoveryEvidence> EvidenceCollector::Collect(Fleet current_fleet,
                                                        std::set<Address> listed_addresses,
                                                        proto::RecoverFleetRequest request,
                                                        TimePoint deadline) {
  CAPSULE_CO_ASSIGN_OR_RETURN(auto stored_records, co_await ReadTenantRecords(store_));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto log_record, co_await ReadTenantLogRecord(store_));
  const uint64_t call_id = GenerateRandomUint64();
  RecoveryEvidence& evidence = collections_[call_id];
  evidence.listed_addresses = std::move(listed_addresses);
  evidence.fleet_digest = ComputeFleetDigest(current_fleet);
  evidence.stored_records = std::move(stored_records);
  if (!log_record.is_unused()) evidence.history_id = log_record.history_id();
  for (const AllocatorConfig& config : fleet_.allocators) {
    if (config.id != bus_.own_id()) evidence.other_fleet_digests[config.id];
  }
  const TimePoint start_time = Clock::now();
  const TimePoint end_time = start_time + std::min(kMaxEvidenceWait, (deadline - start_time) / 2);
  for (TimePoint send_time = start_time; !HasAllAnswers(evidence) && Clock::now() < end_time;) {
    if (Clock::now() >= send_time) {
      if (send_time >= start_time + kMinEvidenceWait && evidence.Check(request).ok()) break;
      SendQuestions(call_id, evidence);
      send_time = Clock::now() + kEvidenceResendInterval;
    }
    co_await SleepFor(kEvidencePollInterval);
  }
  auto node = collections_.extract(call_id);
  CAPSULE_CO_RETURN_IF_ERROR(node.mapped().Check(request));
  // The store may have lost the write of this set, and the switches still name it.
  CAPSULE_CO_RETURN_IF_ERROR(
      (co_await AddHolderSet(store_, /*term=*/0, GetAnnouncedHolders(node.mapped()))).status());
  co_return std::move(node.mapped());
}

void EvidenceCollector::SendQuestions(uint64_t call_id, const RecoveryEvidence& evidence) const {
  proto::NodeMessage read;
  read.set_read_tenant_log(call_id);
  for (const Address address : ListUnansweredSwitches(evidence)) bus_.SendToNode(address, read);
  proto::ReplicaMessage request;
  request.set_call_id(call_id);
  request.mutable_fleet_file_request();
  for (const auto& [id, digest] : evidence.other_fleet_digests) {
    if (!digest) bus_.SendToReplica(id, request);
  }
}

void EvidenceCollector::HandleTenantLog(Address sender, const proto::TenantLog& log) {
  const auto collection = collections_.find(log.call_id());
  if (collection == collections_.end()) return;
  RecoveryEvidence& evidence = collection->second;
  if (evidence.incarnations.contains(sender)) return;
  evidence.AddAnswer(sender, log);
  for (const proto::TenantLogEntry& entry : tenant_log_.ParseEntries(log, evidence.history_id)) {
    evidence.AddCopy(entry.name(), entry.record());
  }
}

void EvidenceCollector::HandleReplicaMessage(const proto::ReplicaMessage& message) {
  if (message.has_fleet_file_request()) {
    const absl::StatusOr<Fleet> fleet = ReloadFleet(fleet_);
    proto::ReplicaMessage answer;
    answer.set_call_id(message.call_id());
    answer.mutable_fleet_file_report()->set_digest(fleet.ok() ? ComputeFleetDigest(*fleet) : "");
    bus_.SendToReplica(message.sender_id(), std::move(answer));
  } else if (const auto collection = collections_.find(message.call_id());
             collection != collections_.end()) {
    collection->second.other_fleet_digests[message.sender_id()] =
        message.fleet_file_report().digest();
  }
}

}  // namespace capsule::replica
