#include "replica/tenant_log_record.h"

#include <algorithm>
#include <optional>
#include <string>

#include "security/crypto.h"

namespace capsule::replica {
namespace {

HolderSet ParseHolderSet(const proto::TenantLogRecord::HolderSet& stored) {
  HolderSet holders;
  for (const proto::TenantLogRecord::Holder& holder : stored.holders()) {
    const absl::StatusOr<Address> address = Address::Parse(holder.node_address());
    if (address.ok()) holders[*address] = holder.switch_id();
  }
  return holders;
}

// After a conflict `change` gets the newer record.
ResultTask<proto::TenantLogRecord> UpdateRecord(
    store::StoreClient& store, std::function<void(proto::TenantLogRecord&)> change) {
  while (true) {
    const store::ReadResult value = co_await ReadKeyThroughLog(store, kTenantLogKey);
    if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
    CAPSULE_CO_ASSIGN_OR_RETURN(
        proto::TenantLogRecord record,
        ParseRecord<proto::TenantLogRecord>(kTenantLogKey, value->value_or("")));
    change(record);
    if (record.SerializeAsString() == value->value_or("")) co_return record;
    record.set_nonce(GenerateRandomUint64());
    const store::Transaction transaction{
        kTenantLogKey, *value, {{kTenantLogKey, record.SerializeAsString()}}, {}};
    const store::CommitResult result = co_await Commit(store, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) co_return record;
    if (result.outcome == store::CommitOutcome::kUnknown) {
      co_return absl::UnavailableError("the store has not confirmed the list of holders");
    }
  }
}

}  // namespace

store::KeyValue MakeFirstTenantLogRecord() {
  proto::TenantLogRecord record;
  record.set_history_id(GenerateRandomUint64() | 1);
  record.set_is_unused(true);
  return {kTenantLogKey, record.SerializeAsString()};
}

ResultTask<proto::TenantLogRecord> ReadTenantLogRecord(store::StoreClient& store) {
  const store::ReadResult value = co_await ReadKeyThroughLog(store, kTenantLogKey);
  if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
  co_return ParseRecord<proto::TenantLogRecord>(kTenantLogKey, value->value_or(""));
}

std::vector<HolderSet> ListHolderSets(const proto::TenantLogRecord& record) {
  std::vector<HolderSet> sets;
  for (const proto::TenantLogRecord::HolderSet& stored : record.holder_sets()) {
    sets.push_back(ParseHolderSet(stored));
  }
  return sets;
}

ResultTask<proto::TenantLogRecord> AddHolderSet(store::StoreClient& store, uint64_t term,
                                                HolderSet holders) {
  return UpdateRecord(store, [term, holders = std::move(holders)](proto::TenantLogRecord& record) {
    record.set_term(std::max(record.term(), term));
    // A recovery can fail after this write, and its repeat must judge the same evidence.
    if (term != 0) record.clear_is_unused();
    const std::vector<HolderSet> sets = ListHolderSets(record);
    if (holders.empty() || std::ranges::find(sets, holders) != sets.end()) return;
    proto::TenantLogRecord::HolderSet& stored = *record.add_holder_sets();
    for (const auto& [address, switch_id] : holders) {
      proto::TenantLogRecord::Holder& holder = *stored.add_holders();
      holder.set_switch_id(switch_id);
      holder.set_node_address(address.ToString());
    }
  });
}

ResultTask<proto::TenantLogRecord> RemoveHolderSets(
    store::StoreClient& store, uint64_t term, std::function<bool(const HolderSet&)> is_obsolete) {
  return UpdateRecord(
      store, [term, is_obsolete = std::move(is_obsolete)](proto::TenantLogRecord& record) {
        if (record.term() > term) return;
        auto& sets = *record.mutable_holder_sets();
        const auto is_removed = [&](const proto::TenantLogRecord::HolderSet& stored) {
          return is_obsolete(ParseHolderSet(stored));
        };
        sets.erase(std::remove_if(sets.begin(), sets.end(), is_removed), sets.end());
      });
}

}  // namespace capsule::replica
