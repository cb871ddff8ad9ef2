#include "replica/tenant_change_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <span>
#include <string_view>
#include <unordered_set>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "replica/caller.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

// The messages of a refill in one tick, so that they delay no other message.
constexpr size_t kRefillBatchSize = 32;
// For a holder's confirmation, after the voters have confirmed the change.
constexpr Duration kCopyConfirmationTimeout = std::chrono::milliseconds(200);
// Between the repetitions of an unconfirmed refill or announcement.
constexpr Duration kMinRefillResendDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxRefillResendDelay = std::chrono::seconds(4);

// An evicted entry counts, because a recovery notices the eviction.
bool HasAllEntries(const proto::TenantLog& log, std::span<const proto::NodeMessage> messages) {
  const std::unordered_set<std::string_view> entries(log.entries().begin(), log.entries().end());
  return std::ranges::all_of(messages, [&](const proto::NodeMessage& message) {
    return log.max_evicted_unix_us() >= message.tenant_change_unix_us() ||
           entries.contains(message.tenant_log_entry());
  });
}

absl::Status MakeMissingCopyError(const HolderSet& holders) {
  return MakeError(
      absl::StatusCode::kFailedPrecondition,
      "no switch has confirmed its copy; the allocators must reach one of the "
      "switches {} over TCP. If all are powered off for good, remove them with --force",
      fmt::join(std::views::values(holders), ", "));
}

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
  const uint64_t call_id = MakeCallId();
  proto::TenantLogEntry& entry = appends_[call_id].entry;
  entry.set_name(std::move(name));
  *entry.mutable_record() = std::move(record);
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
  PendingAppend& append = appends_.at(call_id);
  const std::function<ResultTask<Recipients>()> choose = [this] { return ChooseRecipients(); };
  const auto choice = co_await recipient_read_.Get(choose);
  if (!choice->ok()) co_return absl::FailedPreconditionError(choice->status().message());
  const Recipients& recipients = **choice;
  append.entry.set_history_id(recipients.history_id);
  append.entry_message = MakeEntryMessage(append.entry);
  proto::LedgerRequest barrier;
  barrier.set_is_operator(true);
  barrier.mutable_report_barrier();
  barrier.set_fails_while_waiting(true);
  *barrier.mutable_tenant_log_message() = append.entry_message;
  if (!recipients.required_sets.empty()) {
    proto::NodeMessage& read = *barrier.mutable_tenant_log_read();
    read.set_read_tenant_log(call_id);
    read.set_tenant_change_unix_us(append.entry_message.tenant_change_unix_us());
  }
  for (const auto& [address, switch_id] : recipients.holders) {
    barrier.add_tenant_log_switch_ids(switch_id);
    bus_.SendToNode(address, append.entry_message);
    // The leader may reach no holder.
    if (is_repeat && barrier.has_tenant_log_read()) {
      bus_.SendToNode(address, barrier.tenant_log_read());
    }
  }

  const absl::Status confirmation = host_.CheckConfirmation();
  // The record is committed, so the error must be an unknown outcome.
  if (!confirmation.ok()) co_return absl::UnavailableError(confirmation.message());
  CAPSULE_CO_RETURN_IF_ERROR((co_await router_.Call(barrier, deadline)).status());
  const TimePoint end_time = std::min(deadline, Clock::now() + kCopyConfirmationTimeout);
  const auto has_copy = [&append](const auto& holder) {
    return append.confirmed_addresses.contains(holder.first);
  };
  for (const HolderSet& holders : recipients.required_sets) {
    while (std::ranges::none_of(holders, has_copy)) {
      if (Clock::now() >= end_time) co_return MakeMissingCopyError(holders);
      co_await SleepFor(std::chrono::milliseconds(1));
    }
  }
  co_return absl::OkStatus();
}

ResultTask<TenantChangeLog::Recipients> TenantChangeLog::ChooseRecipients() {
  const Selection selection = co_await ChooseHolders();
  Recipients recipients{MakeHolderSet(selection.holders), {}};
  // The fleet has no switch.
  if (recipients.holders.empty()) co_return recipients;
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto record, co_await ReadTenantLogRecord(store_));
  recipients.history_id = record.history_id();
  recipients.required_sets = ListHolderSets(record);
  if (recipients.required_sets.empty()) recipients.required_sets.push_back(recipients.holders);
  for (const HolderSet& holders : recipients.required_sets) {
    recipients.holders.insert(holders.begin(), holders.end());
  }
  // Such a holder reports no incarnation, so a recovery refuses every announcement that names it or
  // an earlier process. One that names its successor follows a refill, which has this change.
  for (const Holder& holder : selection.holders) {
    if (!unfiltered_logs_.Contains(holder.node_address, holder.incarnation)) continue;
    std::erase_if(recipients.required_sets, [&holder](const HolderSet& holders) {
      return holders.contains(holder.node_address);
    });
  }
  co_return recipients;
}

