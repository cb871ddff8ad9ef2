#include "store/store_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/dispatch.hpp>
#include <atomic>

#include "allocator_limits/limits.h"
#include "base/check.h"
#include "store/watch_reader.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;
using etcdserverpb::RequestOp;
using etcdserverpb::ResponseOp;
using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

constexpr int64_t kPageKeyCount = 4000;
constexpr size_t kPageByteCount = size_t{2} << 20;
constexpr int64_t kPageGrowthFactor = 8;
// A member that is behind a watch's revision for longer than this is taken as rolled back.
constexpr Duration kMaxMemberLag = std::chrono::milliseconds(500);
constexpr Duration kRemoteWatchLifetime = std::chrono::seconds(2);

// The status of the last call of one kind. Thread-safe.
class LastStatus {
 public:
  void Set(const absl::Status& status, Duration lifetime = kErrorLifetime) {
    const std::lock_guard lock(mutex_);
    status_ = status;
    expiry_ = Clock::now() + lifetime;
  }

  absl::Status Get() const {
    const std::lock_guard lock(mutex_);
    return Clock::now() < expiry_ ? status_ : absl::OkStatus();
  }

 private:
  mutable std::mutex mutex_;
  absl::Status status_;
  TimePoint expiry_;
};

OperationBatcher::Sender MakeSender(OperationBatcher::Sender send, LastStatus& last_status) {
  return [&last_status, send = std::move(send)](TxnRequest request,
                                                HedgingClient::Callback<TxnResponse> callback) {
    send(std::move(request), [&last_status, callback = std::move(callback)](
                                 absl::StatusOr<TxnResponse> response, bool was_repeated) {
      last_status.Set(response.status());
      callback(std::move(response), was_repeated);
    });
  };
}

std::optional<std::string> TakeOnlyValue(RangeResponse& response) {
  if (response.kvs().empty()) return std::nullopt;
  return std::move(*response.mutable_kvs(0)->mutable_value());
}

// `written_value` is the guard as the transaction leaves it.
CommitResult InterpretTxnResponse(TxnResponse& response, const std::string& written_value,
                                  bool was_repeated) {
  if (response.succeeded()) return {CommitOutcome::kCommitted, {}};
  if (response.responses().empty()) return {};
  auto guard_value = TakeOnlyValue(*response.mutable_responses(0)->mutable_response_range());
  if (!was_repeated) return {CommitOutcome::kConflict, std::move(guard_value)};
  // Another attempt may be what changed the guard.
  return {guard_value == written_value ? CommitOutcome::kCommitted : CommitOutcome::kUnknown, {}};
}

std::string GetPrefixEnd(std::string prefix) {
  CAPSULE_CHECK(!prefix.empty() && prefix.back() != '\xff', "prefix '{}' has no successor", prefix);
  ++prefix.back();
  return prefix;
}

// etcd limits a page only by its keys, so the sizes in `page` have to predict those that follow.
int64_t ComputeNextPageLimit(const RangeResponse& page) {
  const int64_t key_count = page.kvs_size();
  const auto fitting_count = static_cast<int64_t>(key_count * kPageByteCount / page.ByteSizeLong());
  return std::clamp<int64_t>(std::min(fitting_count, kPageGrowthFactor * key_count), 1,
                             kPageKeyCount);
}

void ReadPages(HedgingClient& client, const RangeRequest& request, KeyRange range,
               std::function<void(absl::StatusOr<KeyRange>)> callback) {
  client.ReadPage(request, [&client, next_request = request, range = std::move(range),
                            callback = std::move(callback)](absl::StatusOr<RangeResponse> response,
                                                            bool) mutable {
    if (!response.ok()) {
      // The page may have been too large for the links, which a page of one key rules out.
      if (next_request.limit() == 1 || absl::IsOutOfRange(response.status())) {
        return callback(response.status());
      }
      next_request.set_limit(1);
      return ReadPages(client, next_request, std::move(range), std::move(callback));
    }
    if (response->more()) next_request.set_limit(ComputeNextPageLimit(*response));
    if (range.revision == 0) range.revision = response->header().revision();
    for (auto& entry : *response->mutable_kvs()) {
      range.entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value())});
    }
    if (!response->more()) return callback(std::move(range));
    next_request.set_key(range.entries.back().key + '\0');
    next_request.set_revision(range.revision);
    next_request.set_serializable(true);
    ReadPages(client, next_request, std::move(range), std::move(callback));
  });
}

}  // namespace

