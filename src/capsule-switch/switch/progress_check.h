// Tells a thread that hangs from one that only waits for a core. It does no I/O.
//
// Tenants that overload a machine can keep a runnable thread off its core for seconds, so elapsed
// time is no evidence of a hang. See journal/overloaded-hosts.md.
#pragma once

#include <utility>

#include "base/timing.h"

namespace capsule::control {

// The kernel's view of a thread.
struct ThreadState {
  // It runs or waits for a core. False while it is blocked or stopped.
  bool is_runnable = false;
  Duration cpu_time{};

  bool operator==(const ThreadState&) const = default;
};

class ProgressCheck {
 public:
  // A thread that uses `max_cpu_time` without progress hangs, whether or not it waits for a core.
  explicit ProgressCheck(Duration max_cpu_time) : max_cpu_time_(max_cpu_time) {}

  // `progress_time` changes whenever the thread makes progress. Returns true if it has changed
  // during the current wait, or if the thread has waited for a core since the previous call.
  // Otherwise a wait begins or continues, and the caller checks again soon.
  bool CheckProgress(TimePoint progress_time, ThreadState state) {
    const bool has_advanced = std::exchange(progress_time_, progress_time) != progress_time;
    if (has_advanced) progress_cpu_time_ = state.cpu_time;
    const bool is_starved = std::exchange(state_, state) == state && state.is_runnable &&
                            state.cpu_time - progress_cpu_time_ < max_cpu_time_;
    const bool is_alive = is_starved || (is_waiting_ && has_advanced);
    is_waiting_ = !is_alive;
    return is_alive;
  }

  // The caller no longer needs an answer. Progress before its next check will prove nothing.
  void EndWait() { is_waiting_ = false; }

 private:
  const Duration max_cpu_time_;
  bool is_waiting_ = false;
  // The arguments of the previous check.
  TimePoint progress_time_;
  ThreadState state_;
  // At the first check that had this `progress_time_`.
  Duration progress_cpu_time_{};
};

}  // namespace capsule::control
