#include "relay/link_connector.h"

#include <algorithm>

#include "relay/limits.h"

namespace capsule::relay {
namespace {

// A greeting takes two.
constexpr int kRoundTripsPerAttempt = 3;

}  // namespace

LinkConnector::LinkConnector(TunnelUse tunnel_use, TimePoint now)
    : tunnel_use_(tunnel_use), deadline_(now + kLinkTimeout) {}

void LinkConnector::RecordProbeAnswer(Duration round_trip_time) {
  if (state_ != State::kConnecting || round_trip_time_) return;
  round_trip_time_ = round_trip_time;
  step_time_ = {};
}

TimePoint LinkConnector::check_time() const { return std::min(step_time_, deadline_); }

LinkConnector::Action LinkConnector::GetNextAction(SocketState socket_state, TimePoint now) {
  if (now >= deadline_) return Action::kGiveUp;
  if (state_ == State::kInitial)
    return tunnel_use_ == TunnelUse::kFirst ? StartTunnel(now) : StartTcp(now);
  if (socket_state == SocketState::kFailed)
    return tunnel_use_ != TunnelUse::kNever && state_ != State::kTunneling ? StartTunnel(now)
                                                                           : Action::kGiveUp;
  if (now < step_time_) return Action::kWait;
  if (state_ == State::kConnecting)
    return ContinueTcp(socket_state == SocketState::kEstablished, now);
  return state_ == State::kRetrying ? StartTunnel(now) : StartTcp(now);
}

LinkConnector::Action LinkConnector::StartTcp(TimePoint now) {
  state_ = State::kConnecting;
  round_trip_time_.reset();
  repeat_timeout_ = kFirstConnectTimeout;
  step_time_ = now + repeat_timeout_;
  return Action::kConnectTcp;
}

LinkConnector::Action LinkConnector::ContinueTcp(bool is_established, TimePoint now) {
  if (round_trip_time_) {
    state_ = State::kRetrying;
    step_time_ = now + 2 * kFirstConnectTimeout + kRoundTripsPerAttempt * *round_trip_time_;
    return is_established ? Action::kWait : Action::kConnectTcp;
  }
  if (tunnel_use_ != TunnelUse::kNever) {
    step_time_ = now + repeat_timeout_;
    repeat_timeout_ = std::min(2 * repeat_timeout_, kMaxProbeTimeout);
    return Action::kSendProbe;
  }
  // Even an established socket, because the switch may lack the handshake's last segment.
  step_time_ = now + (repeat_timeout_ *= 2);
  return Action::kConnectTcp;
}

LinkConnector::Action LinkConnector::StartTunnel(TimePoint now) {
  state_ = State::kTunneling;
  step_time_ =
      now + kTunnelConnectTimeout + kRoundTripsPerAttempt * round_trip_time_.value_or(Duration());
  return Action::kOpenTunnel;
}

}  // namespace capsule::relay
