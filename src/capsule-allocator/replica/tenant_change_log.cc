#include "replica/tenant_change_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "replica/caller.h"
#include "replica/tenant_keys.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// The messages of a refill in one tick, so that they delay no other message.
constexpr size_t kRefillBatchSize = 32;
// For a holder's confirmation, after the voters have confirmed the change.
constexpr Duration kCopyConfirmationTimeout = std::chrono::milliseconds(200);

}  // namespace

ResultTask<TenantChangeLog::Records> ReadTenantRecords(store::StoreClient& store) {
  const absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store, kTenantKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  TenantChangeLog::Records records;
  for (const auto& [key, value] : range->entries) {
    CAPSULE_CO_ASSIGN_OR_RETURN(records[GetTenantName(key)],
                                ParseRecord<proto::TenantRecord>(key, value));
    if (records.size() % kMaxTenantRecordsPerTurn == 0) co_await YieldToEventLoop();
  }
  co_return records;
}

Task<absl::Status> TenantChangeLog::Append(std::string name, proto::TenantRecord record,
                                           TimePoint deadline) {
  proto::TenantLogEntry entry;
  entry.set_name(std::move(name));
  *entry.mutable_record() = std::move(record);
  const uint64_t call_id = ++append_count_ << 32 | bus_.own_id();
  appends_[call_id].entry_message = MakeEntryMessage(entry);
  absl::Status status = co_await TryAppend(call_id, /*is_repeat=*/false, deadline);
  Backoff backoff(kMaxRoutingRetryDelay, 4 * kMaxRoutingRetryDelay);
  while (absl::IsFailedPrecondition(status)) {
    const Duration delay = backoff.TakeDelay();
    if (Clock::now() + delay + kCopyConfirmationTimeout >= deadline) {
      status = MakeError(absl::StatusCode::kUnavailable, "the change is stored, but {}",
                         GetMessage(status));
      break;
    }
    co_await SleepFor(delay);
    status = co_await TryAppend(call_id, /*is_repeat=*/true, deadline);
  }
  appends_.erase(call_id);
  co_return status;
}

Task<absl::Status> TenantChangeLog::TryAppend(uint64_t call_id, bool is_repeat,
                                              TimePoint deadline) {
  const PendingAppend& append = appends_.at(call_id);
  const std::function<Task<Selection>()> choose = [this] { return ChooseHolders(); };
  const auto selection = co_await holder_read_.Get(choose);
  proto::LedgerRequest barrier;
  barrier.set_is_operator(true);
  barrier.mutable_report_barrier();
  barrier.set_fails_while_waiting(true);
  *barrier.mutable_tenant_log_message() = append.entry_message;
  proto::NodeMessage& read = *barrier.mutable_tenant_log_read();
  read.set_read_tenant_log(call_id);
  read.set_tenant_change_unix_us(append.entry_message.tenant_change_unix_us());
  for (const Holder& holder : selection->holders) {
    barrier.add_tenant_log_switch_ids(holder.switch_id);
  }
  SendToHolders(append.entry_message, selection->holders);
  // The leader may reach no holder.
  if (is_repeat) SendToHolders(read, selection->holders);

  const absl::Status confirmation = host_.CheckConfirmation();
  // The record is committed, so the error must be an unknown outcome.
  if (!confirmation.ok()) co_return absl::UnavailableError(confirmation.message());
  CAPSULE_CO_RETURN_IF_ERROR((co_await router_.Call(barrier, deadline)).status());
  const TimePoint end_time = std::min(deadline, Clock::now() + kCopyConfirmationTimeout);
  while (!append.is_confirmed && !selection->holders.empty()) {
    if (Clock::now() >= end_time) {
      co_return absl::FailedPreconditionError(
          "no switch has confirmed its copy; the allocators must reach the switches over TCP");
    }
    co_await SleepFor(std::chrono::milliseconds(1));
  }
  co_return absl::OkStatus();
}

void TenantChangeLog::HandleLog(const proto::TenantLog& log) {
  if (const auto found = appends_.find(log.call_id()); found != appends_.end()) {
    const proto::NodeMessage& entry = found->second.entry_message;
    // A recovery notices an eviction.
    found->second.is_confirmed |= log.max_evicted_unix_us() >= entry.tenant_change_unix_us() ||
                                  std::ranges::count(log.entries(), entry.tenant_log_entry()) > 0;
    return;
  }
  const auto replica_id = static_cast<uint32_t>(log.call_id());
  if (replica_id == bus_.own_id() || !fleet_.FindAllocator(replica_id).ok()) return;
  proto::ReplicaMessage message;
  *message.mutable_tenant_log() = log;
  bus_.SendToReplica(replica_id, std::move(message));
}

