// Decides whether the packet thread is alive. It does no I/O.
#pragma once

#include <atomic>

namespace capsule::control {

// On a starved machine the checking thread may never run soon after a turn of the packet thread. A
// wake-up job that has run since the last failed check is proof too.
class ProgressCheck {
 public:
  enum class Verdict { kAlive, kUnknown, kNeedsWakeup };

  // After kNeedsWakeup the caller submits a job that calls RecordWakeup.
  Verdict CheckProgress(bool has_recent_turn) {
    if (has_recent_turn || (awaits_wakeup_ && !is_wakeup_outstanding_)) {
      awaits_wakeup_ = false;
      return Verdict::kAlive;
    }
    awaits_wakeup_ = true;
    return is_wakeup_outstanding_.exchange(true) ? Verdict::kUnknown : Verdict::kNeedsWakeup;
  }

  // Thread-safe.
  void RecordWakeup() { is_wakeup_outstanding_ = false; }

 private:
  // The last check failed.
  bool awaits_wakeup_ = false;
  std::atomic<bool> is_wakeup_outstanding_ = false;
};

}  // namespace capsule::control
