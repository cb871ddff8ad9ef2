#include "store/store_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/check.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;
using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;
using KvStub = etcdserverpb::KV::Stub;
using std::chrono::milliseconds;

struct HedgePolicy {
  // From an unanswered attempt to the next.
  Duration hedge_delay;
  Duration timeout;
};

constexpr HedgePolicy kSmallRequestPolicy = {milliseconds(50), milliseconds(1500)};
constexpr HedgePolicy kPagePolicy = {milliseconds(250), milliseconds(5000)};
// From a failed attempt to the next, once every member has been tried.
constexpr Duration kRetryDelay = milliseconds(10);
// A large transaction takes longer, and its duplicates cost more.
constexpr size_t kBytesPerHedgeMillisecond = 4096;
constexpr int kLatencySmoothing = 16;
constexpr int64_t kPageKeyCount = 4000;

std::optional<std::string> TakeOnlyValue(RangeResponse& response) {
  if (response.kvs().empty()) return std::nullopt;
  return std::move(*response.mutable_kvs(0)->mutable_value());
}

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

}  // namespace

// One request and its attempts. The timer and the outstanding attempts keep it alive.
template <typename Request, typename Response>
class StoreClient::HedgedCall : public std::enable_shared_from_this<HedgedCall<Request, Response>> {
 public:
  // `was_repeated`: more than one attempt was started.
  using Callback = std::function<void(absl::StatusOr<Response>, bool was_repeated)>;

  HedgedCall(StoreClient& client, EtcdMethod<KvStub, Request, Response> method, Request request,
             HedgePolicy policy, Callback callback)
      : client_(client),
        method_(method),
        request_(std::move(request)),
        hedge_delay_(std::max(policy.hedge_delay, 3 * client.smoothed_latency_)),
        deadline_(Clock::now() + policy.timeout),
        first_endpoint_index_(client.preferred_endpoint_index_),
        timer_(client.io_context_),
        callback_(std::move(callback)) {}

  void StartAttempt() {
    const Duration remaining = deadline_ - Clock::now();
    if (remaining <= Duration::zero()) return Finish(last_error_);
    const size_t endpoint_index =
        (first_endpoint_index_ + attempt_count_++) % client_.transport_->endpoint_count();
    asio::post(client_.sender_, [self = this->shared_from_this(), endpoint_index, remaining] {
      SendAttempt(self, endpoint_index, remaining);
    });
    ScheduleAttempt(std::min(hedge_delay_, remaining));
  }

 private:
  // Runs on the sender's thread, so it uses only the constant members.
  static void SendAttempt(const std::shared_ptr<HedgedCall>& self, size_t endpoint_index,
                          Duration timeout) {
    auto on_result = [self, endpoint_index,
                      start_time = Clock::now()](absl::StatusOr<Response> result) {
      asio::post(self->client_.io_context_,
                 [self, endpoint_index, latency = Clock::now() - start_time,
                  result = std::move(result)]() mutable {
                   self->HandleResult(endpoint_index, latency, std::move(result));
                 });
    };
    self->client_.transport_->StartCall(endpoint_index, self->method_, self->request_, timeout,
                                        std::move(on_result));
  }

  void ScheduleAttempt(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([self = this->shared_from_this()](const asio::error_code& error) {
      if (!error && self->callback_) self->StartAttempt();
    });
  }

  void HandleResult(size_t endpoint_index, Duration latency, absl::StatusOr<Response> result) {
    if (!callback_) return;
    if (result.ok()) {
      if (endpoint_index != first_endpoint_index_)
        client_.preferred_endpoint_index_ = endpoint_index;
      client_.smoothed_latency_ += (latency - client_.smoothed_latency_) / kLatencySmoothing;
      client_.newest_revision_ = std::max(client_.newest_revision_, result->header().revision());
      return Finish(std::move(result));
    }
    last_error_ = result.status();
    const bool has_untried_member = attempt_count_ < client_.transport_->endpoint_count();
    ScheduleAttempt(has_untried_member ? Duration::zero() : kRetryDelay);
  }

  void Finish(absl::StatusOr<Response> result) {
    timer_.cancel();
    std::exchange(callback_, nullptr)(std::move(result), attempt_count_ > 1);
  }

  StoreClient& client_;
  const EtcdMethod<KvStub, Request, Response> method_;
  const Request request_;
  const Duration hedge_delay_;
  const TimePoint deadline_;
  const size_t first_endpoint_index_;
  asio::steady_timer timer_;
  Callback callback_;  // Null once it has run.
  size_t attempt_count_ = 0;
  absl::Status last_error_ = absl::DeadlineExceededError("no etcd member answered");
};