TxnRequest MakeTxnRequest(const Transaction& transaction) {
  TxnRequest request;
  etcdserverpb::Compare& compare = *request.add_compare();
  compare.set_key(transaction.guard_key);
  if (transaction.expected_value) {
    compare.set_target(etcdserverpb::Compare::VALUE);
    compare.set_value(*transaction.expected_value);
  } else {
    compare.set_version(0);
  }
  for (const auto& [key, value] : transaction.preconditions) {
    etcdserverpb::Compare& precondition = *request.add_compare();
    precondition.set_key(key);
    precondition.set_target(etcdserverpb::Compare::VALUE);
    precondition.set_value(value);
  }
  for (const auto& [key, value] : transaction.puts) {
    etcdserverpb::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(key);
    put.set_value(value);
  }
  for (const std::string& key : transaction.deletes) {
    request.add_success()->mutable_request_delete_range()->set_key(key);
  }
  request.add_failure()->mutable_request_range()->set_key(transaction.guard_key);
  return request;
}

// Used on the thread of its io_context only.
struct StoreClient::Session {
  Session(asio::io_context& io_context, EtcdChannels channels, size_t local_endpoint_index,
          bool confirms_reads)
      : executor(io_context.get_executor()),
        client(io_context, std::move(channels), local_endpoint_index, confirms_reads) {}

  void ReadThroughLog(const std::string& key, OperationBatcher::Callback callback) {
    RequestOp operation;
    operation.mutable_request_range()->set_key(key);
    logged_reads.Add(std::move(operation),
                     [this, callback = std::move(callback)](absl::StatusOr<ResponseOp> response,
                                                            bool was_repeated) {
                       if (response.ok()) ++logged_read_count;
                       callback(std::move(response), was_repeated);
                     });
  }

  const asio::io_context::executor_type executor;
  HedgingClient client;
  // Any thread may read it.
  std::atomic<uint64_t> logged_read_count = 0;
  // Since the last compaction. Any thread may use these two.
  std::atomic<size_t> written_byte_count = 0;
  std::atomic<TimePoint> compaction_time;
  rpc::CallHandle watch;
  // Since the last StopWatch().
  size_t watch_count = 0;
  TimePoint watch_start_time;
  // Of the last watch, and when the first watch from that revision started.
  int64_t watch_revision = -1;
  TimePoint watch_revision_time;
  LastStatus read_status;
  LastStatus compaction_status;
  LastStatus write_status;
  // A batch of reads alone needs no disk write.
  OperationBatcher reads{
      executor.context(),
      MakeSender(std::bind_front(&HedgingClient::ReadKeys, &client), read_status)};
  OperationBatcher stale_reads{executor.context(),
                               std::bind_front(&HedgingClient::RunTxnOnLocalMember, &client)};
  // etcd treats a transaction as a write if either of its branches holds a nested transaction.
  OperationBatcher logged_reads{executor.context(), [this](TxnRequest request, auto callback) {
                                  request.add_failure()->mutable_request_txn();
                                  client.ReadKeys(request, std::move(callback));
                                }};
  OperationBatcher writes{
      executor.context(),
      MakeSender(std::bind_front(&HedgingClient::RunTxn, &client), write_status)};
};

StoreClient::StoreClient(asio::io_context& io_context, EtcdChannels channels,
                         size_t local_endpoint_index, bool confirms_reads)
    : io_context_(io_context),
      session_(std::make_shared<Session>(io_context, std::move(channels), local_endpoint_index,
                                         confirms_reads)) {}

StoreClient::StoreClient(asio::io_context& io_context, const StoreClient& owner)
    : io_context_(io_context), session_(owner.session_) {}

template <typename Result>
std::function<void(Result)> StoreClient::BindToContext(std::function<void(Result)> callback) const {
  return [&io_context = io_context_, callback = std::move(callback)](Result result) mutable {
    asio::dispatch(io_context,
                   [callback = std::move(callback), result = std::move(result)]() mutable {
                     callback(std::move(result));
                   });
  };
}

void StoreClient::Read(const std::string& key, std::function<void(ReadResult)> callback) {
  ReadKey(key, /*allows_stale=*/false, std::move(callback));
}

