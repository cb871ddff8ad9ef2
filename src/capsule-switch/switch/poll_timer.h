// Calls a function at the time that a poll of I/O-free code has asked for.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <utility>

#include "base/timing.h"

namespace capsule::control {

// Use it on the thread of the io_context only.
class PollTimer {
 public:
  PollTimer(asio::io_context& io_context, std::function<void()> poll)
      : timer_(io_context), poll_(std::move(poll)) {}

  // Replaces the scheduled time. TimePoint::max() keeps it, since a spurious poll is harmless.
  void Schedule(TimePoint time) {
    if (time == expiry_ || time == TimePoint::max()) return;
    expiry_ = time;
    timer_.expires_at(time);
    timer_.async_wait([this](const std::error_code& error) {
      if (error) return;
      expiry_ = TimePoint::max();
      poll_();
    });
  }

 private:
  asio::steady_timer timer_;
  const std::function<void()> poll_;
  TimePoint expiry_ = TimePoint::max();
};

}  // namespace capsule::control
