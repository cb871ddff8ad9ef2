// The sockets of one worker: those that its tenants share, or those of the peers that it runs.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <vector>

#include "base/timing.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "capsule/poller.h"
#include "launcher/switch_assignment.h"
#include "loadgen/tenant.h"
#include "loadgen/workload.h"

namespace capsule::loadgen {

struct SocketGroupOptions {
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  // How many switches the worker sends to.
  uint32_t lane_count = 1;
  // The address at which switches reach this machine.
  uint32_t local_ip = 0;
  // Overrides the workload's count of client sockets, when not 0.
  uint32_t client_socket_count = 0;
  // Overrides the workload's max_batch, when not 0.
  uint32_t max_batch = 0;
  // The worker never sleeps.
  bool is_polling = false;
};

// The library's defaults, unless the workload overrides them.
ChannelOptions MakeChannelOptions(const Workload& workload, const TrafficConfig& traffic);

// Only the worker's thread uses it, apart from the thread-safe methods of the endpoints.
class SocketGroup {
 public:
  // Opens the sockets of every phase.
  static absl::StatusOr<std::unique_ptr<SocketGroup>> Open(const Workload& workload,
                                                           const SocketGroupOptions& options);

  bool IsPolling() const { return is_polling_; }
  size_t GetLaneCount() const { return lanes_.size(); }
  void SelectPhase(size_t phase_index);

  // Starts or stops serving the peer's own sockets.
  absl::Status AttachPeer(Peer& peer);
  void DetachPeer(Peer& peer);

  // The channel for the next capsule of `peer`. A lane with several shared channels changes to the
  // next one after each full batch, when `counts_toward_batch` is set.
  Channel& GetChannel(Peer& peer, bool counts_toward_batch) {
    if (peer.own_channel) return *peer.own_channel;
    const uint32_t lane_index = peer.lane.Load();
    Lane& lane = lanes_[lane_index < lanes_.size() ? lane_index : 0];
    Channel& client = *clients_[lane.current];
    if (counts_toward_batch && ++lane.batch_size == max_batch_) {
      lane.batch_size = 0;
      if (++lane.current == lane.clients.end) lane.current = lane.clients.begin;
    }
    return client;
  }

  const std::vector<EndpointSocket>& GetSharedEndpoints() const { return endpoints_; }

  Endpoint& GetOriginEndpoint(const Peer& peer) const {
    return *(peer.own_endpoint.endpoint ? peer.own_endpoint : endpoints_.front()).endpoint;
  }
  // Sends their answers before the next wait does.
  void FlushSharedEndpoints() {
    for (const EndpointSocket& socket : endpoints_) socket.endpoint->Flush();
  }

  struct ReadySockets {
    std::span<EndpointSocket* const> endpoints;
    std::span<Channel* const> channels;
  };
  // As Poller::Wait, and ordered by service. The result is valid until the next call, or
  // DetachPeer.
  ReadySockets WaitForSockets(Duration timeout);
  // Thread-safe. Ends the current or the next wait.
  void Wake() const { poller_->Wake(); }

  ChannelCounters SumCounters() const;

 private:
  struct Lane {
    IndexRange clients;
    uint32_t current;
    uint32_t batch_size;
  };
  struct PhaseSockets {
    IndexRange clients;
    uint32_t max_batch;
  };

  absl::Status OpenClients(const Workload& workload, const SocketGroupOptions& options);
  absl::Status AddChannel(Channel& channel, uint64_t socket_class);
  absl::Status AddEndpoint(EndpointSocket& socket, uint64_t socket_class);

  bool is_polling_ = false;
  std::unique_ptr<Poller> poller_;
  // The shared sockets.
  std::vector<EndpointSocket> endpoints_;
  std::vector<std::unique_ptr<Channel>> clients_;
  std::vector<PhaseSockets> phases_;
  std::vector<Lane> lanes_;
  uint32_t max_batch_ = 1;

  // With those of the attached peers.
  std::vector<const Channel*> channels_;
  ChannelCounters detached_counters_;
  // Only a part of each is in use.
  std::vector<EndpointSocket*> ready_endpoints_;
  std::vector<Channel*> ready_channels_;
};

}  // namespace capsule::loadgen