void StoreClient::ReadStale(const std::string& key, std::function<void(ReadResult)> callback) {
  ReadKey(key, /*allows_stale=*/true, std::move(callback));
}

void StoreClient::ReadKey(const std::string& key, bool allows_stale,
                          std::function<void(ReadResult)> callback) {
  RequestOp operation;
  operation.mutable_request_range()->set_key(key);
  operation.mutable_request_range()->set_serializable(allows_stale);
  OperationBatcher& reads = allows_stale ? session_->stale_reads : session_->reads;
  auto handle_response = [callback = BindToContext(std::move(callback))](
                             absl::StatusOr<ResponseOp> response, bool) {
    if (!response.ok()) return callback(response.status());
    callback(TakeOnlyValue(*response->mutable_response_range()));
  };
  asio::dispatch(session_->executor, [&reads, operation = std::move(operation),
                                      handle_response = std::move(handle_response)]() mutable {
    reads.Add(std::move(operation), std::move(handle_response));
  });
}

void StoreClient::ReadPrefix(const std::string& prefix,
                             std::function<void(absl::StatusOr<KeyRange>)> callback) {
  RangeRequest request;
  request.set_key(prefix);
  request.set_range_end(GetPrefixEnd(prefix));
  request.set_limit(kPageKeyCount);
  asio::dispatch(session_->executor, [&client = session_->client, request,
                                      callback = BindToContext(std::move(callback))] {
    ReadPages(client, request, {}, callback);
  });
}

void StoreClient::ReadThroughLog(const std::string& key, std::function<void(ReadResult)> callback) {
  auto handle_response = [callback = BindToContext(std::move(callback))](
                             absl::StatusOr<ResponseOp> response, bool) {
    callback(response.ok() ? ReadResult(TakeOnlyValue(*response->mutable_response_range()))
                           : response.status());
  };
  asio::dispatch(session_->executor,
                 std::bind_front(&Session::ReadThroughLog, session_.get(), key, handle_response));
}

void StoreClient::ReadPrefixThroughLog(const std::string& prefix,
                                       std::function<void(absl::StatusOr<KeyRange>)> callback) {
  auto handle_response = [this, prefix, callback = BindToContext(std::move(callback))](
                             const absl::StatusOr<ResponseOp>& response, bool) {
    if (!response.ok()) return callback(response.status());
    ReadPrefix(prefix, [callback, min_revision = response->response_range().header().revision()](
                           absl::StatusOr<KeyRange> range) {
      const bool is_stale = range.ok() && range->revision < min_revision;
      callback(is_stale ? absl::UnavailableError("etcd served a stale read") : std::move(range));
    });
  };
  asio::dispatch(session_->executor, std::bind_front(&Session::ReadThroughLog, session_.get(),
                                                     prefix, handle_response));
}

void StoreClient::StartWatch(const std::string& prefix, int64_t revision,
                             std::function<void(absl::StatusOr<KeyRange>)> callback) {
  etcdserverpb::WatchRequest request;
  etcdserverpb::WatchRequest::Create& create = *request.mutable_create_request();
  create.set_key(prefix);
  create.set_range_end(GetPrefixEnd(prefix));
  create.set_start_revision(revision + 1);
  create.add_filters(etcdserverpb::WatchRequest::Create::FILTER_NO_DELETE);
  create.set_fragment(true);
  // The result of BindToContext() may be called only once.
  const auto report = [this, callback = std::move(callback)](absl::StatusOr<KeyRange> puts) {
    BindToContext(callback)(std::move(puts));
  };
  asio::dispatch(session_->executor, [&session = *session_, request, revision, report] {
    session.watch.Cancel();
    session.watch_start_time = Clock::now();
    if (std::exchange(session.watch_revision, revision) != revision) {
      session.watch_revision_time = session.watch_start_time;
    }
    // etcd accepts a watch from a future revision, and sends nothing.
    const bool may_lag = session.watch_start_time < session.watch_revision_time + kMaxMemberLag;
    const auto reader = std::make_shared<WatchReader>(report, may_lag ? 0 : revision);
    session.watch = session.client.GetChannel(session.watch_count++)
                        .StartStream(kWatchMethod, request,
                                     std::bind_front(&WatchReader::HandleResponse, reader),
                                     std::bind_front(&WatchReader::Finish, reader));
  });
}

