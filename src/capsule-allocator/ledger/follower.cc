#include "ledger/follower.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::allocator {
namespace {

// A leader writes every kRenewalInterval.
constexpr Duration kWatchSilenceTimeout = std::chrono::seconds(1);
constexpr Duration kWatchRetryDelay = std::chrono::milliseconds(50);
// A read of a large ledger takes the store about that long.
constexpr Duration kReadRetryDelay = std::chrono::seconds(1);
// etcd resumes a watch that is behind every 100 ms.
constexpr Duration kCatchUpTimeout = std::chrono::milliseconds(250);
// After an election. The store's own failover can delay a commit until just before it.
constexpr Duration kMinCatchUpTimeout = std::chrono::milliseconds(30);
// A leader publishes its changes at every tick.
constexpr Duration kRecentChangeLifetime = std::chrono::milliseconds(500);

template <typename Message>
absl::Status ParseOptionalRecord(const Mutation::Write& write, std::optional<Message>& record) {
  return write.value ? ParseRecord(write.key, *write.value, record.emplace()) : absl::OkStatus();
}

absl::StatusOr<CommittedRecords> ParseIndexedRecords(const std::vector<Mutation::Write>& writes) {
  CommittedRecords records;
  for (const Mutation::Write& write : writes) {
    if (const std::optional<AllocationId> id = ParseAllocationKey(write.key)) {
      std::optional<Record> record;
      CAPSULE_RETURN_IF_ERROR(ParseOptionalRecord(write, record));
      records.allocations[*id] = record ? std::make_shared<Record>(*std::move(record)) : nullptr;
    } else if (const std::optional<SwitchId> switch_id = ParseSwitchKey(write.key)) {
      CAPSULE_RETURN_IF_ERROR(ParseOptionalRecord(write, records.switches[*switch_id]));
    } else if (const std::optional<uint32_t> tenant_id = ParsePolicyKey(write.key)) {
      CAPSULE_RETURN_IF_ERROR(ParseOptionalRecord(write, records.policies[*tenant_id]));
    }
  }
  return records;
}

}  // namespace

void Follower::Tick() {
  if (phase_ == Phase::kWatching && catch_up_deadline_ && context_.now >= *catch_up_deadline_) {
    SetOutdated({});
  }
  if (context_.now < deadline_) return;
  if (phase_ == Phase::kOutdated) StartRead();
  if (phase_ == Phase::kWatching) StartWatch();
}

void Follower::StartRead() {
  phase_ = Phase::kReading;
  call_id_ = context_.StartRead(GetLedgerPrefix(), /*is_prefix=*/true);
}

void Follower::StartWatch() {
  phase_ = Phase::kWatching;
  deadline_ = context_.now + kWatchSilenceTimeout;
  call_id_ = ++context_.last_call_id;
  context_.effects.store_watch = {call_id_, GetLedgerPrefix(), revision_};
}

void Follower::SetOutdated(Duration delay) {
  if (std::exchange(phase_, Phase::kOutdated) == Phase::kWatching) {
    context_.effects.store_watch.emplace();
  }
  call_id_ = 0;
  deadline_ = context_.now + (catch_up_deadline_ ? Duration::zero() : delay);
}

bool Follower::HandleStoreResult(const StoreResult& result) {
  if (result.call_id != call_id_) return false;
  if (phase_ == Phase::kReading) {
    HandleRecords(result);
  } else {
    HandleTransaction(result);
  }
  return true;
}

void Follower::HandleRecords(const StoreResult& result) {
  if (result.outcome != StoreResult::Outcome::kOk) return SetOutdated(kReadRetryDelay);
  absl::flat_hash_set<std::string_view> keys;
  keys.reserve(result.entries.size());
  Writes writes;
  for (const auto& [key, value] : result.entries) {
    keys.insert(key);
    const auto known = records_.find(key);
    if (known == records_.end() || known->second != value) writes.push_back({key, value});
  }
  for (const auto& [key, value] : records_) {
    if (!keys.contains(key)) writes.push_back({key, std::nullopt});
  }
  status_ = ApplyWrites(std::move(writes));
  if (!status_.ok()) return SetOutdated(kDamagedLedgerBackoff);
  revision_ = result.revision;
  recent_changes_.clear();
  recent_base_sequence_ = head_.sequence();
  if (catch_up_deadline_) {
    catch_up_deadline_ = context_.now + kCatchUpTimeout;
    // The read may have begun before it.
    ApplyCampaign();
  }
  StartWatch();
}

void Follower::HandleTransaction(const StoreResult& result) {
  if (result.outcome == StoreResult::Outcome::kUnknown) {
    deadline_ = context_.now + kWatchRetryDelay;
  } else if (result.outcome == StoreResult::Outcome::kOk && ApplyTransaction(result.entries)) {
    RecordChanges(result.entries);
    revision_ = result.revision;
    deadline_ = context_.now + kWatchSilenceTimeout;
  } else {
    SetOutdated(kReadRetryDelay);
  }
}

