#include "replica/etcd_ledger_store.h"

namespace capsule::replica {
namespace {

using Outcome = allocator::StoreResult::Outcome;

allocator::StoreResult ConvertRange(uint64_t call_id, absl::StatusOr<store::KeyRange> range) {
  if (!range.ok()) {
    return {
        call_id, absl::IsOutOfRange(range.status()) ? Outcome::kConflict : Outcome::kUnknown, {}};
  }
  allocator::StoreResult result{call_id, Outcome::kOk, {}, range->revision};
  result.entries.reserve(range->entries.size());
  for (auto& [key, value] : range->entries) {
    result.entries.push_back({std::move(key), std::move(value)});
  }
  return result;
}

}  // namespace

void EtcdLedgerStore::StartRead(const allocator::StoreRead& read, Callback callback) {
  if (!read.is_prefix) {
    const auto read_key =
        read.allows_stale ? &store::StoreClient::ReadStale : &store::StoreClient::Read;
    return (client_.*read_key)(
        read.key, [read, callback = std::move(callback)](store::ReadResult value) {
          allocator::StoreResult result{
              read.call_id, value.ok() ? Outcome::kOk : Outcome::kUnknown, {}};
          if (value.ok() && *value) result.entries.push_back({read.key, **std::move(value)});
          callback(result);
        });
  }
  client_.ReadPrefix(read.key, [call_id = read.call_id, callback = std::move(callback)](
                                   absl::StatusOr<store::KeyRange> range) {
    callback(ConvertRange(call_id, std::move(range)));
  });
}

void EtcdLedgerStore::StartWatch(const allocator::StoreWatch& watch, Callback callback) {
  if (watch.call_id == 0) return client_.StopWatch();
  client_.StartWatch(watch.prefix, watch.revision,
                     [call_id = watch.call_id,
                      callback = std::move(callback)](absl::StatusOr<store::KeyRange> puts) {
                       callback(ConvertRange(call_id, std::move(puts)));
                     });
}

void EtcdLedgerStore::StartWrite(allocator::StoreWrite write, Callback callback) {
  store::Transaction transaction{
      write.compare_key, std::move(write.expected_value), {}, std::move(write.deletes)};
  for (auto& [key, value] : write.puts) {
    transaction.puts.push_back({std::move(key), std::move(value)});
  }
  client_.Commit(transaction, [call_id = write.call_id, key = write.compare_key,
                               callback = std::move(callback)](store::CommitResult commit) {
    allocator::StoreResult result{call_id, Outcome::kUnknown, {}};
    if (commit.outcome == store::CommitOutcome::kCommitted) result.outcome = Outcome::kOk;
    if (commit.outcome == store::CommitOutcome::kConflict) result.outcome = Outcome::kConflict;
    if (commit.guard_value) result.entries.push_back({key, *std::move(commit.guard_value)});
    callback(result);
  });
}

}  // namespace capsule::replica
