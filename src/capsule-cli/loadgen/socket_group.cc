#include "loadgen/socket_group.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <map>
#include <numeric>
#include <tuple>

#include "base/status.h"

namespace capsule::loadgen {
namespace {

// Enough for a rack that stops answering for a whole timeout.
constexpr uint32_t kMaxPendingPerChannel = 1 << 20;
// Reading this many shared sockets in every round costs less than epoll.
constexpr size_t kMaxPolledSocketCount = 4;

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
  group->wake_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
  if (!group->wake_event_.is_open()) return MakeErrnoError("cannot create an eventfd");
  if (workload.sockets.AreShared() || options.client_socket_count > 0) {
    group->endpoints_.resize(workload.sockets.endpoint_count);
    CAPSULE_RETURN_IF_ERROR(group->OpenClients(workload, options));
    group->lanes_.resize(options.lane_count);
  }
  if (!options.is_polling ||
      (workload.generator.wait == WaitMode::kAuto &&
       group->endpoints_.size() + group->clients_.size() > kMaxPolledSocketCount)) {
    group->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    if (!group->epoll_.is_open()) return MakeErrnoError("cannot create an epoll instance");
  }
  for (uint32_t index = 0; EndpointSocket & socket : group->endpoints_) {
    socket.index = index++;
    CAPSULE_ASSIGN_OR_RETURN(socket.endpoint, Endpoint::Open({options.local_ip, 0}));
    CAPSULE_RETURN_IF_ERROR(group->AddEndpoint(socket));
  }
  for (const auto& client : group->clients_) {
    group->channels_.push_back(client->channel.get());
    CAPSULE_RETURN_IF_ERROR(group->ControlEpoll(EPOLL_CTL_ADD, *client));
  }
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
      clients_.push_back(std::make_unique<ChannelSocket>());
      CAPSULE_ASSIGN_OR_RETURN(clients_.back()->channel, Channel::Open(channel_options));
    }
  }
  return absl::OkStatus();
}

absl::Status SocketGroup::ControlEpoll(int operation, ChannelSocket& socket) {
  if (!epoll_.is_open()) return absl::OkStatus();
  return ControlEpoll(operation, socket.channel->GetFileDescriptor(), socket);
}

absl::Status SocketGroup::ControlEpoll(int operation, EndpointSocket& socket) {
  if (!epoll_.is_open()) return absl::OkStatus();
  return ControlEpoll(operation, socket.endpoint->GetFileDescriptor(), socket);
}

