#include "replica/tenant_change_log.h"

#include <algorithm>
#include <optional>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "replica/caller.h"
#include "replica/tenant_keys.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// The entries of a refill in one tick, so that they delay no other message.
constexpr size_t kRefillBatchSize = 32;

}  // namespace

Task<absl::Status> TenantChangeLog::Append(std::string name, proto::TenantRecord record,
                                           TimePoint deadline) {
  proto::TenantLogEntry entry;
  entry.set_name(std::move(name));
  *entry.mutable_record() = std::move(record);
  const std::function<Task<Holders>()> read = [this] { return ChooseHolders(); };
  const auto holders = co_await holder_read_.Get(read);
  SendEntry(entry, *holders);

  const absl::Status confirmation = host_.CheckConfirmation();
  // The record is committed, so the error must be an unknown outcome.
  if (!confirmation.ok()) co_return absl::UnavailableError(confirmation.message());
  proto::LedgerRequest barrier;
  barrier.set_is_operator(true);
  barrier.mutable_report_barrier();
  barrier.set_fails_while_waiting(true);
  *barrier.mutable_tenant_log_message() = MakeEntryMessage(entry);
  for (const Holder& holder : *holders) barrier.add_tenant_log_switch_ids(holder.switch_id);
  for (Backoff backoff(kMaxRoutingRetryDelay, 4 * kMaxRoutingRetryDelay);;) {
    const absl::Status status = (co_await router_.Call(barrier, deadline)).status();
    if (!absl::IsFailedPrecondition(status)) co_return status;
    const Duration delay = backoff.TakeDelay();
    if (Clock::now() + delay >= deadline) {
      co_return MakeError(absl::StatusCode::kUnavailable, "the change is stored, but {}",
                          GetMessage(status));
    }
    co_await SleepFor(delay);
  }
}

Task<TenantChangeLog::Holders> TenantChangeLog::ChooseHolders() {
  proto::LedgerRequest request = MakeStatusRequest();
  request.set_switch_sample_count(kTenantLogCopyCount);
  const auto response = co_await router_.Call(request, Clock::now() + kStatusTimeout);
  Holders holders;
  if (response.ok()) {
    for (const proto::SwitchStatus& status : response->cell_status().switches()) {
      const absl::StatusOr<Address> address = Address::Parse(status.spec().node_address());
      if (address.ok()) holders.insert({status.spec().id(), *address, status.incarnation()});
    }
  }
  if (!holders.empty()) co_return holders;
  // No leader answers during a failover.
  const size_t copy_count = std::min(kTenantLogCopyCount, fleet_.switches.size());
  for (size_t index = 0; index < copy_count; ++index) {
    const SwitchConfig& config = fleet_.switches[index * fleet_.switches.size() / copy_count];
    holders.insert({config.id, config.node_address, 0});
  }
  co_return holders;
}

proto::NodeMessage TenantChangeLog::MakeEntryMessage(const proto::TenantLogEntry& entry) const {
  const std::string body = entry.SerializeAsString();
  proto::NodeMessage message;
  message.set_tenant_log_entry(ComputeEntryMac(body) + body);
  message.set_tenant_change_unix_us(entry.record().change_unix_us());
  return message;
}

void TenantChangeLog::SendEntry(const proto::TenantLogEntry& entry, const Holders& holders) const {
  const proto::NodeMessage message = MakeEntryMessage(entry);
  for (const Holder& holder : holders) bus_.SendToNode(holder.node_address, message);
}

Task<void> TenantChangeLog::RefillForever(store::StoreClient& store) {
  for (Holders filled;;) {
    co_await SleepFor(kTenantLogRefillInterval * fleet_.cell_count);
    if (!host_.CheckConfirmation().ok() || host_.GetLeader().replica_id != bus_.own_id()) {
      filled.clear();
      continue;
    }
    Holders holders = co_await ChooseHolders();
    Holders unfilled;
    std::ranges::set_difference(holders, filled, std::inserter(unfilled, unfilled.end()));
    const absl::Status status = co_await SendStoredRecords(store, unfilled);
    if (status.ok()) filled = std::move(holders);
  }
}

Task<absl::Status> TenantChangeLog::SendStoredRecords(store::StoreClient& store, Holders holders) {
  if (holders.empty()) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(const store::KeyRange range,
                              co_await ReadPrefixThroughLog(store, kTenantKeyPrefix));
  for (size_t count = 0; const auto& [key, value] : range.entries) {
    proto::TenantLogEntry entry;
    entry.set_name(GetTenantName(key));
    CAPSULE_CO_ASSIGN_OR_RETURN(*entry.mutable_record(),
                                ParseRecord<proto::TenantRecord>(key, value));
    entry.mutable_record()->clear_requests();
    if (entry.record().change_unix_us() == 0) continue;
    SendEntry(entry, holders);
    if (++count % kRefillBatchSize == 0) co_await SleepFor(allocator::kTickInterval);
  }
  co_return absl::OkStatus();
}

Task<TenantChangeLog::Records> TenantChangeLog::Read(std::set<Address> node_addresses) {
  const uint64_t call_id = GenerateRandomUint64();
  const PendingRead& read = reads_[call_id];
  proto::NodeMessage message;
  message.set_read_tenant_log(call_id);
  for (const Address address : node_addresses) bus_.SendToNode(address, message);
  const TimePoint deadline = Clock::now() + kTenantLogReadTimeout;
  while (read.answer_count < node_addresses.size() && Clock::now() < deadline) {
    co_await SleepFor(allocator::kTickInterval);
  }
  auto node = reads_.extract(call_id);
  co_return std::move(node.mapped().records);
}

void TenantChangeLog::HandleLog(const proto::TenantLog& log) {
  const auto read = reads_.find(log.call_id());
  if (read == reads_.end()) return;
  ++read->second.answer_count;
  for (const std::string& bytes : log.entries()) {
    const std::string mac = bytes.substr(0, kMacBytes);
    const std::string body = bytes.substr(mac.size());
    proto::TenantLogEntry entry;
    if (!AreEqualInConstantTime(mac, ComputeEntryMac(body)) || !entry.ParseFromString(body))
      continue;
    proto::TenantRecord& newest = read->second.records[entry.name()];
    proto::RequestHistory history = std::move(*newest.mutable_requests());
    if (entry.record().has_last_request()) {
      requests::HistoryEntry request = entry.record().last_request();
      request.set_result(entry.record().SerializeAsString());
      AddMissingResult(std::move(request), history);
    }
    if (entry.record().change_unix_us() > newest.change_unix_us()) newest = entry.record();
    *newest.mutable_requests() = std::move(history);
  }
}

// The prefix keeps a MAC from being valid in a credential.
std::string TenantChangeLog::ComputeEntryMac(std::string_view body) const {
  return ComputeMac(secrets_.credential_key, fmt::format("log-entry.{}", body));
}

}  // namespace capsule::replica
