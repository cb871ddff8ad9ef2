#include "store/page_vote.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <span>

#include "allocator_limits/limits.h"
#include "base/backoff.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;
using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

// From the call to the first member to those to the others.
constexpr Duration kVoteHedgeDelay = std::chrono::milliseconds(5);
constexpr Duration kHashInterval = std::chrono::milliseconds(50);

void PinRevision(RangeRequest& request, int64_t revision) {
  if (request.revision() == 0) request.set_revision(revision);
  request.set_serializable(true);
}

void PinRevision(TxnRequest& request, int64_t revision) {
  // That branch only makes the transaction pass through the log.
  request.clear_failure();
  for (auto& operation : *request.mutable_success()) {
    PinRevision(*operation.mutable_request_range(), revision);
  }
}

bool HaveSameResult(const TxnResponse& left, const TxnResponse& right) {
  const auto get_range = &etcdserverpb::ResponseOp::response_range;
  return std::ranges::equal(left.responses(), right.responses(), HaveSameEntries, get_range,
                            get_range);
}

// A learner may have an unverified copy of the database. It answers a RangeRequest, but refuses a
// transaction.
TxnRequest ToTransaction(RangeRequest request) {
  TxnRequest transaction;
  *transaction.add_success()->mutable_request_range() = std::move(request);
  return transaction;
}

TxnResponse ToTransaction(RangeResponse response) {
  TxnResponse transaction;
  *transaction.mutable_header() = response.header();
  *transaction.add_responses()->mutable_response_range() = std::move(response);
  return transaction;
}

class Vote : public std::enable_shared_from_this<Vote> {
 public:
  Vote(asio::io_context& io_context, const EtcdChannels& channels, TxnRequest request,
       TxnResponse response, std::function<void(absl::StatusOr<VoteResult>)> callback)
      : io_context_(io_context),
        channels_(channels),
        request_(std::move(request)),
        revision_(response.header().revision()),
        callback_(std::move(callback)) {
    PinRevision(request_, revision_);
    responses_.push_back(std::move(response));
  }

  void Start(const std::vector<size_t>& endpoint_indexes) {
    pending_count_ = endpoint_indexes.size();
    for (const size_t index : std::span(endpoint_indexes).subspan(1))
      ScheduleCall(index, kVoteHedgeDelay);
    StartCall(endpoint_indexes.front());
  }

  // `endpoint_index` is for the result.
  void ScheduleHash(const ConfirmRevision& confirm_revision, size_t endpoint_index) {
    hash_timer_.expires_after(kHashInterval);
    hash_timer_.async_wait([=, self = shared_from_this()](const asio::error_code&) {
      if (!self->callback_ || self->responses_.size() > 1) return;
      // The vote is not thread-safe, so the other thread must not be the one to destroy it.
      const auto on_confirmed = [&io_context = self->io_context_, vote = self->weak_from_this(),
                                 endpoint_index] {
        asio::post(io_context, [=] {
          const auto locked = vote.lock();
          if (locked && locked->callback_) locked->Finish(VoteResult{true, endpoint_index});
        });
      };
      confirm_revision(self->responses_.front().header().member_id(), self->revision_,
                       on_confirmed);
      self->ScheduleHash(confirm_revision, endpoint_index);
    });
  }

 private:
  void ScheduleCall(size_t endpoint_index, Duration delay) {
    auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
    timer->async_wait(
        [self = this->shared_from_this(), timer, endpoint_index](const asio::error_code&) {
          if (self->callback_) self->StartCall(endpoint_index);
        });
  }

  void StartCall(size_t endpoint_index) {
    calls_.push_back(channels_[endpoint_index]->StartCall(
        kTxnMethod, request_, std::max(deadline_ - Clock::now(), Duration::zero()),
        [self = this->shared_from_this(), endpoint_index](absl::StatusOr<TxnResponse> response) {
          if (!self->callback_) return;
          if (!response.ok()) return self->HandleError(endpoint_index, response.status());
          self->CountResponse(endpoint_index, *std::move(response));
        }));
  }