HolderSet TenantChangeLog::MakeHolderSet(const Holders& holders) {
  HolderSet set;
  for (const Holder& holder : holders) set[holder.node_address] = holder.switch_id;
  return set;
}

void TenantChangeLog::HandleLog(Address sender, const proto::TenantLog& log) {
  const auto replica_id = static_cast<uint32_t>(log.call_id());
  if (replica_id != bus_.own_id()) {
    if (!fleet_.FindAllocator(replica_id).ok()) return;
    proto::ReplicaMessage message;
    *message.mutable_tenant_log() = log;
    message.mutable_tenant_log()->set_node_address(sender.ToString());
    bus_.SendToReplica(replica_id, std::move(message));
  } else if (log.call_id() == refill_.call_id) {
    ConfirmRefill(sender, log);
  } else if (log.call_id() != announcement_.call_id) {
    ConfirmAppend(sender, log);
  } else if (std::pair(log.holders().term(), log.holders().number()) >=
                 std::pair(announcement_.term, announcement_.number) ||
             // A switch of release 0.3.0 keeps no announcement, and no recovery trusts its log.
             log.incarnation() == 0) {
    announcement_.unconfirmed_addresses.erase(sender);
  }
}

void TenantChangeLog::ConfirmAppend(Address sender, const proto::TenantLog& log) {
  const auto found = appends_.find(log.call_id());
  if (found == appends_.end()) return;
  PendingAppend& append = found->second;
  if (HasAllEntries(log, {&append.entry_message, 1})) append.confirmed_addresses.insert(sender);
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

Task<void> TenantChangeLog::RefillForever(FleetClock& clock) {
  Selection current;
  bool is_announced = false;
  Backoff backoff(kMinRefillResendDelay, kMaxRefillResendDelay);
  TimePoint send_time;
  for (bool is_leading = false;;) {
    // No recovery has evidence before the first announcement.
    const bool is_urgent = is_leading && current.holders.empty();
    co_await SleepFor(is_urgent ? allocator::kTickInterval : kTenantLogRefillInterval);
    const LeaderHint leader = host_.GetLeader();
    is_leading = leader.replica_id == bus_.own_id();
    if (!is_leading || !host_.CheckConfirmation().ok()) {
      current = {};
      refill_ = {};
      continue;
    }
    Selection selection = co_await ChooseHolders();
    if (selection.registered_node_addresses.empty()) continue;
    if (selection != current) {
      // The store may have the set even if this fails, so an announcement must follow.
      current.registered_node_addresses.clear();
      auto record = co_await AddHolderSet(store_, leader.term, MakeHolderSet(selection.holders));
      if (!record.ok()) continue;
      log_record_ = *std::move(record);
      if (selection.holders != current.holders) StartRefill(current.holders, selection.holders);
      current = std::move(selection);
      is_announced = false;
      backoff.Reset();
      send_time = Clock::now();
    }
    const bool is_due = Clock::now() >= send_time;
    if (is_due) {
      const absl::Status status = co_await SendStoredRecords();
      if (!status.ok()) continue;
      // Any holder can stand in for one that this replica does not reach.
      if (!refill_.is_confirmed) refill_.unfilled = current.holders;
      send_time = Clock::now() + backoff.TakeDelay();
    }
    if (is_announced) co_await RemoveObsoleteSets();
    // Until then the former announcement makes a recovery ask for the former holders.
    if (!refill_.is_confirmed || (is_announced && !is_due)) continue;
    if (!std::exchange(is_announced, true)) StartAnnouncement(current, leader.term);
    co_await SendAnnouncement(current, clock);
  }
}

void TenantChangeLog::StartRefill(const Holders& former_holders, const Holders& holders) {
  Refill refill;
  for (const Holder& holder : holders) {
    if (!former_holders.contains(holder) || refill_.unfilled.contains(holder)) {
      refill.unfilled.insert(holder);
    }
  }
  // A holder that has left may have been the only one to receive a change.
  if (refill.unfilled.empty()) refill.unfilled = holders;
  refill_ = std::move(refill);
}

Task<absl::Status> TenantChangeLog::SendStoredRecords() {
  if (refill_.unfilled.empty()) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(Records records, co_await ReadTenantRecords(store_));
  std::vector<proto::NodeMessage> messages;
  for (auto& [name, record] : records) {
    if (record.change_unix_us() == 0) continue;
    proto::TenantLogEntry entry;
    entry.set_name(name);
    entry.set_history_id(log_record_.history_id());
    *entry.mutable_record() = std::move(record);
    entry.mutable_record()->clear_requests();
    SendToHolders(messages.emplace_back(MakeEntryMessage(entry)), refill_.unfilled);
    if (messages.size() % kRefillBatchSize == 0) co_await SleepFor(allocator::kTickInterval);
  }
  refill_.entry_messages = std::move(messages);
  refill_.call_id = MakeCallId();
  proto::NodeMessage read;
  read.set_read_tenant_log(refill_.call_id);
  SendToHolders(read, refill_.unfilled);
  const TimePoint end_time = Clock::now() + kTenantLogRefillInterval;
  while (!refill_.is_confirmed && Clock::now() < end_time) {
    co_await SleepFor(std::chrono::milliseconds(1));
  }
  co_return absl::OkStatus();
}

void TenantChangeLog::ConfirmRefill(Address sender, const proto::TenantLog& log) {
  const auto holder = std::ranges::find(refill_.unfilled, sender, &Holder::node_address);
  if (holder == refill_.unfilled.end() || !HasAllEntries(log, refill_.entry_messages)) return;
  refill_.is_confirmed = true;
  refill_.unfilled.erase(holder);
  if (refill_.unfilled.empty()) refill_.entry_messages.clear();
}

void TenantChangeLog::StartAnnouncement(const Selection& selection, uint64_t term) {
  announcement_ = {term, ++announcement_count_,           MakeCallId(), {},
                   {},   MakeHolderSet(selection.holders)};
  for (const std::string& text : selection.registered_node_addresses) {
    const absl::StatusOr<Address> address = Address::Parse(text);
    if (address.ok()) announcement_.registered_addresses.insert(*address);
  }
  announcement_.unconfirmed_addresses = announcement_.registered_addresses;
  std::vector<SwitchId> holder_ids;
  for (const Holder& holder : selection.holders) holder_ids.push_back(holder.switch_id);
  spdlog::info("the switches {} hold the tenant changes", fmt::join(holder_ids, ", "));
}

Task<void> TenantChangeLog::SendAnnouncement(Selection selection, FleetClock& clock) {
  std::set<Address> recipients = announcement_.unconfirmed_addresses;
  if (recipients.empty()) co_return;
  proto::NodeMessage message;
  proto::TenantLogHolders& announcement = *message.mutable_tenant_log_holders();
  announcement.set_term(announcement_.term);
  announcement.set_number(announcement_.number);
  announcement.set_history_id(log_record_.history_id());
  // A recovery raises the term above its own time in seconds.
  announcement.set_unix_time_ms(
      std::max(clock.GetTimeMs(), (static_cast<int64_t>(announcement_.term) - 1) * 1000));
  const std::vector<std::string>& addresses = selection.registered_node_addresses;
  announcement.mutable_registered_node_addresses()->Assign(addresses.begin(), addresses.end());
  for (const Holder& holder : selection.holders) {
    proto::Peer& peer = *announcement.add_holders();
    peer.set_switch_id(holder.switch_id);
    peer.set_incarnation(holder.incarnation);
    peer.set_node_address(holder.node_address.ToString());
  }
  proto::NodeMessage read;
  read.set_read_tenant_log(announcement_.call_id);
  // No entry has this time, so the answer has only the announcement's term and number.
  read.set_tenant_change_unix_us(-1);
  const auto send_to = [&](Address address) {
    bus_.SendToNode(address, message);
    bus_.SendToNode(address, read);
  };
  for (const Holder& holder : selection.holders) {
    if (recipients.erase(holder.node_address) > 0) send_to(holder.node_address);
  }
  announcement.clear_registered_node_addresses();
  for (size_t count = 0; const Address address : recipients) {
    send_to(address);
    if (++count % kRefillBatchSize == 0) co_await SleepFor(allocator::kTickInterval);
  }
}

Task<void> TenantChangeLog::RemoveObsoleteSets() {
  const auto is_obsolete = [this](const HolderSet& holders) {
    if (holders == announcement_.holders) return false;
    bool has_registered_member = false;
    for (const auto& [address, switch_id] : holders) {
      if (!announcement_.registered_addresses.contains(address)) continue;
      if (!announcement_.unconfirmed_addresses.contains(address)) return true;
      has_registered_member = true;
    }
    return !has_registered_member;
  };
  if (std::ranges::none_of(ListHolderSets(log_record_), is_obsolete)) co_return;
  auto record = co_await RemoveHolderSets(store_, announcement_.term, is_obsolete);
  if (record.ok()) log_record_ = *std::move(record);
}

std::vector<proto::TenantLogEntry> TenantChangeLog::ParseEntries(
    const proto::TenantLog& log, std::optional<uint64_t> history_id) const {
  std::vector<proto::TenantLogEntry> entries;
  for (const std::string& bytes : log.entries()) {
    const std::string mac = bytes.substr(0, kMacBytes);
    const std::string body = bytes.substr(mac.size());
    proto::TenantLogEntry entry;
    if (!AreEqualInConstantTime(mac, ComputeEntryMac(body)) || !entry.ParseFromString(body))
      continue;
    if (history_id && entry.history_id() != 0 && entry.history_id() != *history_id) continue;
    entries.push_back(std::move(entry));
  }
  return entries;
}

// The prefix keeps a MAC from being valid in a credential.
std::string TenantChangeLog::ComputeEntryMac(std::string_view body) const {
  return ComputeMac(secrets_.credential_key, fmt::format("log-entry.{}", body));
}

}  // namespace capsule::replica