StoreClient::StoreClient(asio::io_context& io_context, std::unique_ptr<EtcdTransport> transport,
                         size_t preferred_endpoint_index)
    : io_context_(io_context),
      transport_(std::move(transport)),
      preferred_endpoint_index_(preferred_endpoint_index) {}

void StoreClient::Read(const std::string& key, std::function<void(ReadResult)> callback) {
  RangeRequest request;
  request.set_key(key);
  std::make_shared<HedgedCall<RangeRequest, RangeResponse>>(
      *this, &KvStub::PrepareAsyncRange, std::move(request), kSmallRequestPolicy,
      [callback = std::move(callback)](absl::StatusOr<RangeResponse> response, bool) {
        if (!response.ok()) return callback(response.status());
        callback(TakeOnlyValue(*response));
      })
      ->StartAttempt();
}

void StoreClient::ReadPrefix(const std::string& prefix,
                             std::function<void(absl::StatusOr<KeyRange>)> callback) {
  CAPSULE_CHECK(!prefix.empty() && prefix.back() != '\xff', "prefix '{}' has no successor", prefix);
  RangeRequest request;
  request.set_key(prefix);
  request.set_range_end(prefix);
  ++request.mutable_range_end()->back();
  request.set_limit(kPageKeyCount);
  ReadPage(std::move(request), {}, std::move(callback));
}

void StoreClient::ReadPage(RangeRequest request, KeyRange range,
                           std::function<void(absl::StatusOr<KeyRange>)> callback) {
  auto handle_page = [this, request, range = std::move(range), callback = std::move(callback)](
                         absl::StatusOr<RangeResponse> response, bool) mutable {
    if (!response.ok()) return callback(response.status());
    if (range.revision == 0) range.revision = response->header().revision();
    for (auto& entry : *response->mutable_kvs()) {
      range.entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value())});
    }
    if (!response->more()) return callback(std::move(range));
    request.set_key(range.entries.back().key + '\0');
    request.set_revision(range.revision);
    request.set_serializable(true);
    ReadPage(std::move(request), std::move(range), std::move(callback));
  };
  std::make_shared<HedgedCall<RangeRequest, RangeResponse>>(
      *this, &KvStub::PrepareAsyncRange, std::move(request), kPagePolicy, std::move(handle_page))
      ->StartAttempt();
}

void StoreClient::Commit(const Transaction& transaction,
                         std::function<void(CommitResult)> callback) {
  const std::string& guard_key = transaction.guard_key;
  const auto guard = std::ranges::find(transaction.puts, guard_key, &KeyValue::key);
  CAPSULE_CHECK(guard != transaction.puts.end(), "the transaction does not put its guard_key '{}'",
                guard_key);
  TxnRequest request = MakeTxnRequest(transaction);
  HedgePolicy policy = kSmallRequestPolicy;
  policy.hedge_delay += milliseconds(request.ByteSizeLong() / kBytesPerHedgeMillisecond);
  std::make_shared<HedgedCall<TxnRequest, TxnResponse>>(
      *this, &KvStub::PrepareAsyncTxn, std::move(request), policy,
      [guard_key, written_value = guard->value, callback = std::move(callback)](
          absl::StatusOr<TxnResponse> response, bool was_repeated) {
        if (response.ok())
          return callback(InterpretTxnResponse(*response, written_value, was_repeated));
        spdlog::warn("store: the write of {} has an unknown outcome: {}", guard_key,
                     GetMessage(response.status()));
        callback({});
      })
      ->StartAttempt();
}

void StoreClient::LocateLeader() {
  for (size_t index = 0; index < transport_->endpoint_count(); ++index) {
    transport_->StartCall(
        index, &etcdserverpb::Maintenance::Stub::PrepareAsyncStatus, etcdserverpb::StatusRequest(),
        kSmallRequestPolicy.timeout, [this, index](const auto& status) {
          if (!status.ok() || status->leader() != status->header().member_id()) return;
          asio::post(io_context_, [this, index] { preferred_endpoint_index_ = index; });
        });
  }
}

void StoreClient::CompactHistory() {
  etcdserverpb::CompactionRequest request;
  request.set_revision(std::exchange(next_compaction_revision_, newest_revision_));
  if (request.revision() == 0) return;
  // A failure needs no handling: another replica has compacted further, or the next call will.
  transport_->StartCall(preferred_endpoint_index_, &KvStub::PrepareAsyncCompact, request,
                        kPagePolicy.timeout, [](const auto&) {});
}

}  // namespace capsule::store