  void HandleError(size_t endpoint_index, const absl::Status& error) {
    // Usually the member has not applied the revision yet.
    is_revision_disputed_ |= absl::IsOutOfRange(error);
    if (Clock::now() >= deadline_) return FinishMember();
    ScheduleCall(endpoint_index, backoffs_[endpoint_index].TakeDelay());
  }

  void CountResponse(size_t endpoint_index, TxnResponse response) {
    const etcdserverpb::ResponseHeader& first_header = responses_.front().header();
    const auto is_from_same_member = [&response](const TxnResponse& other) {
      return other.header().member_id() == response.header().member_id();
    };
    if (response.header().cluster_id() != first_header.cluster_id() ||
        std::ranges::any_of(responses_, is_from_same_member)) {
      return FinishMember();
    }
    for (size_t index = 0; index < responses_.size(); ++index) {
      if (HaveSameResult(responses_[index], response))
        return Finish(VoteResult{index == 0, endpoint_index});
    }
    spdlog::error("store: etcd members {:x} and {:x} have different records at revision {}",
                  first_header.member_id(), response.header().member_id(), revision_);
    responses_.push_back(std::move(response));
    FinishMember();
  }

  void FinishMember() {
    if (--pending_count_ > 0) return;
    Finish(responses_.size() == 1 && !is_revision_disputed_
               ? absl::UnavailableError("no second etcd member has confirmed the read")
               : absl::DataLossError(
                     "the etcd members have different records; start every allocator"));
  }

  void Finish(absl::StatusOr<VoteResult> result) {
    const auto finished_callback = std::exchange(callback_, nullptr);
    hash_timer_.cancel();
    for (const rpc::CallHandle& call : std::exchange(calls_, {})) call.Cancel();
    finished_callback(std::move(result));
  }

  asio::io_context& io_context_;
  const EtcdChannels& channels_;
  TxnRequest request_;
  const int64_t revision_;
  const TimePoint deadline_ = Clock::now() + kPageConfirmationTimeout;
  // One for each member that has answered.
  std::vector<TxnResponse> responses_;
  size_t pending_count_ = 0;
  // By endpoint index.
  std::vector<Backoff> backoffs_ =
      std::vector(channels_.size(), Backoff(kRevisionPollInterval, 2 * kAttemptRetryDelay));
  // A member lacked the revision. A damaged record changes which transactions succeed on its
  // member.
  bool is_revision_disputed_ = false;
  std::vector<rpc::CallHandle> calls_;
  asio::steady_timer hash_timer_{io_context_};
  // Null once it has run.
  std::function<void(absl::StatusOr<VoteResult>)> callback_;
};

}  // namespace

bool HaveSameEntries(const RangeResponse& left, const RangeResponse& right) {
  return left.more() == right.more() &&
         std::ranges::equal(left.kvs(), right.kvs(), [](const auto& first, const auto& second) {
           return first.key() == second.key() && first.value() == second.value();
         });
}

void ConfirmRead(asio::io_context& io_context, const EtcdChannels& channels,
                 const std::vector<size_t>& endpoint_indexes, TxnRequest request,
                 TxnResponse response, const ConfirmRevision& confirm_revision,
                 std::function<void(absl::StatusOr<VoteResult>)> callback) {
  const auto vote = std::make_shared<Vote>(io_context, channels, std::move(request),
                                           std::move(response), std::move(callback));
  if (confirm_revision) vote->ScheduleHash(confirm_revision, endpoint_indexes.front());
  vote->Start(endpoint_indexes);
}

void ConfirmRead(asio::io_context& io_context, const EtcdChannels& channels,
                 const std::vector<size_t>& endpoint_indexes, RangeRequest request,
                 RangeResponse response, const ConfirmRevision& confirm_revision,
                 std::function<void(absl::StatusOr<VoteResult>)> callback) {
  ConfirmRead(io_context, channels, endpoint_indexes, ToTransaction(std::move(request)),
              ToTransaction(std::move(response)), confirm_revision, std::move(callback));
}

}  // namespace capsule::store
