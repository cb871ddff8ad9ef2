// One wait of a thread for frames, under that thread's WaitPolicy.
#pragma once

#include <sched.h>

#include "base/scheduling.h"
#include "base/timing.h"
#include "port/wait_policy.h"

namespace capsule::port {

// The wait lasts as long as the object, so it includes a sleep that follows the yields.
class ThreadWait {
 public:
  ThreadWait(TimePoint now, TimePoint deadline) { policy_.BeginWait(now, deadline); }
  ThreadWait(const ThreadWait&) = delete;
  ThreadWait& operator=(const ThreadWait&) = delete;
  ~ThreadWait() { policy_.EndWait(Clock::now()); }

  // Yields until `is_done(now)`. Returns false if the caller should sleep instead.
  template <typename Predicate>
  bool YieldUntil(Predicate is_done) {
    for (TimePoint now = Clock::now(); !is_done(now); now = Clock::now()) {
      if (!policy_.ShouldYield(now)) return false;
      sched_yield();
    }
    return true;
  }

 private:
  static constinit inline thread_local WaitPolicy policy_{ReadRunDelay};
};

}  // namespace capsule::port
