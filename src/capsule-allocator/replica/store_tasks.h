// The calls of store::StoreClient as coroutines.
#pragma once

#include <string>

#include "replica/task.h"
#include "rpc/grpc_format.h"
#include "store/store_client.h"

namespace capsule::replica {

inline Task<store::ReadResult> ReadKey(store::StoreClient& client, std::string key) {
  return AwaitCallback<store::ReadResult>(
      [&client, key = std::move(key)](const auto& callback) { client.Read(key, callback); });
}

inline ResultTask<store::KeyRange> ReadPrefix(store::StoreClient& client, std::string prefix) {
  return AwaitCallback<absl::StatusOr<store::KeyRange>>(
      [&client, prefix = std::move(prefix)](const auto& callback) {
        client.ReadPrefix(prefix, callback);
      });
}

inline Task<store::ReadResult> ReadKeyThroughLog(store::StoreClient& client, std::string key) {
  return AwaitCallback<store::ReadResult>(
      std::bind_front(&store::StoreClient::ReadThroughLog, &client, std::move(key)));
}

inline ResultTask<store::KeyRange> ReadPrefixThroughLog(store::StoreClient& client,
                                                        std::string prefix) {
  return AwaitCallback<absl::StatusOr<store::KeyRange>>(
      std::bind_front(&store::StoreClient::ReadPrefixThroughLog, &client, std::move(prefix)));
}

// Repeats the check while the store is unavailable.
inline Task<absl::Status> CheckTransactionLimit(store::StoreClient& client) {
  while (true) {
    const absl::Status status = co_await AwaitCallback<absl::Status>(
        std::bind_front(&store::StoreClient::CheckTransactionLimit, &client));
    if (status.ok() || absl::IsFailedPrecondition(status)) co_return status;
  }
}

// `transaction` must outlive the Task.
inline Task<store::CommitResult> Commit(store::StoreClient& client,
                                        const store::Transaction& transaction) {
  return AwaitCallback<store::CommitResult>(
      [&client, &transaction](const auto& callback) { client.Commit(transaction, callback); });
}

// etcd's own status codes, such as OUT_OF_RANGE, would mislead a caller of the control API.
inline absl::Status MakeStoreUnavailableError(const absl::Status& cause) {
  return MakeError(absl::StatusCode::kUnavailable, "the store has no quorum or is unreachable: {}",
                   GetMessage(cause));
}

inline absl::Status MakeStoreStartingError() {
  return rpc::MarkDiscarded(
      absl::UnavailableError("the replica is waiting for the store to start; see its log"));
}

// Repeats ReadKeyThroughLog. UNAVAILABLE after `deadline`.
inline Task<store::ReadResult> ReadKeyUntil(store::StoreClient& client, std::string key,
                                            TimePoint deadline) {
  store::ReadResult value = absl::DeadlineExceededError("the call's deadline has passed");
  while (!value.ok() && Clock::now() < deadline) value = co_await ReadKeyThroughLog(client, key);
  if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
  co_return value;
}

template <typename Record>
absl::StatusOr<Record> ParseRecord(const std::string& key, const std::string& value) {
  Record record;
  if (record.ParseFromString(value)) return record;
  return MakeError(absl::StatusCode::kDataLoss, "the stored value of '{}' is not a valid {}", key,
                   record.GetTypeName());
}

}  // namespace capsule::replica
