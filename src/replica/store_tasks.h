// The calls of store::StoreClient as coroutines.
#pragma once

#include <string>

#include "replica/task.h"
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

template <typename Record>
absl::StatusOr<Record> ParseRecord(const std::string& key, const std::string& value) {
  Record record;
  if (record.ParseFromString(value)) return record;
  return MakeError(absl::StatusCode::kDataLoss, "the stored value of '{}' is not a valid {}", key,
                   record.GetTypeName());
}

}  // namespace capsule::replica
