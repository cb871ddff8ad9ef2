#include "store/hedging_client.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <asio/steady_timer.hpp>

#include "allocator_limits/limits.h"
#include "base/backoff.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;
using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;
using std::chrono::milliseconds;

struct HedgePolicy {
  // From an unanswered attempt to the next.
  Duration hedge_delay;
  Duration timeout;
  // The call starts with the local member, and its result says nothing about the leader.
  bool is_local = false;
};

constexpr HedgePolicy kSmallRequestPolicy = {milliseconds(50), milliseconds(1500)};
constexpr HedgePolicy kLocalPolicy = {kSmallRequestPolicy.hedge_delay, kSmallRequestPolicy.timeout,
                                      true};
constexpr HedgePolicy kPagePolicy = {milliseconds(250), milliseconds(5000)};
constexpr size_t kLateAttemptCount = 5;
// A large transaction takes longer, and its duplicates cost more.
constexpr size_t kBytesPerHedgeMillisecond = 4096;
constexpr int kLatencySmoothing = 16;

}  // namespace

// One request and its attempts. The timer and the outstanding attempts keep it alive.
template <typename Request, typename Response>
class HedgingClient::Call : public std::enable_shared_from_this<Call<Request, Response>> {
 public:
  Call(HedgingClient& client, rpc::Method<Request, Response> method, Request request,
       HedgePolicy policy, Callback<Response> callback)
      : client_(client),
        method_(method),
        request_(std::move(request)),
        hedge_delay_(std::max(policy.hedge_delay, 3 * client.smoothed_latency_)),
        deadline_(Clock::now() + policy.timeout),
        is_local_(policy.is_local),
        first_endpoint_index_(is_local_ ? client.local_endpoint_index_
                                        : client.preferred_endpoint_index_),
        timer_(client.io_context_),
        callback_(std::move(callback)),
        repeat_function_(client.repeat_functions_.emplace(client.repeat_functions_.end(), [this] {
          if (attempts_.size() < kMaxAttemptCount) StartAttemptOn(client_.local_endpoint_index_);
        })) {}

  void StartAttempt() {
    if (Clock::now() >= deadline_ || attempts_.size() == kMaxAttemptCount) {
      return Finish(last_error_.ok() ? absl::DeadlineExceededError("no etcd member answered")
                                     : last_error_);
    }
    StartAttemptOn((first_endpoint_index_ + attempts_.size()) % client_.channels_.size());
  }

 private:
  void StartAttemptOn(size_t endpoint_index) {
    const TimePoint start_time = Clock::now();
    attempts_.push_back(client_.channels_[endpoint_index]->StartCall(
        method_, request_, std::max(deadline_ - start_time, Duration::zero()),
        [self = this->shared_from_this(), endpoint_index,
         start_time](absl::StatusOr<Response> result) {
          self->HandleResult(endpoint_index, Clock::now() - start_time, std::move(result));
        }));
    ScheduleAttempt(hedge_delay_);
  }

  void ScheduleAttempt(Duration delay) {
    const TimePoint now = Clock::now();
    // After the last attempt, this delay ends at the deadline.
    if (const size_t remaining_count = kMaxAttemptCount - attempts_.size();
        remaining_count <= kLateAttemptCount) {
      delay = std::max(delay, (deadline_ - now) / static_cast<int>(remaining_count + 1));
    }
    timer_.expires_at(std::min(now + delay, deadline_));
    timer_.async_wait([self = this->shared_from_this()](const asio::error_code& error) {
      if (!error && self->callback_) self->StartAttempt();
    });
  }

  void HandleResult(size_t endpoint_index, Duration latency, absl::StatusOr<Response> result) {
    if (!callback_) return;
    if (result.ok() && is_local_) return Finish(std::move(result));
    if (result.ok()) {
      if (endpoint_index != first_endpoint_index_)
        client_.preferred_endpoint_index_ = endpoint_index;
      client_.answering_endpoint_index_ = endpoint_index;
      client_.smoothed_latency_ += (latency - client_.smoothed_latency_) / kLatencySmoothing;
      client_.newest_revision_ = result->header().revision();
      return Finish(std::move(result));
    }
    // A refusal, such as for a space alarm, says more than a member that is down.
    if (last_error_.ok() || absl::IsUnavailable(last_error_)) last_error_ = result.status();
    const bool has_untried_member = attempts_.size() < client_.channels_.size();
    ScheduleAttempt(has_untried_member ? Duration::zero() : backoff_.TakeDelay());
  }