void StoreClient::StopWatch() {
  asio::dispatch(session_->executor, [&session = *session_] {
    session.watch.Cancel();
    session.watch_count = 0;
  });
}

void StoreClient::CheckTransactionLimit(std::function<void(absl::Status)> callback) {
  TxnRequest request;
  // etcd counts the operations of both branches, and runs only the empty one.
  while (std::cmp_less(request.failure_size(), kMaxTransactionOperations)) {
    request.add_failure()->mutable_request_range()->set_key("/");
  }
  auto handle_response = [callback = BindToContext(std::move(callback))](
                             const absl::StatusOr<TxnResponse>& response, bool) {
    if (!absl::IsInvalidArgument(response.status())) return callback(response.status());
    callback(MakeError(absl::StatusCode::kFailedPrecondition,
                       "etcd refuses large transactions; restart its members with --max-txn-ops={}",
                       kMaxTransactionOperations));
  };
  asio::dispatch(session_->executor, [&client = session_->client, request, handle_response] {
    client.RunTxn(request, handle_response);
  });
}

void StoreClient::Commit(const Transaction& transaction,
                         std::function<void(CommitResult)> callback) {
  const std::string& guard_key = transaction.guard_key;
  const auto guard = std::ranges::find(transaction.puts, guard_key, &KeyValue::key);
  CAPSULE_CHECK(guard != transaction.puts.end(), "the transaction does not put its guard_key '{}'",
                guard_key);
  RequestOp operation;
  *operation.mutable_request_txn() = MakeTxnRequest(transaction);
  for (const auto& [key, value] : transaction.puts) {
    session_->written_byte_count += key.size() + value.size();
  }
  auto handle_response = [guard_key, written_value = guard->value,
                          callback = BindToContext(std::move(callback))](
                             absl::StatusOr<ResponseOp> response, bool was_repeated) {
    if (response.ok()) {
      return callback(
          InterpretTxnResponse(*response->mutable_response_txn(), written_value, was_repeated));
    }
    spdlog::warn("store: the write of {} has an unknown outcome: {}", guard_key,
                 GetMessage(response.status()));
    callback({});
  };
  asio::dispatch(session_->executor, [&writes = session_->writes, operation = std::move(operation),
                                      handle_response = std::move(handle_response)]() mutable {
    writes.Add(std::move(operation), std::move(handle_response));
  });
}

absl::Status StoreClient::GetRecentError() const {
  absl::Status status = session_->write_status.Get();
  status.Update(session_->read_status.Get());
  status.Update(session_->compaction_status.Get());
  return status;
}

void StoreClient::SetRevisionConfirmer(ConfirmRevision confirm_revision) {
  asio::dispatch(session_->executor,
                 std::bind_front(&HedgingClient::SetRevisionConfirmer, &session_->client,
                                 std::move(confirm_revision)));
}

uint64_t StoreClient::GetLoggedReadCount() const { return session_->logged_read_count; }

void StoreClient::RepeatPendingCalls() {
  asio::dispatch(session_->executor, [&client = session_->client] { client.RepeatPendingCalls(); });
}

void StoreClient::LocateLeader() {
  asio::dispatch(session_->executor, [&session = *session_] {
    session.client.LocateLeader();
    // Another member may fail together with the ledger's leader, which would delay a takeover.
    if (session.watch_count > 1 &&
        Clock::now() >= session.watch_start_time + kRemoteWatchLifetime) {
      session.watch.Cancel();
      session.watch_count = 0;
    }
  });
}

void StoreClient::MoveLeaderToLocalMember() {
  asio::dispatch(session_->executor,
                 [&client = session_->client] { client.MoveLeaderToLocalMember(); });
}

void StoreClient::CompactHistoryIfDue(TimePoint now) {
  if (now < session_->compaction_time.load() + replica::kCompactionInterval &&
      session_->written_byte_count < kCompactionBytes) {
    return;
  }
  session_->compaction_time = now;
  session_->written_byte_count = 0;
  CompactHistory();
}

void StoreClient::CompactHistory() {
  asio::dispatch(session_->executor, [&session = *session_] {
    session.client.CompactHistory([&session](const absl::Status& status) {
      if (!status.ok()) spdlog::warn("store: {}", GetMessage(status));
      session.compaction_status.Set(status, 2 * replica::kCompactionInterval);
    });
  });
}

}  // namespace capsule::store
