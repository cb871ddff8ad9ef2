// A compare-and-swap store over etcd.
#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/operation_batcher.h"

namespace capsule::store {

struct KeyValue {
  std::string key;
  std::string value;
};

// No value: the key does not exist.
using ReadResult = absl::StatusOr<std::optional<std::string>>;

// The keys with one prefix, in order, as of `revision`. From a watch: those that it has put.
struct KeyRange {
  int64_t revision = 0;
  std::vector<KeyValue> entries;
};

// Applies if and only if `guard_key` has `expected_value` and `preconditions` hold. It must give
// `guard_key` a value that it has never had, so that it applies at most once however often it is
// sent.
struct Transaction {
  std::string guard_key;
  // Absent: the key must not exist.
  std::optional<std::string> expected_value;
  std::vector<KeyValue> puts;
  std::vector<std::string> deletes;
  // Further keys that must have these values. A write that shares the etcd call is not seen.
  std::vector<KeyValue> preconditions{};
};

etcdserverpb::TxnRequest MakeTxnRequest(const Transaction& transaction);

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

// The callbacks run on the client's io_context, never inside the call that they belong to. Destroy
// a client after its io_context, and that of every client that shares its connections, has stopped.
class StoreClient {
 public:
  // `channels` belong to `io_context`. `local_endpoint_index` gets the stale reads, and the other
  // calls until the leader has been located. With `confirms_reads`, a read needs two members.
  StoreClient(asio::io_context& io_context, EtcdChannels channels, size_t local_endpoint_index,
              bool confirms_reads = true);
  // A client for another thread. Its operations go through the io_context of `owner`, where they
  // are merged with those of the other clients.
  StoreClient(asio::io_context& io_context, const StoreClient& owner);

  // Both reads are linearizable.
  void Read(const std::string& key, std::function<void(ReadResult)> callback);
  void ReadPrefix(const std::string& prefix,
                  std::function<void(absl::StatusOr<KeyRange>)> callback);

  // etcd 3.4 can answer the reads above with stale data after a pause. These two pass through the
  // Raft log, which costs a disk write.
  void ReadThroughLog(const std::string& key, std::function<void(ReadResult)> callback);
  void ReadPrefixThroughLog(const std::string& prefix,
                            std::function<void(absl::StatusOr<KeyRange>)> callback);

  // From the local member's own copy, which costs the other members nothing. It may return any
  // earlier value, even one older than the last call's.
  void ReadStale(const std::string& key, std::function<void(ReadResult)> callback);

  // Reports the puts below `prefix` of each revision after `revision`, in order, until an error.
  // OUT_OF_RANGE: that history has been compacted, or this repeats a silent watch and the store is
  // still behind `revision`. One member answers, so the caller must check the values, and start
  // another watch if this one is silent.
  //
  // It replaces the last watch of the clients that share the connections, whose callback may still
  // run for revisions that have arrived. A watch that replaces one asks the next member.
  void StartWatch(const std::string& prefix, int64_t revision,
                  std::function<void(absl::StatusOr<KeyRange>)> callback);
  void StopWatch();

  // FAILED_PRECONDITION if etcd refuses transactions of kMaxTransactionOperations.
  void CheckTransactionLimit(std::function<void(absl::Status)> callback);

  void Commit(const Transaction& transaction, std::function<void(CommitResult)> callback);

  // The error of the last write, linearizable read of a key or compaction, if that has failed
  // recently. It covers every client that shares the connections. Thread-safe.
  absl::Status GetRecentError() const;

  // For those clients, a further way to confirm a read. See ConfirmRead().
  void SetRevisionConfirmer(ConfirmRevision confirm_revision);

  // The reads through the log that have succeeded, of the same clients. Thread-safe.
  uint64_t GetLoggedReadCount() const;

  // Sends each unanswered call to the local member now. etcd drops the requests that it has
  // forwarded to a dead leader, so call it when that leader has a successor.
  void RepeatPendingCalls();

  // Directs later first attempts to the Raft leader, which saves forwarding them. Ends a watch that
  // has left the local member, so that the next one returns to it.
  void LocateLeader();

  // Asks the Raft leader, once, to hand over. Writes pause meanwhile, for at most an election
  // timeout.
  void MoveLeaderToLocalMember();

  // Discards the history before the revision that was current at the previous call. A ReadPrefix
  // that spans two calls fails.
  void CompactHistory();
  // Calls CompactHistory() if kCompactionInterval has passed, or the clients that share the
  // connections have written kCompactionBytes, since the last time.
  void CompactHistoryIfDue(TimePoint now = Clock::now());

 private:
  struct Session;

  void ReadKey(const std::string& key, bool allows_stale, std::function<void(ReadResult)> callback);
  // Wraps `callback` so that it runs on io_context_.
  template <typename Result>
  std::function<void(Result)> BindToContext(std::function<void(Result)> callback) const;

  asio::io_context& io_context_;
  std::shared_ptr<Session> session_;
};

}  // namespace capsule::store
