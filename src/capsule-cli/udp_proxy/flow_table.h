// Network address translation. Each flow gets a source IP and port that no other flow of its server
// has. A port is one descriptor and serves one flow for each pair of source IP and server, so the
// descriptor limit does not bound the flow count. See journal/udp-balancer.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <random>
#include <vector>

#include "base/timing.h"
#include "capsule/limits.h"
#include "cli_limits/limits.h"
#include "udp_proxy/packet_socket.h"

namespace capsule::udp_proxy {

struct FlowTableOptions {
  uint32_t max_port_count = 16384;
  // Empty: the IP of the route to the server, or 254 loopback IPs for a server on a loopback IP.
  std::vector<uint32_t> source_ips{};
};

// What the switch has last answered about a flow.
struct PinAnswer {
  // kMaxEndpoints once the switch has named another server.
  uint32_t backend = kMaxEndpoints;
  // Of the pool under which the switch named `backend`.
  Word generation = 0;
  // The flow waits until the proxy knows the pool of this generation, which may have moved it.
  Word awaited_generation = 0;
  // Of the pin, in the switch's time.
  Word deadline = 0;
  // When the answered capsule was sent, and the time of the last datagram that it covered.
  TimePoint send_time{};
  TimePoint datagram_time{};
};

struct Flow {
  Path client;
  Path server;
  PacketSocket* socket;
  TimePoint last_datagram_time;
  // The rest is for the owner of the table.
  PinAnswer pin{};
  // When the last renewal of the pin was sent.
  TimePoint renewal_time{};
  bool is_renewal_queued = false;
};

struct FlowHandlers {
  // Receives each datagram of a flow's server.
  std::function<void(const Flow& flow, std::string_view payload)> on_datagram;
  std::function<void(Address server)> on_unreachable;
};

// Not thread-safe. A Flow is valid until the next AddFlow, SendToServer or RemoveIdleFlows.
class FlowTable {
 public:
  FlowTable(asio::io_context& context, FlowTableOptions options, FlowHandlers handlers);

  Flow* FindFlow(const Path& client);
  // An earlier flow of `client` keeps passing on its server's datagrams until it is idle. If
  // `server` has no free source address, ends the flows of a port that has long been unused.
  // Returns null at kMaxFlowCount, without a route to `server`, or if no port can be opened.
  Flow* AddFlow(const Path& client, Address server);
  // Returns `flow`, or its replacement if the host has lost its source IP. Null if it has ended.
  Flow* SendToServer(Flow& flow, std::string_view payload);
  // Visits one in `call_count` of the ports, so that this many calls visit all. Closes those that
  // have no flow left, and passes the remaining current flows to `visit_flow`.
  void RemoveIdleFlows(TimePoint idle_since, size_t call_count,
                       const std::function<void(Flow&)>& visit_flow);

  size_t GetFlowCount() const { return flow_count_; }
  uint64_t GetEvictionCount() const { return eviction_count_; }

 private:
  struct Port {
    Port(FlowTable& table, asio::io_context& context);

    PacketSocket socket;
    // By the path to the server.
    absl::node_hash_map<Path, Flow> flows;
  };

  // Empty without a route.
  const std::vector<uint32_t>& GetSourceIps(Address server);
  Flow* InsertFlow(Port& port, const Path& client, const Path& server);
  void RemoveFlowsIdleSince(Port& port, TimePoint time);
  // Gives an old port a new number, so that no late datagram for its flows reaches another client.
  Port* ReplacePort();

  const FlowTableOptions options_;
  const FlowHandlers handlers_;
  // Opened on demand.
  std::deque<Port> ports_;
  absl::flat_hash_map<Path, Flow*> flows_by_client_;
  // By server IP. Cleared after each pass over the ports, in case a route has changed.
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> default_source_ips_;
  // Source IPs that the host no longer has. Cleared likewise.
  absl::flat_hash_set<uint32_t> lost_source_ips_;
  size_t flow_count_ = 0;
  uint64_t eviction_count_ = 0;
  size_t next_port_index_ = 0;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace capsule::udp_proxy
