#include "store/page_vote.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/steady_timer.hpp>

#include "allocator_limits/limits.h"

namespace capsule::store {
namespace {

using etcdserverpb::RangeRequest;
using etcdserverpb::RangeResponse;

struct Vote : std::enable_shared_from_this<Vote> {
  void RequestPage(asio::io_context& io_context, rpc::Channel& channel) {
    calls.push_back(channel.StartCall(
        kRangeMethod, request, std::max(deadline - Clock::now(), Duration::zero()),
        [self = shared_from_this(), &io_context, &channel](absl::StatusOr<RangeResponse> page) {
          if (!self->callback) return;
          self->is_revision_disputed |= absl::IsOutOfRange(page.status());
          if (!absl::IsOutOfRange(page.status()) || Clock::now() >= self->deadline) {
            return self->CountPage(std::move(page));
          }
          // The member has not applied the revision yet.
          auto timer = std::make_shared<asio::steady_timer>(io_context, kRevisionPollInterval);
          timer->async_wait([self, timer, &io_context, &channel](const asio::error_code&) {
            if (self->callback) self->RequestPage(io_context, channel);
          });
        }));
  }

  void CountPage(absl::StatusOr<RangeResponse> page) {
    const auto is_from_same_member = [&page](const RangeResponse& other) {
      return other.header().member_id() == page->header().member_id();
    };
    if (page.ok() && page->header().cluster_id() == pages.front().header().cluster_id() &&
        std::ranges::none_of(pages, is_from_same_member)) {
      if (std::ranges::any_of(pages, std::bind_front(HaveSameEntries, std::cref(*page)))) {
        return Finish(std::move(page));
      }
      spdlog::error("store: etcd members {:x} and {:x} have different records at revision {}",
                    pages.front().header().member_id(), page->header().member_id(),
                    request.revision());
      pages.push_back(*std::move(page));
    }
    if (--pending_count > 0) return;
    if (pages.size() == 1 && !is_revision_disputed) return Finish(std::move(pages.front()));
    Finish(absl::DataLossError("the etcd members have different records; start every allocator"));
  }

  void Finish(absl::StatusOr<RangeResponse> result) {
    const auto finished_callback = std::exchange(callback, nullptr);
    for (const rpc::CallHandle& call : std::exchange(calls, {})) call.Cancel();
    finished_callback(std::move(result));
  }

  RangeRequest request;
  const TimePoint deadline = Clock::now() + kPageConfirmationTimeout;
  // One for each member that has answered.
  std::vector<RangeResponse> pages;
  size_t pending_count = 0;
  // A member lacked the revision. A damaged record changes which transactions succeed on its
  // member.
  bool is_revision_disputed = false;
  std::vector<rpc::CallHandle> calls;
  // Null once it has run.
  std::function<void(absl::StatusOr<RangeResponse>)> callback;
};

}  // namespace

bool HaveSameEntries(const RangeResponse& left, const RangeResponse& right) {
  return left.more() == right.more() &&
         std::ranges::equal(left.kvs(), right.kvs(), [](const auto& first, const auto& second) {
           return first.key() == second.key() && first.value() == second.value();
         });
}

void ConfirmPage(asio::io_context& io_context, const std::vector<rpc::Channel*>& channels,
                 RangeRequest request, RangeResponse response,
                 std::function<void(absl::StatusOr<RangeResponse>)> callback) {
  if (channels.empty()) return callback(std::move(response));
  const auto vote = std::make_shared<Vote>();
  vote->request = std::move(request);
  vote->request.set_revision(vote->request.revision() != 0 ? vote->request.revision()
                                                           : response.header().revision());
  vote->request.set_serializable(true);
  vote->pages.push_back(std::move(response));
  vote->pending_count = channels.size();
  vote->callback = std::move(callback);
  for (rpc::Channel* channel : channels) vote->RequestPage(io_context, *channel);
}

}  // namespace capsule::store
