#include "allocator/report_barrier.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace capsule::allocator {

void ReportBarrier::RunAfterReport(std::function<void()> callback) {
  const uint64_t sequence = ledger_.head().sequence();
  if (reported_sequence_ >= sequence) return callback();
  const bool is_requested = !waiters_.empty() && waiters_.back().sequence == sequence;
  waiters_.push_back({sequence, std::move(callback)});
  if (!is_requested) RequestReports(sequence, 1);
}

void ReportBarrier::HandleReport(const proto::Report& report) {
  if (report.term() != ledger_.head().term()) return;
  reported_sequence_ = std::max(reported_sequence_, report.sequence());
  RunCallbacks(reported_sequence_);
}

void ReportBarrier::Tick() {
  const uint64_t sequence = std::exchange(previous_tick_sequence_, ledger_.head().sequence());
  if (!waiters_.empty() && waiters_.front().sequence <= sequence)
    RequestReports(sequence, SIZE_MAX);
}

SwitchSession* ReportBarrier::FindWorkingSession(SwitchId switch_id) const {
  SwitchSession* session = publisher_.FindSession(switch_id);
  if (session == nullptr || session->IsStalled() || state_.IsHalted()) return nullptr;
  return monitor_.IsResponsive(switch_id) ? session : nullptr;
}

void ReportBarrier::RequestReports(uint64_t sequence, size_t max_switch_count) {
  std::vector<SwitchSession*> sessions;
  for (const auto& [switch_id, record] : state_.switches()) {
    if (SwitchSession* session = FindWorkingSession(switch_id)) sessions.push_back(session);
  }
  if (sessions.empty()) return RunCallbacks(sequence);
  for (size_t count = std::min(max_switch_count, sessions.size()); count > 0; --count) {
    sessions[request_count_++ % sessions.size()]->RequireSequence(sequence);
  }
}

void ReportBarrier::RunCallbacks(uint64_t max_sequence) {
  for (; !waiters_.empty() && waiters_.front().sequence <= max_sequence; waiters_.pop_front()) {
    waiters_.front().callback();
  }
}

}  // namespace capsule::allocator