absl::Status SocketGroup::ControlEpoll(int operation, int descriptor, Socket& socket) {
  epoll_event event = {.events = EPOLLIN, .data = {.ptr = &socket}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot change the sockets of an epoll instance");
}

absl::Status SocketGroup::AddEndpoint(EndpointSocket& socket) {
  attached_endpoints_.push_back(&socket);
  return ControlEpoll(EPOLL_CTL_ADD, socket);
}

absl::Status SocketGroup::AttachPeer(Peer& peer) {
  if (peer.own_endpoint.endpoint) CAPSULE_RETURN_IF_ERROR(AddEndpoint(peer.own_endpoint));
  if (!peer.own_channel.channel) return absl::OkStatus();
  channels_.push_back(peer.own_channel.channel.get());
  // Another worker may have counted what the channel has sent so far.
  detached_counters_.sent -= channels_.back()->GetCounters().sent;
  detached_counters_.batches -= channels_.back()->GetCounters().batches;
  Activate(peer.own_channel);
  return ControlEpoll(EPOLL_CTL_ADD, peer.own_channel);
}

void SocketGroup::DetachPeer(Peer& peer) {
  if (peer.own_endpoint.endpoint) {
    ControlEpoll(EPOLL_CTL_DEL, peer.own_endpoint).IgnoreError();
    std::erase(attached_endpoints_, &peer.own_endpoint);
    FlushAnswers();
  }
  if (!peer.own_channel.channel) return;
  ControlEpoll(EPOLL_CTL_DEL, peer.own_channel).IgnoreError();
  AddCounters(*peer.own_channel.channel, detached_counters_);
  std::erase(channels_, peer.own_channel.channel.get());
  std::erase(active_channels_, &peer.own_channel);
  peer.own_channel.is_active = false;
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

void SocketGroup::MarkReadable(ChannelSocket& socket) {
  socket.is_readable = true;
  Activate(socket);
}

void SocketGroup::FlushAnswers() {
  if (!HasQueuedAnswers()) return;
  for (EndpointSocket* socket : answering_endpoints_) {
    socket->has_answers = false;
    socket->endpoint->Flush();
  }
  answering_endpoints_.clear();
  // With shared sockets, the answers are almost always for this worker's own clients.
  if (clients_.size() == 1) MarkReadable(*clients_.front());
}

std::span<EndpointSocket* const> SocketGroup::CollectReadableEndpoints() {
  const TimePoint now = Clock::now();
  for (const EndpointSocket* socket : attached_endpoints_) socket->endpoint->PrefetchPoll();
  readable_endpoints_.clear();
  for (EndpointSocket* socket : attached_endpoints_) {
    if (socket->endpoint->NeedsPoll(now)) readable_endpoints_.push_back(socket);
  }
  return readable_endpoints_;
}

std::span<EndpointSocket* const> SocketGroup::WaitForEvents(Duration timeout) {
  if (!epoll_.is_open()) return CollectReadableEndpoints();
  if (timeout > Duration::zero()) {
    // epoll_wait has only millisecond resolution, and epoll_pwait2 needs Linux 5.11.
    std::array<pollfd, 2> descriptors = {
        {{epoll_.get(), POLLIN, 0}, {wake_event_.get(), POLLIN, 0}}};
    const timespec interval = {timeout.count() / 1'000'000'000, timeout.count() % 1'000'000'000};
    ppoll(descriptors.data(), descriptors.size(), &interval, nullptr);
    if (eventfd_t count = 0; descriptors[1].revents != 0) eventfd_read(wake_event_.get(), &count);
  }
  readable_endpoints_.clear();
  const int event_count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
  for (const epoll_event& event : std::span(events_).first(std::max(event_count, 0))) {
    auto* socket = static_cast<Socket*>(event.data.ptr);
    if (socket->is_endpoint) {
      readable_endpoints_.push_back(static_cast<EndpointSocket*>(socket));
    } else {
      MarkReadable(*static_cast<ChannelSocket*>(socket));
    }
  }
  return readable_endpoints_;
}

void SocketGroup::Wake() const { eventfd_write(wake_event_.get(), 1); }

std::span<Channel* const> SocketGroup::CollectDueChannels(TimePoint now) {
  due_channels_.clear();
  std::erase_if(active_channels_, [&](ChannelSocket* socket) {
    Channel* channel = socket->channel.get();
    bool is_due = false;
    if (epoll_.is_open()) {
      const std::optional<TimePoint> deadline = channel->GetNextDeadline();
      is_due = std::exchange(socket->is_readable, false) || (deadline && *deadline <= now);
      socket->is_active = is_due || deadline;
    } else {
      is_due = socket->is_active = channel->GetPendingCount() > 0;
    }
    if (is_due) due_channels_.push_back(channel);
    return !socket->is_active;
  });
  for (const Channel* channel : due_channels_) channel->PrefetchPoll();
  if (!epoll_.is_open())
    std::erase_if(due_channels_, [now](Channel* channel) { return !channel->NeedsPoll(now); });
  return due_channels_;
}

TimePoint SocketGroup::GetNextDeadline() const {
  TimePoint deadline = TimePoint::max();
  for (const ChannelSocket* socket : active_channels_) {
    deadline = std::min(deadline, socket->channel->GetNextDeadline().value_or(deadline));
  }
  return deadline;
}

ChannelCounters SocketGroup::SumCounters() const {
  ChannelCounters sum = detached_counters_;
  for (const Channel* channel : channels_) AddCounters(*channel, sum);
  return sum;
}

}  // namespace capsule::loadgen
