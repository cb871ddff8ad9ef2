// The sockets of one worker: those that its tenants share, or those of the peers that it runs.
#pragma once

#include <absl/status/statusor.h>
#include <sys/epoll.h>

#include <memory>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/timing.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"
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
    if (peer.own_channel.channel) return Activate(peer.own_channel);
    const uint32_t lane_index = peer.lane.Load();
    Lane& lane = lanes_[lane_index < lanes_.size() ? lane_index : 0];
    ChannelSocket& client = *clients_[lane.current];
    if (counts_toward_batch && ++lane.batch_size == max_batch_) {
      lane.batch_size = 0;
      if (++lane.current == lane.clients.end) lane.current = lane.clients.begin;
    }
    return Activate(client);
  }

  const std::vector<EndpointSocket>& GetSharedEndpoints() const { return endpoints_; }

  // These return an endpoint whose answers the next FlushAnswers sends.
  Endpoint& BeginAnswer(EndpointSocket& socket) {
    if (!std::exchange(socket.has_answers, true)) answering_endpoints_.push_back(&socket);
    return *socket.endpoint;
  }
  Endpoint& BeginOriginAnswer(Peer& peer) {
    return BeginAnswer(peer.own_endpoint.endpoint ? peer.own_endpoint : endpoints_.front());
  }
  bool HasQueuedAnswers() const { return !answering_endpoints_.empty(); }
  void FlushAnswers();

  // Waits up to `timeout` for a readable socket. Returns the endpoints that may be readable.
  std::span<EndpointSocket* const> WaitForEvents(Duration timeout);
  // Thread-safe. Ends the current or the next wait.
  void Wake() const;
  // The channels that may be readable, and those with a deadline up to `now`.
  std::span<Channel* const> CollectDueChannels(TimePoint now);
  // TimePoint::max() when no capsule is pending.
  TimePoint GetNextDeadline() const;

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
  // These do nothing without epoll_. Asking for a descriptor makes the senders wake its socket.
  absl::Status ControlEpoll(int operation, ChannelSocket& socket);
  absl::Status ControlEpoll(int operation, EndpointSocket& socket);
  absl::Status ControlEpoll(int operation, int descriptor, Socket& socket);
  absl::Status AddEndpoint(EndpointSocket& socket);
  Channel& Activate(ChannelSocket& socket) {
    if (!std::exchange(socket.is_active, true)) active_channels_.push_back(&socket);
    return *socket.channel;
  }
  void MarkReadable(ChannelSocket& socket);
  std::span<EndpointSocket* const> CollectReadableEndpoints();

  bool is_polling_ = false;
  // Closed when the worker reads every endpoint and every active channel in each round.
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  // The shared sockets.
  std::vector<EndpointSocket> endpoints_;
  std::vector<std::unique_ptr<ChannelSocket>> clients_;
  std::vector<PhaseSockets> phases_;
  std::vector<Lane> lanes_;
  uint32_t max_batch_ = 1;

  // With those of the attached peers.
  std::vector<const Channel*> channels_;
  std::vector<EndpointSocket*> attached_endpoints_;
  ChannelCounters detached_counters_;
  std::vector<ChannelSocket*> active_channels_;
  std::vector<EndpointSocket*> answering_endpoints_;
  std::array<epoll_event, 1024> events_;
  std::vector<EndpointSocket*> readable_endpoints_;
  std::vector<Channel*> due_channels_;
};

}  // namespace capsule::loadgen
