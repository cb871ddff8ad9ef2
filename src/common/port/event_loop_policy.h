// Decides how a program's event loop learns of a socket's frames. It does no I/O.
//
// A doorbell costs both sides several microseconds, and a busy thread is awake anyway. So on such a
// thread a channel asks for none, and instead reports a deadline that is due while it awaits a
// reply. That relies on the loop, so the channel first checks, with doorbells, that the loop reacts
// to the deadline sooner than replies arrive. See journal/sleeping-tenants.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/timing.h"
#include "port/limits.h"

namespace capsule::port {

// Not thread-safe, but different objects may be on different threads.
class EventLoopPolicy {
 public:
  // The check takes this many of every 256 polls with completions.
  static constexpr uint8_t kCheckedPollCount = 8;

  // The program has asked for the descriptor.
  void Enable() { mode_ = std::max(mode_, Mode::kDoorbells); }
  bool is_enabled() const { return mode_ != Mode::kNoEventLoop; }

  bool NeedsDoorbells() const { return mode_ == Mode::kDoorbells || mode_ == Mode::kChecking; }
  // Whether each receive must consume the events that make the descriptor readable.
  bool NeedsEventRead() const { return mode_ != Mode::kNoEventLoop && mode_ != Mode::kPolling; }

  // The program asks for the deadline of a channel with pending capsules. Returns whether that must
  // be due.
  bool HandleDeadlineQuery() {
    has_queried_deadline_ = true;
    return mode_ > Mode::kDoorbells;
  }

  struct PollState {
    bool uses_rings;
    bool has_pending_capsules;
    bool has_due_batch;
  };
  // These enclose each Channel::Poll. They require is_enabled().
  void StartPoll(TimePoint now, PollState state) {
    has_reacted_ |= has_queried_deadline_ && state.has_due_batch;
    mode_ = !state.uses_rings || GetCreditEnd() < now + kBusyCredit ? Mode::kDoorbells
            : passed_poll_count_ < kCheckedPollCount                ? Mode::kChecking
            : state.has_pending_capsules                            ? Mode::kPolling
                                                                    : Mode::kAwaitingNothing;
  }
  void EndPoll(TimePoint now, bool has_completions) {
    if (!has_completions) {
      has_reacted_ |= has_queried_deadline_;
      return;
    }
    const bool has_passed = NeedsDoorbells() ? has_reacted_ : has_queried_deadline_;
    passed_poll_count_ = has_passed ? passed_poll_count_ + 1 : 0;
    has_reacted_ = has_queried_deadline_ = false;
    GetCreditEnd() = std::clamp(GetCreditEnd(), now, now + kMaxCredit) + kMaxCompletionInterval;
  }

 private:
  enum class Mode : uint8_t { kNoEventLoop, kDoorbells, kChecking, kPolling, kAwaitingNothing };

  // A leaky bucket for the thread. Each poll with completions adds kMaxCompletionInterval.
  static TimePoint& GetCreditEnd() {
    thread_local TimePoint credit_end;
    return credit_end;
  }

  Mode mode_ = Mode::kNoEventLoop;
  // Since the last poll with completions: the program has asked for the deadline, and has then
  // polled for another reason than a reply.
  bool has_queried_deadline_ = false;
  bool has_reacted_ = false;
  // Consecutive polls with completions. It wraps around, which repeats the check.
  uint8_t passed_poll_count_ = 0;
};

}  // namespace capsule::port
