// A client's WatchAllocations stream on one replica.
#pragma once

#include <functional>
#include <optional>

#include "base/backoff.h"
#include "client/rpc_loop.h"

namespace capsule::client {

// Opens the stream again after it has ended or been silent. Loop thread only.
class ReplicaStream {
 public:
  struct Callbacks {
    // Before each attempt.
    std::function<proto::ListAllocationsRequest()> make_request;
    std::function<void(const proto::AllocationList&)> on_list;
    std::function<void(const absl::Status&)> on_end;
  };

  ReplicaStream(RpcLoop& loop, size_t replica, Callbacks callbacks)
      : loop_(loop), replica_(replica), callbacks_(std::move(callbacks)), timer_(loop.executor()) {}

  // Opens the stream now, with a new request. What the previous one still delivers is dropped.
  void Restart();
  // True before the first Restart(), and once the stream has ended on a replica that has left the
  // fleet.
  bool IsStopped() const { return state_ == State::kStopped; }
  bool IsOpen() const { return state_ == State::kOpen; }

 private:
  enum class State { kStopped, kOpen, kWaitingForRetry };

  void HandleEnd(const absl::Status& status);
  void StartTimer(TimePoint expiry);
  void HandleTimer();

  RpcLoop& loop_;
  const size_t replica_;
  const Callbacks callbacks_;
  State state_ = State::kStopped;
  rpc::CallHandle call_;
  // Identifies the current attempt to its callbacks.
  uint64_t attempt_number_ = 0;
  TimePoint silence_deadline_;
  Backoff backoff_{kCallRetryDelayStep, kMaxWatchRetryDelay};
  // For the retry, or for the check of silence_deadline_.
  asio::steady_timer timer_;
};

}  // namespace capsule::client