  void Finish(absl::StatusOr<Response> result) {
    timer_.cancel();
    client_.repeat_functions_.erase(repeat_function_);
    for (const rpc::CallHandle& attempt : attempts_) attempt.Cancel();
    std::exchange(callback_, nullptr)(std::move(result), attempts_.size() > 1);
  }

  HedgingClient& client_;
  const rpc::Method<Request, Response> method_;
  const Request request_;
  const Duration hedge_delay_;
  const TimePoint deadline_;
  const bool is_local_;
  const size_t first_endpoint_index_;
  asio::steady_timer timer_;
  Callback<Response> callback_;  // Null once it has run.
  const std::list<std::function<void()>>::iterator repeat_function_;
  absl::InlinedVector<rpc::CallHandle, 1> attempts_;
  absl::Status last_error_;
  // Its mean stays near kAttemptRetryDelay, so that the attempts cover an election.
  Backoff backoff_{kAttemptRetryDelay, 3 * kAttemptRetryDelay / 2};
};

HedgingClient::HedgingClient(asio::io_context& io_context, EtcdChannels channels,
                             size_t local_endpoint_index, bool confirms_reads)
    : io_context_(io_context),
      channels_(std::move(channels)),
      local_endpoint_index_(local_endpoint_index),
      confirms_reads_(confirms_reads && channels_.size() > 1),
      preferred_endpoint_index_(local_endpoint_index) {}

void HedgingClient::RunTxn(TxnRequest request, Callback<TxnResponse> callback) {
  HedgePolicy policy = kSmallRequestPolicy;
  policy.hedge_delay += milliseconds(request.ByteSizeLong() / kBytesPerHedgeMillisecond);
  std::make_shared<Call<TxnRequest, TxnResponse>>(*this, kTxnMethod, std::move(request), policy,
                                                  std::move(callback))
      ->StartAttempt();
}

void HedgingClient::RunTxnOnLocalMember(TxnRequest request, Callback<TxnResponse> callback) {
  std::make_shared<Call<TxnRequest, TxnResponse>>(*this, kTxnMethod, std::move(request),
                                                  kLocalPolicy, std::move(callback))
      ->StartAttempt();
}

template <typename Request, typename Response>
void HedgingClient::RunConfirmedRead(rpc::Method<Request, Response> method, const Request& request,
                                     size_t outvoted_count, Callback<Response> callback) {
  auto confirm_response = [=, this, callback = std::move(callback)](
                              absl::StatusOr<Response> response, bool was_repeated) {
    if (!response.ok() || !confirms_reads_) return callback(std::move(response), was_repeated);
    std::vector<size_t> other_indexes;
    for (size_t offset = 0; offset < channels_.size(); ++offset) {
      const size_t index = (confirming_endpoint_index_ + offset) % channels_.size();
      if (index != answering_endpoint_index_) other_indexes.push_back(index);
    }
    auto handle_vote = [=, this](const absl::StatusOr<VoteResult>& vote) mutable {
      if (!vote.ok()) return callback(vote.status(), was_repeated);
      confirming_endpoint_index_ = vote->endpoint_index;
      if (vote->is_confirmed) return callback(std::move(response), was_repeated);
      if (outvoted_count == channels_.size()) {
        return callback(absl::DataLossError("only an etcd member with damaged records answers"),
                        true);
      }
      // The others have answered for the revision of the damaged member, which may be outdated.
      preferred_endpoint_index_ = vote->endpoint_index;
      RunConfirmedRead(method, request, outvoted_count + 1, callback);
    };
    ConfirmRead(io_context_, channels_, other_indexes, request, *std::move(response),
                confirm_revision_, std::move(handle_vote));
  };
  const HedgePolicy policy =
      std::is_same_v<Request, RangeRequest> ? kPagePolicy : kSmallRequestPolicy;
  std::make_shared<Call<Request, Response>>(*this, method, request, policy,
                                            std::move(confirm_response))
      ->StartAttempt();
}

