// Decides how a relay gets a link to a switch, up to the greeting. It does no I/O.
//
// The agent sends nothing but TCP's handshake before the greeting. A tenant's own relay carries
// lanes that exist already, so it also has a tunnel. It takes that only if TCP is refused, or if
// the switch answers a probe by UDP and TCP then has had three round trips. If a link has just
// broken, its probes have shown that already.
#pragma once

#include <cstdint>
#include <optional>

#include "base/timing.h"

namespace capsule::relay {

// Not thread-safe.
class LinkConnector {
 public:
  // The first two replace the link's socket.
  enum class Action : uint8_t { kConnectTcp, kOpenTunnel, kSendProbe, kGiveUp, kWait };
  // Of the socket of the last such action.
  enum class SocketState : uint8_t { kPending, kEstablished, kFailed };

  enum class TunnelUse : uint8_t { kNever, kAfterTcp, kFirst };

  LinkConnector(TunnelUse tunnel_use, TimePoint now);

  void RecordProbeAnswer(Duration round_trip_time);
  // The caller performs the action and calls again, until kWait or kGiveUp.
  Action GetNextAction(SocketState socket_state, TimePoint now);
  // When GetNextAction must be called next, unless the socket fails.
  TimePoint check_time() const;

 private:
  enum class State : uint8_t {
    kInitial,
    // By TCP. Nothing shows yet that the switch is reachable.
    kConnecting,
    // The last attempt by TCP, after the answer to a probe.
    kRetrying,
    kTunneling,
  };

  Action StartTcp(TimePoint now);
  Action ContinueTcp(bool is_established, TimePoint now);
  Action StartTunnel(TimePoint now);

  TunnelUse tunnel_use_;
  State state_ = State::kInitial;
  TimePoint deadline_;
  // Of the state. In State::kConnecting it is when a probe or a handshake is repeated.
  TimePoint step_time_;
  Duration repeat_timeout_{};
  // That of the first probe answer since State::kConnecting began.
  std::optional<Duration> round_trip_time_;
};

}  // namespace capsule::relay
