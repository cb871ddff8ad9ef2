// Holds the answer to a change until some switch has reported the change's sequence.
//
// The RollbackDetector notices a lost write only if a switch remembers it. Most changes are
// answered after their own switch has reported. This class serves those that need no switch.
#pragma once

#include <deque>
#include <functional>

#include "allocator/switch_monitor.h"

namespace capsule::allocator {

class ReportBarrier {
 public:
  ReportBarrier(Context& context, const Ledger& ledger, Publisher& publisher,
                const CellState& state, const SwitchMonitor& monitor)
      : context_(context),
        ledger_(ledger),
        publisher_(publisher),
        state_(state),
        monitor_(monitor) {}

  // Runs `callback` once a switch has reported the sequence that is committed now, or once no
  // switch answers.
  void RunAfterReport(std::function<void()> callback);
  void Respond(RequestHandle handle, proto::CellResponse response) {
    RunAfterReport(
        [this, handle, response = std::move(response)] { context_.Respond(handle, response); });
  }

  void HandleReport(const proto::Report& report);
  // Asks every switch for a sequence that has been awaited since the previous tick.
  void Tick();

 private:
  struct Waiter {
    uint64_t sequence = 0;
    std::function<void()> callback;
  };

  // Null unless the switch can be expected to answer a Configure.
  SwitchSession* FindWorkingSession(SwitchId switch_id) const;
  // Sends `sequence` to up to `max_switch_count` switches. Without any, it runs the callbacks.
  void RequestReports(uint64_t sequence, size_t max_switch_count);
  void RunCallbacks(uint64_t max_sequence);

  Context& context_;
  const Ledger& ledger_;
  Publisher& publisher_;
  const CellState& state_;
  const SwitchMonitor& monitor_;
  // In ascending order of sequence.
  std::deque<Waiter> waiters_;
  uint64_t reported_sequence_ = 0;
  uint64_t previous_tick_sequence_ = 0;
  // Spreads the requests over the switches.
  size_t request_count_ = 0;
};

}  // namespace capsule::allocator
