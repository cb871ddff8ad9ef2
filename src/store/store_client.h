// A compare-and-swap store over etcd.
//
// etcd drops a request that it forwarded to a dead leader, so a caller with a long deadline waits
// seconds for nothing, and a caller with a short one gives up on a slow disk. This client hedges:
// it repeats an unanswered request on the next member, leaves the earlier attempts running, and
// takes the first answer. journal/store-failover.md has the measurements.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/etcd_transport.h"

namespace capsule::store {

// etcd's default limits on one transaction.
inline constexpr size_t kMaxTransactionOperations = 128;
inline constexpr size_t kMaxTransactionBytes = size_t{3} << 19;

struct KeyValue {
  std::string key;
  std::string value;
};

// No value: the key does not exist.
using ReadResult = absl::StatusOr<std::optional<std::string>>;

// The keys with one prefix, in order, as of `revision`.
struct KeyRange {
  int64_t revision = 0;
  std::vector<KeyValue> entries;
};

// Applies if and only if `guard_key` has `expected_value`. It must give `guard_key` a value that it
// has never had, so that it applies at most once however often it is sent.
struct Transaction {
  std::string guard_key;
  // Absent: the key must not exist.
  std::optional<std::string> expected_value;
  std::vector<KeyValue> puts;
  std::vector<std::string> deletes;
};

enum class CommitOutcome {
  // Applied. After a repeated attempt this is inferred from the guard's value, so two writers that
  // put the same value under one guard must be making the same change.
  kCommitted,
  // Not applied, and it never will be.
  kConflict,
  // It may have been applied, or may be later, until the guard changes.
  kUnknown,
};

struct CommitResult {
  CommitOutcome outcome = CommitOutcome::kUnknown;
  // After a conflict: the value of the guard, if it exists.
  std::optional<std::string> guard_value;
};

// Use it on the thread of the io_context only; the callbacks run there, never inside the call that
// they belong to. Destroy it after the io_context has stopped.
class StoreClient {
 public:
  // The first attempts go to `preferred_endpoint_index`, later ones to the member that last
  // answered.
  StoreClient(asio::io_context& io_context, std::unique_ptr<EtcdTransport> transport,
              size_t preferred_endpoint_index);

  // Both reads are linearizable.
  void Read(const std::string& key, std::function<void(ReadResult)> callback);
  void ReadPrefix(const std::string& prefix,
                  std::function<void(absl::StatusOr<KeyRange>)> callback);

  void Commit(const Transaction& transaction, std::function<void(CommitResult)> callback);

  // Directs later first attempts to the Raft leader, which saves forwarding them.
  void LocateLeader();

  // Discards the history before the revision that was current at the previous call. A ReadPrefix
  // that spans two calls fails.
  void CompactHistory();

 private:
  template <typename Request, typename Response>
  class HedgedCall;

  void ReadPage(etcdserverpb::RangeRequest request, KeyRange range,
                std::function<void(absl::StatusOr<KeyRange>)> callback);

  asio::io_context& io_context_;
  std::unique_ptr<EtcdTransport> transport_;
  size_t preferred_endpoint_index_;
  // Of the attempts that answered a call. Hedging waits longer while etcd is merely slow.
  Duration smoothed_latency_{};
  int64_t newest_revision_ = 0;
  int64_t next_compaction_revision_ = 0;
  // Starts the attempts, which serializes, encrypts and sends. Destroyed before `transport_`.
  asio::thread_pool sender_{1};
};

}  // namespace capsule::store
