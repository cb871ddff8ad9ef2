// A relay connects over a simulated path.
#include "relay/link_connector.h"

#include <gtest/gtest.h>

#include "relay/limits.h"

namespace capsule::relay {
namespace {

using std::chrono::milliseconds;
using TunnelUse = LinkConnector::TunnelUse;

struct ConnectPath {
  Duration round_trip_time = milliseconds(1);
  int lost_handshake_count = 0;
  bool is_tcp_refused = false;
  // The switch handles nothing before then, although its kernel completes handshakes.
  Duration stall_duration{};
};

struct ConnectResult {
  // kConnectTcp if that got a greeting.
  LinkConnector::Action action = LinkConnector::Action::kGiveUp;
  Duration duration{};
  int handshake_count = 0;
  int probe_count = 0;
};

ConnectResult SimulateConnect(TunnelUse tunnel_use, const ConnectPath& path) {
  using Action = LinkConnector::Action;
  using SocketState = LinkConnector::SocketState;
  LinkConnector connector(tunnel_use, TimePoint());
  ConnectResult result;
  std::optional<Duration> handshake_time;
  std::optional<Duration> probe_time;
  const auto has_answer = [&](Duration request_time) {
    return result.duration >= std::max(request_time, path.stall_duration) + path.round_trip_time;
  };
  for (;; result.duration += milliseconds(1)) {
    if (probe_time && has_answer(*probe_time))
      connector.RecordProbeAnswer(result.duration - *std::exchange(probe_time, std::nullopt));
    SocketState state = SocketState::kPending;
    if (handshake_time && result.duration >= *handshake_time + path.round_trip_time) {
      state = path.is_tcp_refused ? SocketState::kFailed : SocketState::kEstablished;
      result.action = Action::kConnectTcp;
      if (!path.is_tcp_refused && has_answer(*handshake_time + path.round_trip_time)) return result;
    }
    result.action = connector.GetNextAction(state, TimePoint() + result.duration);
    if (result.action == Action::kOpenTunnel || result.action == Action::kGiveUp) return result;
    if (result.action == Action::kConnectTcp &&
        ++result.handshake_count > path.lost_handshake_count)
      handshake_time = result.duration;
    if (result.action == Action::kSendProbe && result.probe_count++ == 0)
      probe_time = result.duration;
  }
}

TEST(LinkConnectorTest, OwnRelayTakesTcpInTwoRoundTripsHoweverLongThoseAre) {
  for (const int round_trip_ms : {1, 13, 30, 200, 900}) {
    const ConnectResult result =
        SimulateConnect(TunnelUse::kAfterTcp, {.round_trip_time = milliseconds(round_trip_ms)});
    EXPECT_EQ(result.action, LinkConnector::Action::kConnectTcp) << round_trip_ms;
    EXPECT_EQ(result.duration, milliseconds(2 * round_trip_ms));
  }
}

TEST(LinkConnectorTest, AgentConnectsAtLongRoundTripsAndSendsNoProbe) {
  for (const int round_trip_ms : {1, 30, 200, 390}) {
    const ConnectResult result =
        SimulateConnect(TunnelUse::kNever, {.round_trip_time = milliseconds(round_trip_ms)});
    EXPECT_EQ(result.action, LinkConnector::Action::kConnectTcp) << round_trip_ms;
    EXPECT_EQ(result.probe_count, 0);
  }
}

TEST(LinkConnectorTest, RepeatsALostHandshakeLongBeforeTcpDoes) {
  for (const TunnelUse tunnel_use : {TunnelUse::kNever, TunnelUse::kAfterTcp}) {
    const ConnectResult result = SimulateConnect(tunnel_use, {.lost_handshake_count = 1});
    EXPECT_EQ(result.action, LinkConnector::Action::kConnectTcp);
    EXPECT_LT(result.duration, 2 * kFirstConnectTimeout);
  }
}

TEST(LinkConnectorTest, StalledSwitchGetsFewPacketsAndNoTunnel) {
  for (const TunnelUse tunnel_use : {TunnelUse::kNever, TunnelUse::kAfterTcp}) {
    const ConnectResult result =
        SimulateConnect(tunnel_use, {.stall_duration = milliseconds(1500)});
    EXPECT_EQ(result.action, LinkConnector::Action::kConnectTcp);
    EXPECT_LE(result.handshake_count + result.probe_count, 11);
  }
}

TEST(LinkConnectorTest, OnlyAnOwnRelayTakesATunnelIfTcpIsDroppedOrRefused) {
  for (const ConnectPath& path :
       {ConnectPath{.lost_handshake_count = 100}, ConnectPath{.is_tcp_refused = true}}) {
    const ConnectResult result = SimulateConnect(TunnelUse::kAfterTcp, path);
    EXPECT_EQ(result.action, LinkConnector::Action::kOpenTunnel);
    EXPECT_LT(result.duration, milliseconds(100));
    EXPECT_EQ(SimulateConnect(TunnelUse::kNever, path).action, LinkConnector::Action::kGiveUp);
  }
}

// B964
TEST(LinkConnectorTest, AfterABrokenLinkTheTunnelComesFirstAndTcpFollowsIfItStaysSilent) {
  using Action = LinkConnector::Action;
  constexpr auto kPending = LinkConnector::SocketState::kPending;
  LinkConnector connector(TunnelUse::kFirst, TimePoint());
  EXPECT_EQ(connector.GetNextAction(kPending, TimePoint()), Action::kOpenTunnel);
  EXPECT_EQ(connector.GetNextAction(kPending, TimePoint()), Action::kWait);
  EXPECT_EQ(connector.GetNextAction(kPending, TimePoint() + kTunnelConnectTimeout),
            Action::kConnectTcp);
}

}  // namespace
}  // namespace capsule::relay
