// The sockets of one worker: the client sockets of its racks and their endpoint sockets.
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
#include "loadgen/switch_assignment.h"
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
};

// Only the worker's thread uses it, apart from the thread-safe methods of the endpoints.
class SocketGroup {
 public:
  // Opens the sockets of every phase.
  static absl::StatusOr<std::unique_ptr<SocketGroup>> Open(const Workload& workload,
                                                           const SocketGroupOptions& options);

  size_t GetLaneCount() const { return lanes_.size(); }
  void SelectPhase(size_t phase_index);

  // The channel for the next capsule to the switch of `lane`. A lane with several channels changes
  // to the next one after each full batch, when `counts_toward_batch` is set.
  Channel& GetChannel(uint32_t lane_index, bool counts_toward_batch) {
    Lane& lane = lanes_[lane_index < lanes_.size() ? lane_index : 0];
    Client& client = *clients_[lane.current];
    if (!client.is_active) Activate(client);
    if (counts_toward_batch && ++lane.batch_size == max_batch_) {
      lane.batch_size = 0;
      if (++lane.current == lane.clients.end) lane.current = lane.clients.begin;
    }
    return *client.channel;
  }

  const std::vector<std::unique_ptr<Endpoint>>& GetEndpoints() const { return endpoints_; }
  // For AllocationSpec::endpoints.
  std::vector<std::string> ListEndpointAddresses(uint32_t count) const;

  // Every answer leaves through endpoint 0, so that a round has one send for each client.
  bool HasQueuedAnswers() const {
    return endpoints_.front()->GetCounters().replies > sent_answer_count_;
  }
  void FlushAnswers();

  // For a worker that never waits. With few sockets, it then reads each of them in every round,
  // which costs less than epoll costs the worker and the senders.
  void PreferPolling();
  // Waits up to `timeout` for a readable socket. Returns the indexes of the readable endpoints.
  std::span<const uint32_t> WaitForEvents(Duration timeout);
  // The channels that the last wait found readable, and those with a deadline up to `now`.
  std::span<Channel* const> CollectDueChannels(TimePoint now);
  // TimePoint::max() when no capsule is pending.
  TimePoint GetNextDeadline() const;

  ChannelCounters SumCounters() const;

 private:
  struct Client {
    std::unique_ptr<Channel> channel;
    // In active_clients_, because it may have pending capsules.
    bool is_active = false;
    bool is_readable = false;
  };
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
  absl::Status WatchDescriptor(int descriptor, uint32_t index);
  void Activate(Client& client);
  void MarkReadable(Client& client);

  // Closed when every socket counts as readable.
  FileDescriptor epoll_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<PhaseSockets> phases_;
  std::vector<Lane> lanes_;
  uint32_t max_batch_ = 1;
  uint64_t sent_answer_count_ = 0;
  std::vector<Client*> active_clients_;
  std::vector<epoll_event> events_;
  std::vector<uint32_t> readable_endpoints_;
  std::vector<Channel*> due_channels_;
};

}  // namespace capsule::loadgen
