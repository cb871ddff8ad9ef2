#include "relay/link_monitor.h"

#include <algorithm>

#include "relay/limits.h"

namespace capsule::relay {

void LinkMonitor::RecordProbeAnswer() {
  if (state_ != State::kAwaitingProbeAnswer) return;
  state_ = State::kProbeAnswered;
  const TimePoint probe_time = deadline_ - probe_timeout_;
  check_time_ =
      ++answer_count_ >= kBrokenLinkAnswerCount ? TimePoint() : probe_time + kLinkCheckInterval;
}

LinkMonitor::Action LinkMonitor::Check(Duration round_trip_time, TimePoint now) {
  if (now < check_time_) return Action::kNone;
  check_time_ = now + kLinkCheckInterval;
  if (state_ != State::kActive && now >= silence_time_ + kMaxLinkSilence)
    return Action::kEndSilentLink;
  if (state_ != State::kActive && state_ != State::kProbeAnswered && now < deadline_) {
    check_time_ = std::min(check_time_, deadline_);
    return Action::kNone;
  }
  const Duration answer_timeout = kLinkCheckInterval + 2 * round_trip_time;
  switch (state_) {
    case State::kActive:
      state_ = State::kSilent;
      silence_time_ = now;
      deadline_ = now + answer_timeout;
      // The echo of an idle link's heartbeat does not bring the next one forward.
      if (heartbeat_time_) deadline_ = std::max(deadline_, *heartbeat_time_ + 2 * answer_timeout);
      answer_count_ = 0;
      return Action::kNone;
    case State::kSilent:
      state_ = State::kAwaitingEcho;
      heartbeat_time_ = now;
      deadline_ = now + answer_timeout;
      return Action::kSendHeartbeat;
    case State::kAwaitingEcho:
      probe_timeout_ = answer_timeout;
      break;
    case State::kAwaitingProbeAnswer:
      probe_timeout_ = std::max(std::min(2 * probe_timeout_, kMaxProbeTimeout), answer_timeout);
      break;
    case State::kProbeAnswered:
      if (answer_count_ >= kBrokenLinkAnswerCount) return Action::kEndBrokenLink;
      probe_timeout_ = answer_timeout;
      break;
  }
  state_ = State::kAwaitingProbeAnswer;
  deadline_ = now + probe_timeout_;
  return Action::kSendProbe;
}

}  // namespace capsule::relay