Task<TenantChangeLog::Selection> TenantChangeLog::ChooseHolders() {
  proto::LedgerRequest request = MakeStatusRequest();
  request.set_switch_sample_count(kTenantLogCopyCount);
  const auto response = co_await router_.Call(request, Clock::now() + kStatusTimeout);
  Selection selection;
  Holders& holders = selection.holders;
  if (response.ok()) {
    for (const proto::SwitchStatus& status : response->cell_status().switches()) {
      const absl::StatusOr<Address> address = Address::Parse(status.spec().node_address());
      if (address.ok()) holders.insert({status.spec().id(), *address, status.incarnation()});
    }
  }
  if (!holders.empty()) {
    const auto& addresses = response->registered_node_addresses();
    selection.registered_node_addresses.assign(addresses.begin(), addresses.end());
    co_return selection;
  }
  // No leader answers during a failover.
  const size_t copy_count = std::min(kTenantLogCopyCount, fleet_.switches.size());
  for (size_t index = 0; index < copy_count; ++index) {
    const SwitchConfig& config = fleet_.switches[index * fleet_.switches.size() / copy_count];
    holders.insert({config.id, config.node_address, 0});
  }
  co_return selection;
}

proto::NodeMessage TenantChangeLog::MakeEntryMessage(const proto::TenantLogEntry& entry) const {
  const std::string body = entry.SerializeAsString();
  proto::NodeMessage message;
  message.set_tenant_log_entry(ComputeEntryMac(body) + body);
  message.set_tenant_change_unix_us(entry.record().change_unix_us());
  return message;
}

void TenantChangeLog::SendToHolders(const proto::NodeMessage& message,
                                    const Holders& holders) const {
  for (const Holder& holder : holders) bus_.SendToNode(holder.node_address, message);
}

Task<void> TenantChangeLog::RefillForever(store::StoreClient& store, FleetClock& clock) {
  Selection filled;
  for (bool is_leading = false;;) {
    // No recovery has evidence before the first announcement.
    const bool is_urgent = is_leading && filled.holders.empty();
    co_await SleepFor(is_urgent ? allocator::kTickInterval : kTenantLogRefillInterval);
    const LeaderHint leader = host_.GetLeader();
    is_leading = leader.replica_id == bus_.own_id();
    if (!is_leading || !host_.CheckConfirmation().ok()) {
      filled = {};
      continue;
    }
    Selection selection = co_await ChooseHolders();
    if (selection == filled || selection.registered_node_addresses.empty()) continue;
    Holders unfilled;
    std::ranges::set_difference(selection.holders, filled.holders,
                                std::inserter(unfilled, unfilled.end()));
    // A holder that has left may have been the only one to receive a change.
    if (unfilled.empty() && selection.holders != filled.holders) unfilled = selection.holders;
    const absl::Status status = co_await SendStoredRecords(store, unfilled);
    if (!status.ok()) continue;
    co_await AnnounceHolders(selection, leader.term, clock);
    filled = std::move(selection);
  }
}

Task<absl::Status> TenantChangeLog::SendStoredRecords(store::StoreClient& store, Holders holders) {
  if (holders.empty()) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(Records records, co_await ReadTenantRecords(store));
  for (size_t count = 0; auto& [name, record] : records) {
    if (record.change_unix_us() == 0) continue;
    proto::TenantLogEntry entry;
    entry.set_name(name);
    *entry.mutable_record() = std::move(record);
    entry.mutable_record()->clear_requests();
    SendToHolders(MakeEntryMessage(entry), holders);
    if (++count % kRefillBatchSize == 0) co_await SleepFor(allocator::kTickInterval);
  }
  co_return absl::OkStatus();
}

Task<void> TenantChangeLog::AnnounceHolders(Selection selection, uint64_t term, FleetClock& clock) {
  proto::NodeMessage message;
  proto::TenantLogHolders& announcement = *message.mutable_tenant_log_holders();
  announcement.set_term(term);
  announcement.set_number(++announcement_count_);
  // A recovery raises the term above its own time in seconds.
  announcement.set_unix_time_ms(
      std::max(clock.GetTimeMs(), (static_cast<int64_t>(term) - 1) * 1000));
  std::vector<std::string>& addresses = selection.registered_node_addresses;
  announcement.mutable_registered_node_addresses()->Assign(addresses.begin(), addresses.end());
  std::vector<SwitchId> holder_ids;
  for (const Holder& holder : selection.holders) {
    proto::Peer& peer = *announcement.add_holders();
    peer.set_switch_id(holder.switch_id);
    peer.set_incarnation(holder.incarnation);
    peer.set_node_address(holder.node_address.ToString());
    holder_ids.push_back(holder.switch_id);
    std::erase(addresses, peer.node_address());
  }
  SendToHolders(message, selection.holders);
  spdlog::info("the switches {} hold the tenant changes", fmt::join(holder_ids, ", "));
  announcement.clear_registered_node_addresses();
  for (size_t count = 0; const std::string& text : addresses) {
    if (const auto address = Address::Parse(text); address.ok()) bus_.SendToNode(*address, message);
    if (++count % kRefillBatchSize == 0) co_await SleepFor(allocator::kTickInterval);
  }
}

void TenantChangeLog::MergeEntries(const proto::TenantLog& log, Records& records) const {
  for (const std::string& bytes : log.entries()) {
    const std::string mac = bytes.substr(0, kMacBytes);
    const std::string body = bytes.substr(mac.size());
    proto::TenantLogEntry entry;
    if (!AreEqualInConstantTime(mac, ComputeEntryMac(body)) || !entry.ParseFromString(body))
      continue;
    proto::TenantRecord& newest = records[entry.name()];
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
