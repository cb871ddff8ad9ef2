// The host agent: merges the datagrams of this host's tenants for each remote switch or host, and
// hands out those that arrive merged. It holds no secret and no state that matters after a crash.
// docs/agent.md describes it.
#pragma once

#include <absl/status/statusor.h>

#include <stop_token>

#include "agent/merge_policy.h"
#include "agent/overflow_queues.h"
#include "agent/ring_port.h"
#include "agent/socket_registry.h"
#include "dataplane/polling_policy.h"
#include "port/tunnel.h"

namespace capsule::agent {

// Divides its time among the host's users as a switch does among tenants. Not thread-safe.
class Agent {
 public:
  struct Options {
    Duration busy_poll_duration = std::chrono::milliseconds(1);
    // Of datagrams in both directions. The default is above what one sequential caller reaches.
    uint32_t min_rate_per_s = 40'000;
  };

  // Binds port::kAgentPort. Fails on a host where any user could.
  static absl::StatusOr<std::unique_ptr<Agent>> Open(const Options& options);

  void Run(const std::stop_token& stop_token);

 private:
  Agent(std::unique_ptr<wire::UdpSocket> socket, const Options& options)
      : socket_(std::move(socket)),
        merge_policy_(options.min_rate_per_s),
        polling_policy_(options.busy_poll_duration, /*read_conditions=*/nullptr) {}

  // Returns false if the kernel refuses.
  bool OpenLocalSocket();
  void ReceiveLinkMessages();
  // These return the current time.
  TimePoint ServeTurn();
  TimePoint ServeSlice(TimePoint start);
  void HandleIncomingMessage(Address peer, const port::TunnelMessage& message, TimePoint now);
  // Passes the contents of `frames_` to the tunnel.
  void SendFrames(TimePoint now);
  // Returns whether the route may open.
  bool AdmitQuery(std::span<const std::byte> body, TimePoint now);
  void WaitForWork(TimePoint now);

  const std::unique_ptr<wire::UdpSocket> socket_;
  // Receives what this host sends to the same port, so that no local user can fill the queue of
  // `socket_`.
  wire::UdpSocket local_socket_;
  MergePolicy merge_policy_;
  dataplane::PollingPolicy polling_policy_;
  dataplane::FairScheduler scheduler_;
  RingPort rings_{*socket_, scheduler_};
  SocketRegistry sockets_{rings_.links()};
  OverflowQueues overflow_queues_{rings_.links(), sockets_};
  port::Tunnel tunnel_{*socket_, port::Tunnel::Side::kAgent};
  wire::ReceiveBuffer input_;
  // Small, because link messages are not scheduled.
  wire::ReceiveBuffer local_input_{/*max_message_count=*/8};
  // Each has an envelope, and the address of the local socket.
  wire::ReceiveBuffer frames_{/*max_message_count=*/1};
  // In this turn.
  uint64_t message_count_ = 0;
};

}  // namespace capsule::agent
