// Network address translation. Each flow gets a source IP and port that no other flow of its server
// has. A port is one descriptor and serves one flow for each pair of source IP and server, so the
// descriptor limit does not bound the flow count. See journal/udp-balancer.md.
#pragma once

#include <absl/container/flat_hash_map.h>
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
  // A flow ends after this long without a datagram in either direction.
  std::chrono::milliseconds idle_timeout{60'000};
};

struct Flow {
  Path client;
  Path server;
  PacketSocket* socket;
  TimePoint last_datagram_time;
  // The rest is for the owner of the table.
  TimePoint lookup_time{};
  TimePoint client_datagram_time{};
  // Of the first renewal since the server became usable that found no pin to another server.
  TimePoint verification_time{};
  // An earlier renewal may find only the pin that the owner has restored itself.
  TimePoint earliest_verification_time{};
  TimePoint next_renewal_time{};
  // The switch's pin in `pin_epoch` lasts for the idle timeout after
  // `pinned_datagram_time`. The epoch is 0 if there may be no pin.
  uint32_t pin_epoch = 0;
  TimePoint pinned_datagram_time{};
  // AllocationSpec::memory_change_count when the pin was sent.
  uint64_t pin_change_count = 0;
  // Not 0 if the switch may have refused the pin: a word of its pool, which the owner did not know.
  Word unknown_pool_word = 0;
};

// Not thread-safe. A Flow is valid until the next AddFlow or RemoveIdleFlows.
class FlowTable {
 public:
  // `handlers.on_datagram` receives each datagram of a server with the path to the flow's client.
  FlowTable(asio::io_context& context, FlowTableOptions options, SocketHandlers handlers);

  Flow* FindFlow(const Path& client);
  // An earlier flow of `client` keeps passing on its server's datagrams until it is idle. If
  // `server` has no free source address, ends the flows of a port that has long been unused.
  // Returns null at kMaxFlowCount, without a route to `server`, or if no port can be opened.
  Flow* AddFlow(const Path& client, Address server);
  static void SendToServer(Flow& flow, std::string_view payload);
  // Visits one in `call_count` of the ports, so that this many calls visit all. Closes those that
  // have no flow left, and passes the remaining current flows to `visit_flow`.
  void RemoveIdleFlows(TimePoint now, size_t call_count,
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

  asio::io_context& context_;
  const FlowTableOptions options_;
  const SocketHandlers handlers_;
  // Opened on demand.
  std::deque<Port> ports_;
  absl::flat_hash_map<Path, Flow*> flows_by_client_;
  // By server IP. Cleared after each pass over the ports, in case a route has changed.
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> default_source_ips_;
  size_t flow_count_ = 0;
  uint64_t eviction_count_ = 0;
  size_t next_port_index_ = 0;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace capsule::udp_proxy