void Follower::RecordChanges(const std::vector<KeyValue>& puts) {
  for (const auto& [key, value] : puts) {
    if (const std::optional<AllocationId> id = ParseAllocationKey(key)) {
      recent_changes_.push_back({context_.now, head_.sequence(), state_.allocations().Find(*id)});
    }
  }
  while (!recent_changes_.empty() &&
         recent_changes_.front().time < context_.now - kRecentChangeLifetime) {
    recent_base_sequence_ = recent_changes_.front().sequence;
    recent_changes_.pop_front();
  }
}

void Follower::AnnounceRecentChanges() {
  const std::deque<RecentChange> changes = std::exchange(recent_changes_, {});
  // An unconfirmed store may have lost their successors.
  if (!ledger_.is_confirmed()) return;
  publisher_.SetBaseSequence(recent_base_sequence_);
  for (const RecentChange& change : changes) publisher_.Announce(*change.record);
}

bool Follower::ApplyTransaction(const std::vector<KeyValue>& puts) {
  const std::string head_key = GetHeadKey();
  const auto put = std::ranges::find(puts, head_key, &KeyValue::key);
  if (put == puts.end()) return false;
  const absl::StatusOr<proto::LedgerHead> head = ParseHead(put->value);
  const auto previous = records_.find(head_key);
  if (!head.ok() ||
      head->checksum() !=
          ComputeChecksum(previous == records_.end() ? "" : previous->second, *head, puts)) {
    return false;
  }
  Writes writes;
  for (const auto& [key, value] : puts) writes.push_back({key, value});
  for (const std::string& name : head->deleted_names()) {
    writes.push_back({GetLedgerPrefix() + name, std::nullopt});
  }
  return ApplyWrites(std::move(writes)).ok();
}

absl::Status Follower::ApplyWrites(Writes writes) {
  // First, because the records may be of a newer format.
  proto::LedgerHead head = head_;
  if (const auto write = std::ranges::find(writes, GetHeadKey(), &Mutation::Write::key);
      write != writes.end()) {
    CAPSULE_ASSIGN_OR_RETURN(head, write->value ? ParseHead(*write->value) : proto::LedgerHead());
  }
  CAPSULE_ASSIGN_OR_RETURN(CommittedRecords records, ParseIndexedRecords(writes));
  head_ = std::move(head);
  state_.ApplyCommitted(std::move(records));
  for (auto& [key, value] : writes) {
    if (const std::optional<uint64_t> number = ParseResultPageKey(key)) {
      UpdateSet(result_page_numbers_, *number, value.has_value());
      if (value) min_written_page_number_ = std::min(min_written_page_number_, *number);
    } else if (const std::optional<UsageRecordKind> kind = ParseUsageKey(key)) {
      UpdateSet(usage_keys_, {*kind, key}, value.has_value());
    } else if (!ParseAllocationKey(key) && !ParseSwitchKey(key) && !ParsePolicyKey(key)) {
      UpdateSet(snapshot_keys_, key, value.has_value());
    }
    if (value) {
      records_[std::move(key)] = *std::move(value);
    } else {
      records_.erase(key);
    }
  }
  return absl::OkStatus();
}

void Follower::BeginTerm(const proto::LedgerHead& head) {
  ledger_.BeginTerm(head);
  status_ = absl::OkStatus();
  // The watch has had since then for the last head. Its member may have stopped with the leader.
  catch_up_deadline_ =
      std::max(context_.head_observation_time + kCatchUpTimeout, context_.now + kMinCatchUpTimeout);
  if (phase_ == Phase::kWatching) ApplyCampaign();
  if (phase_ == Phase::kOutdated) StartRead();
}

// A campaign writes only the head, so this saves waiting for the watch.
void Follower::ApplyCampaign() {
  if (!IsCurrent()) ApplyTransaction({{GetHeadKey(), ledger_.head().SerializeAsString()}});
}

bool Follower::IsCurrent() const {
  return head_.term() == ledger_.head().term() && head_.nonce() == ledger_.head().nonce() &&
         head_.sequence() == ledger_.head().sequence();
}

absl::StatusOr<LedgerSnapshot> Follower::Finish() {
  SetOutdated({});
  phase_ = Phase::kFinished;
  std::vector<KeyValue> entries;
  entries.reserve(snapshot_keys_.size());
  context_.work.AddLookups(snapshot_keys_.size());
  for (const std::string& key : snapshot_keys_)
    entries.push_back({key, std::move(records_.at(key))});
  return ParseLedger(entries);
}

std::optional<std::pair<UsageRecordKind, KeyValue>> Follower::TakeUsageRecord() {
  if (usage_keys_.empty()) return std::nullopt;
  const auto [kind, key] = *usage_keys_.begin();
  usage_keys_.erase(usage_keys_.begin());
  return std::pair(kind, KeyValue{key, std::move(records_.at(key))});
}

}  // namespace capsule::allocator
