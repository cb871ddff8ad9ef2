#include "loadgen/socket_group.h"

#include <map>
#include <numeric>
#include <tuple>

#include "base/status.h"

namespace capsule::loadgen {
namespace {

// Enough for a rack that stops answering for a whole timeout.
constexpr uint32_t kMaxPendingPerChannel = 1 << 20;
// A poller's tag is the address of the Channel or the EndpointSocket, plus its class. The sockets
// of a class run the same code. That of a client is kFirstClientClass plus its ServiceKind.
constexpr uint64_t kOriginEndpointClass = 0;
constexpr uint64_t kOtherEndpointClass = 1;
constexpr uint64_t kOriginChannelClass = 2;
constexpr uint64_t kFirstClientClass = 3;
constexpr uint64_t kClassCount = 8;
static_assert(kFirstClientClass + kServiceNames.size() <= kClassCount &&
              kClassCount <= std::min(alignof(Channel), alignof(EndpointSocket)));

void AddCounters(const Channel& channel, ChannelCounters& sum) {
  sum.sent += channel.GetCounters().sent;
  sum.batches += channel.GetCounters().batches;
}

}  // namespace

ChannelOptions MakeChannelOptions(const Workload& workload, const TrafficConfig& traffic) {
  return {.max_batch = traffic.max_batch,
          .max_fill_delay = std::chrono::microseconds(std::lround(traffic.max_fill_us)),
          .timeout = std::chrono::milliseconds(workload.generator.timeout_ms)};
}

absl::StatusOr<std::unique_ptr<SocketGroup>> SocketGroup::Open(const Workload& workload,
                                                               const SocketGroupOptions& options) {
  auto group = std::make_unique<SocketGroup>();
  group->is_polling_ = options.is_polling;
  CAPSULE_ASSIGN_OR_RETURN(group->poller_, Poller::Open());
  if (workload.sockets.AreShared() || options.client_socket_count > 0) {
    group->endpoints_.resize(workload.sockets.endpoint_count);
    CAPSULE_RETURN_IF_ERROR(group->OpenClients(workload, options));
    group->lanes_.resize(options.lane_count);
  }
  for (uint32_t index = 0; EndpointSocket & socket : group->endpoints_) {
    socket.index = index++;
    CAPSULE_ASSIGN_OR_RETURN(socket.endpoint, Endpoint::Open({options.local_ip, 0}));
    CAPSULE_RETURN_IF_ERROR(group->AddEndpoint(socket, kOtherEndpointClass));
  }
  for (const auto& client : group->clients_)
    CAPSULE_RETURN_IF_ERROR(group->AddChannel(*client, kFirstClientClass));
  return group;
}

absl::Status SocketGroup::OpenClients(const Workload& workload, const SocketGroupOptions& options) {
  // Phases with the same settings share their sockets.
  std::map<std::tuple<uint32_t, uint32_t, double>, IndexRange> ranges;
  for (const Phase& phase : workload.phases) {
    TrafficConfig traffic = phase.traffic;
    if (options.max_batch > 0) traffic.max_batch = options.max_batch;
    const IndexRange share =
        GetShare(options.worker_index, options.worker_count, traffic.client_socket_count);
    const uint32_t count =
        options.client_socket_count > 0 ? options.client_socket_count : share.end - share.begin;
    const uint32_t begin = clients_.size();
    const auto [entry, is_new] = ranges.insert(
        {{count, traffic.max_batch, traffic.max_fill_us}, IndexRange{begin, begin + count}});
    phases_.push_back({entry->second, traffic.max_batch});
    while (clients_.size() < entry->second.end) {
      ChannelOptions channel_options = MakeChannelOptions(workload, traffic);
      channel_options.max_pending = kMaxPendingPerChannel;
      channel_options.local_address = {options.local_ip, 0};
      CAPSULE_ASSIGN_OR_RETURN(clients_.emplace_back(), Channel::Open(channel_options));
    }
  }
  return absl::OkStatus();
}

absl::Status SocketGroup::AddChannel(Channel& channel, uint64_t socket_class) {
  channels_.push_back(&channel);
  // Another worker may have counted what the channel has sent so far.
  detached_counters_.sent -= channel.GetCounters().sent;
  detached_counters_.batches -= channel.GetCounters().batches;
  return poller_->Add(channel, reinterpret_cast<uintptr_t>(&channel) + socket_class);
}

absl::Status SocketGroup::AddEndpoint(EndpointSocket& socket, uint64_t socket_class) {
  return poller_->Add(*socket.endpoint, reinterpret_cast<uintptr_t>(&socket) + socket_class);
}

absl::Status SocketGroup::AttachPeer(Peer& peer) {
  uint64_t channel_class = kFirstClientClass + static_cast<uint64_t>(peer.service);
  if (peer.own_endpoint.endpoint) {
    CAPSULE_RETURN_IF_ERROR(
        AddEndpoint(peer.own_endpoint, peer.is_cache ? kOriginEndpointClass : kOtherEndpointClass));
    channel_class = kOriginChannelClass;
  }
  return peer.own_channel ? AddChannel(*peer.own_channel, channel_class) : absl::OkStatus();
}

void SocketGroup::DetachPeer(Peer& peer) {
  if (peer.own_endpoint.endpoint) {
    peer.own_endpoint.endpoint->Flush();
    poller_->Remove(*peer.own_endpoint.endpoint);
  }
  if (!peer.own_channel) return;
  poller_->Remove(*peer.own_channel);
  AddCounters(*peer.own_channel, detached_counters_);
  std::erase(channels_, peer.own_channel.get());
}

void SocketGroup::SelectPhase(size_t phase_index) {
  if (lanes_.empty()) return;
  const auto [clients, max_batch] = phases_[phase_index];
  max_batch_ = max_batch;
  for (uint32_t index = 0; index < lanes_.size(); ++index) {
    const IndexRange share = GetShare(index, lanes_.size(), clients.end - clients.begin);
    const uint32_t begin = clients.begin + share.begin;
    lanes_[index] = {{begin, clients.begin + share.end}, begin, 0};
  }
}

SocketGroup::ReadySockets SocketGroup::WaitForSockets(Duration timeout) {
  const std::span<const uint64_t> tags = poller_->Wait(timeout);
  if (ready_channels_.size() < tags.size()) {
    ready_channels_.resize(tags.size());
    ready_endpoints_.resize(tags.size());
  }
  // A counting sort by class, after which the branches on the service are predictable.
  std::array<uint32_t, kClassCount> positions{};
  for (const uint64_t tag : tags) ++positions[tag % kClassCount];
  std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), 0U);
  const size_t endpoint_count = positions[kOriginChannelClass];
  for (const uint64_t tag : tags) {
    const uint64_t address = tag - tag % kClassCount;
    const uint32_t position = positions[tag % kClassCount]++;
    // Both, because a branch would be unpredictable.
    // NOLINTBEGIN(performance-no-int-to-ptr)
    ready_endpoints_[position] = reinterpret_cast<EndpointSocket*>(address);
    ready_channels_[position] = reinterpret_cast<Channel*>(address);
    // NOLINTEND(performance-no-int-to-ptr)
    Prefetch(ready_channels_[position]);
  }
  return {std::span(ready_endpoints_).first(endpoint_count),
          std::span(ready_channels_).first(tags.size()).subspan(endpoint_count)};
}

ChannelCounters SocketGroup::SumCounters() const {
  ChannelCounters sum = detached_counters_;
  for (const Channel* channel : channels_) AddCounters(*channel, sum);
  return sum;
}

}  // namespace capsule::loadgen
