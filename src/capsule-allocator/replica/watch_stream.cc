#include "replica/watch_stream.h"

#include <asio/redirect_error.hpp>

#include "allocator_limits/limits.h"
#include "capsule/ledger.pb.h"
#include "rpc/control_methods.h"

namespace capsule::replica {
namespace {

// Pays for counting a first list that turns out to be too long.
constexpr size_t kFailedUpdateChargeBytes = size_t{256} << 10;

Task<bool> WriteMessage(rpc::ServerCall& call, std::string message) {
  return AwaitCallback<bool>([&call, message = std::move(message)](const auto& callback) mutable {
    call.Write(std::move(message), callback);
  });
}

class WatchStream {
 public:
  WatchStream(const WatchStreamParts& parts, const proto::ListAllocationsRequest& request)
      : parts_(parts),
        is_redundant_(request.redundant()),
        timer_(std::make_shared<asio::steady_timer>(parts.call.executor())),
        subscription_(parts.table, parts.grant.GetTenantId(), request, [this] { PostWakeUp(); }) {}

  Task<absl::Status> Run() {
    asio::error_code cancellation;
    auto token = asio::redirect_error(asio::use_awaitable, cancellation);
    while (Clock::now() < parts_.call.deadline()) {
      if (subscription_.HasChanges()) {
        CAPSULE_CO_ASSIGN_OR_RETURN(const bool has_more, co_await SendChanges());
        if (!has_more) co_await SleepFor(kMinWatchUpdateInterval);
      } else if (Clock::now() >= heartbeat_time_) {
        const WatchUpdate heartbeat;
        CAPSULE_CO_RETURN_IF_ERROR(co_await Send(heartbeat, nullptr));
      } else {
        timer_->expires_at(std::min(heartbeat_time_, parts_.call.deadline()));
        co_await timer_->async_wait(token);
      }
    }
    co_return absl::DeadlineExceededError("the watch has reached its grpc-timeout");
  }

 private:
  // Runs on the thread that changes the table.
  void PostWakeUp() const {
    asio::post(parts_.call.executor(), [weak_timer = std::weak_ptr(timer_)] {
      if (const auto timer = weak_timer.lock()) timer->cancel();
    });
  }

  // Returns whether more changes are ready.
  ResultTask<bool> SendChanges() {
    auto slot = co_await parts_.slots.Acquire(parts_.limit_key, kWatchSlots);
    if (parts_.call.IsClosed()) co_return MakeClosedStreamError();
    const absl::StatusOr<WatchUpdate> update = subscription_.TakeChanges();
    if (!update.ok()) {
      slot->ChargeBytes(kFailedUpdateChargeBytes);
      co_return update.status();
    }
    CAPSULE_CO_RETURN_IF_ERROR(co_await Send(*update, std::move(slot)));
    co_return update->has_more;
  }

  Task<absl::Status> Send(const WatchUpdate& update, std::shared_ptr<CallSlot> slot) {
    // After the records were taken, so that none is newer than a revocation that this misses.
    if (const bool has_tokens = !update.allocations.empty();
        parts_.grant.NeedsConfirmation(has_tokens)) {
      CAPSULE_CO_RETURN_IF_ERROR(co_await parts_.grant.Confirm(has_tokens));
    }
    proto::EncodedAllocationList list;
    list.set_complete(update.ends_first_list && parts_.grant.IsTableComplete());
    if (is_redundant_ && Clock::now() >= heartbeat_time_) {
      *list.mutable_allocators() = parts_.list_allocators();
      ScheduleHeartbeat(rpc::kRedundantHeartbeatInterval);
    }
    if (!is_redundant_) ScheduleHeartbeat(kWatchHeartbeatInterval);
    const auto encode = [&list, &update] {
      for (const auto& allocation : update.allocations) list.add_allocations(allocation->bytes);
      return rpc::EncodeMessage(proto::EncodedAllocationList(std::move(list)));
    };
    std::string message;
    if (update.allocations.size() <= kMaxSmallUpdateCount) {
      message = encode();
    } else {
      message = co_await RunOnPool(parts_.pool, encode);
    }
    if (slot)
      std::exchange(slot, nullptr)->ChargeBytes(message.size() + update.filtered_byte_count);
    const bool is_written = co_await WriteMessage(parts_.call, std::move(message));
    co_return is_written ? absl::OkStatus() : MakeClosedStreamError();
  }

  // Rounds down, so that the heartbeats of many streams share one wake-up of the thread.
  void ScheduleHeartbeat(Duration interval) {
    heartbeat_time_ = Clock::now() + interval;
    heartbeat_time_ -= heartbeat_time_.time_since_epoch() % kWatchHeartbeatGranularity;
  }

  const WatchStreamParts& parts_;
  const bool is_redundant_;
  TimePoint heartbeat_time_;
  const std::shared_ptr<asio::steady_timer> timer_;
  // Last, because its callback uses the members above.
  WatchTable::Subscription subscription_;
};

}  // namespace

Task<absl::Status> RunWatchStream(WatchStreamParts parts, proto::ListAllocationsRequest request) {
  WatchStream stream(parts, request);
  co_return co_await stream.Run();
}

}  // namespace capsule::replica
