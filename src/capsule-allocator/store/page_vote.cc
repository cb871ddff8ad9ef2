#include "store/page_vote.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/steady_timer.hpp>
#include <span>

#include "allocator_limits/limits.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;
using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

// From the call to the first member to those to the others.
constexpr Duration kVoteHedgeDelay = std::chrono::milliseconds(5);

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

bool HaveSameResult(const RangeResponse& left, const RangeResponse& right) {
  return HaveSameEntries(left, right);
}

bool HaveSameResult(const TxnResponse& left, const TxnResponse& right) {
  const auto get_range = &etcdserverpb::ResponseOp::response_range;
  return std::ranges::equal(left.responses(), right.responses(), HaveSameEntries, get_range,
                            get_range);
}

template <typename Request, typename Response>
class Vote : public std::enable_shared_from_this<Vote<Request, Response>> {
 public:
  Vote(asio::io_context& io_context, const EtcdChannels& channels,
       rpc::Method<Request, Response> method, Request request, Response response,
       std::function<void(absl::StatusOr<VoteResult>)> callback)
      : io_context_(io_context),
        channels_(channels),
        method_(method),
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
        method_, request_, std::max(deadline_ - Clock::now(), Duration::zero()),
        [self = this->shared_from_this(), endpoint_index](absl::StatusOr<Response> response) {
          if (!self->callback_) return;
          if (!response.ok()) return self->HandleError(endpoint_index, response.status());
          self->CountResponse(endpoint_index, *std::move(response));
        }));
  }

  void HandleError(size_t endpoint_index, const absl::Status& error) {
    // Usually the member has not applied the revision yet.
    const bool lacks_revision = absl::IsOutOfRange(error);
    is_revision_disputed_ |= lacks_revision;
    if (Clock::now() >= deadline_) return FinishMember();
    ScheduleCall(endpoint_index, lacks_revision ? kRevisionPollInterval : kAttemptRetryDelay);
  }

  void CountResponse(size_t endpoint_index, Response response) {
    const etcdserverpb::ResponseHeader& first_header = responses_.front().header();
    const auto is_from_same_member = [&response](const Response& other) {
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
    for (const rpc::CallHandle& call : std::exchange(calls_, {})) call.Cancel();
    finished_callback(std::move(result));
  }

  asio::io_context& io_context_;
  const EtcdChannels& channels_;
  const rpc::Method<Request, Response> method_;
  Request request_;
  const int64_t revision_;
  const TimePoint deadline_ = Clock::now() + kPageConfirmationTimeout;
  // One for each member that has answered.
  std::vector<Response> responses_;
  size_t pending_count_ = 0;
  // A member lacked the revision. A damaged record changes which transactions succeed on its
  // member.
  bool is_revision_disputed_ = false;
  std::vector<rpc::CallHandle> calls_;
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

template <typename Request, typename Response>
void ConfirmRead(asio::io_context& io_context, const EtcdChannels& channels,
                 const std::vector<size_t>& endpoint_indexes, rpc::Method<Request, Response> method,
                 Request request, Response response,
                 std::function<void(absl::StatusOr<VoteResult>)> callback) {
  std::make_shared<Vote<Request, Response>>(io_context, channels, method, std::move(request),
                                            std::move(response), std::move(callback))
      ->Start(endpoint_indexes);
}

template void ConfirmRead(asio::io_context&, const EtcdChannels&, const std::vector<size_t>&,
                          rpc::Method<RangeRequest, RangeResponse>, RangeRequest, RangeResponse,
                          std::function<void(absl::StatusOr<VoteResult>)>);
template void ConfirmRead(asio::io_context&, const EtcdChannels&, const std::vector<size_t>&,
                          rpc::Method<TxnRequest, TxnResponse>, TxnRequest, TxnResponse,
                          std::function<void(absl::StatusOr<VoteResult>)>);

}  // namespace capsule::store