void HedgingClient::ReadKeys(const TxnRequest& request, Callback<TxnResponse> callback) {
  RunConfirmedRead(kTxnMethod, request, 0, std::move(callback));
}

void HedgingClient::ReadPage(const RangeRequest& request, Callback<RangeResponse> callback) {
  RunConfirmedRead(kRangeMethod, request, 0, std::move(callback));
}

void HedgingClient::RepeatPendingCalls() {
  preferred_endpoint_index_ = local_endpoint_index_;
  for (const auto& repeat_call : repeat_functions_) repeat_call();
}

void HedgingClient::LocateLeader() {
  // So that a failover does not wait for a TLS handshake.
  for (const auto& channel : channels_) channel->Connect();
  channels_[local_endpoint_index_]->StartCall(kMemberListMethod, {}, kSmallRequestPolicy.timeout,
                                              [this](const auto& list) {
                                                if (list.ok()) AddMovedMembers(*list);
                                              });
  PreferIfLeader(preferred_endpoint_index_, [this] {
    for (size_t index = 0; index < channels_.size(); ++index) PreferIfLeader(index, [] {});
  });
}

void HedgingClient::AddMovedMembers(const etcdserverpb::MemberListResponse& list) {
  // The only member may still list its former address.
  if (!confirms_reads_) return;
  for (const etcdserverpb::Member& member : list.members()) {
    if (!member.name().starts_with(kMemberNamePrefix) || member.client_urls().empty()) continue;
    const absl::StatusOr<Address> address =
        Address::Parse(std::string(absl::StripPrefix(member.client_urls(0), "https://")));
    const auto has_address = [&address](const auto& channel) {
      return channel->options().address == *address;
    };
    if (!address.ok() || std::ranges::any_of(channels_, has_address)) continue;
    rpc::ChannelOptions options = channels_.front()->options();
    options.address = *address;
    options.socket_path.clear();
    channels_.push_back(std::make_unique<rpc::Channel>(io_context_, std::move(options)));
  }
}

void HedgingClient::PreferIfLeader(size_t endpoint_index, std::function<void()> on_other) {
  channels_[endpoint_index]->StartCall(
      kStatusMethod, {}, kSmallRequestPolicy.timeout,
      [this, endpoint_index,
       on_other = std::move(on_other)](const absl::StatusOr<etcdserverpb::StatusResponse>& status) {
        if (!status.ok() || status->leader() != status->header().member_id()) return on_other();
        preferred_endpoint_index_ = endpoint_index;
      });
}

void HedgingClient::MoveLeaderToLocalMember() {
  const auto request_move = [this](const absl::StatusOr<etcdserverpb::StatusResponse>& status) {
    if (!status.ok() || status->leader() == status->header().member_id()) return;
    etcdserverpb::MemberIdRequest request;
    request.set_id(status->header().member_id());
    for (const auto& channel : channels_) {
      channel->StartCall(kMoveLeaderMethod, request, kSmallRequestPolicy.timeout,
                         [this](const auto& response) {
                           if (response.ok()) preferred_endpoint_index_ = local_endpoint_index_;
                         });
    }
  };
  channels_[local_endpoint_index_]->StartCall(kStatusMethod, {}, kSmallRequestPolicy.timeout,
                                              request_move);
}

void HedgingClient::CompactHistory(std::function<void(absl::Status)> callback) {
  etcdserverpb::CompactionRequest request;
  request.set_revision(std::exchange(next_compaction_revision_, newest_revision_));
  if (request.revision() == 0) return;
  channels_[preferred_endpoint_index_]->StartCall(
      kCompactMethod, request, kPagePolicy.timeout,
      [callback = std::move(callback)](const auto& response) {
        callback(CheckCompaction(response.status()));
      });
}

}  // namespace capsule::store
