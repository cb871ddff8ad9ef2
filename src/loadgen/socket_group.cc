#include "loadgen/socket_group.h"

#include <poll.h>

#include <map>
#include <numeric>
#include <tuple>

#include "base/status.h"

namespace capsule::loadgen {
namespace {

// Enough for a rack that stops answering for a whole timeout.
constexpr uint32_t kMaxPendingPerChannel = 1 << 20;
constexpr size_t kMaxPolledSocketCount = 4;

}  // namespace

absl::StatusOr<std::unique_ptr<SocketGroup>> SocketGroup::Open(const Workload& workload,
                                                               const SocketGroupOptions& options) {
  auto group = std::make_unique<SocketGroup>();
  group->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (!group->epoll_.is_open()) return MakeErrnoError("cannot create an epoll instance");
  for (uint32_t index = 0; index < workload.generator.endpoint_socket_count; ++index) {
    CAPSULE_ASSIGN_OR_RETURN(auto endpoint, Endpoint::Open({options.local_ip, 0}));
    CAPSULE_RETURN_IF_ERROR(group->WatchDescriptor(endpoint->GetFileDescriptor(), index));
    group->endpoints_.push_back(std::move(endpoint));
  }
  CAPSULE_RETURN_IF_ERROR(group->OpenClients(workload, options));
  group->events_.resize(group->endpoints_.size() + group->clients_.size());
  group->lanes_.resize(options.lane_count);
  group->SelectPhase(0);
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
      const ChannelOptions channel_options = {
          .max_batch = traffic.max_batch,
          .max_fill_delay = std::chrono::microseconds(std::lround(traffic.max_fill_us)),
          .timeout = std::chrono::milliseconds(workload.generator.timeout_ms),
          .max_pending = kMaxPendingPerChannel,
          .local_address = {options.local_ip, 0}};
      CAPSULE_ASSIGN_OR_RETURN(auto channel, Channel::Open(channel_options));
      CAPSULE_RETURN_IF_ERROR(
          WatchDescriptor(channel->GetFileDescriptor(), endpoints_.size() + clients_.size()));
      clients_.push_back(std::make_unique<Client>(Client{std::move(channel)}));
    }
  }
  return absl::OkStatus();
}

absl::Status SocketGroup::WatchDescriptor(int descriptor, uint32_t index) {
  epoll_event event = {.events = EPOLLIN, .data = {.u32 = index}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot add a socket to an epoll instance");
}

void SocketGroup::SelectPhase(size_t phase_index) {
  const auto [clients, max_batch] = phases_[phase_index];
  max_batch_ = max_batch;
  for (uint32_t index = 0; index < lanes_.size(); ++index) {
    const IndexRange share = GetShare(index, lanes_.size(), clients.end - clients.begin);
    const uint32_t begin = clients.begin + share.begin;
    lanes_[index] = {{begin, clients.begin + share.end}, begin, 0};
  }
}

void SocketGroup::Activate(Client& client) {
  client.is_active = true;
  active_clients_.push_back(&client);
}

void SocketGroup::MarkReadable(Client& client) {
  client.is_readable = true;
  if (!client.is_active) Activate(client);
}

std::vector<std::string> SocketGroup::ListEndpointAddresses(uint32_t count) const {
  std::vector<std::string> addresses(count);
  for (uint32_t index = 0; index < count; ++index) {
    addresses[index] = endpoints_[index % endpoints_.size()]->GetAddress().ToString();
  }
  return addresses;
}

void SocketGroup::FlushAnswers() {
  if (!HasQueuedAnswers()) return;
  sent_answer_count_ = endpoints_.front()->GetCounters().replies;
  endpoints_.front()->Flush();
  // The answers are almost always for this worker's own clients.
  if (clients_.size() == 1) MarkReadable(*clients_.front());
}

void SocketGroup::PreferPolling() {
  if (endpoints_.size() + clients_.size() > kMaxPolledSocketCount) return;
  epoll_ = FileDescriptor();
  readable_endpoints_.resize(endpoints_.size());
  std::iota(readable_endpoints_.begin(), readable_endpoints_.end(), 0);
}

std::span<const uint32_t> SocketGroup::WaitForEvents(Duration timeout) {
  if (!epoll_.is_open()) {
    for (const auto& client : clients_) MarkReadable(*client);
    return readable_endpoints_;
  }
  if (timeout > Duration::zero()) {
    // epoll_wait has only millisecond resolution, and epoll_pwait2 needs Linux 5.11.
    pollfd descriptor = {epoll_.get(), POLLIN, 0};
    const timespec interval = {timeout.count() / 1'000'000'000, timeout.count() % 1'000'000'000};
    ppoll(&descriptor, 1, &interval, nullptr);
  }
  readable_endpoints_.clear();
  const int event_count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
  for (const epoll_event& event : std::span(events_).first(std::max(event_count, 0))) {
    const uint32_t index = event.data.u32;
    if (index < endpoints_.size()) {
      readable_endpoints_.push_back(index);
      continue;
    }
    MarkReadable(*clients_[index - endpoints_.size()]);
  }
  return readable_endpoints_;
}

std::span<Channel* const> SocketGroup::CollectDueChannels(TimePoint now) {
  due_channels_.clear();
  std::erase_if(active_clients_, [&](Client* client) {
    const std::optional<TimePoint> deadline = client->channel->GetNextDeadline();
    if (std::exchange(client->is_readable, false) || (deadline && *deadline <= now)) {
      due_channels_.push_back(client->channel.get());
    } else if (!deadline) {
      client->is_active = false;
    }
    return !client->is_active;
  });
  return due_channels_;
}

TimePoint SocketGroup::GetNextDeadline() const {
  TimePoint deadline = TimePoint::max();
  for (const Client* client : active_clients_) {
    deadline = std::min(deadline, client->channel->GetNextDeadline().value_or(deadline));
  }
  return deadline;
}

ChannelCounters SocketGroup::SumCounters() const {
  ChannelCounters sum;
  for (const auto& client : clients_) {
    sum.sent += client->channel->GetCounters().sent;
    sum.batches += client->channel->GetCounters().batches;
  }
  return sum;
}

}  // namespace capsule::loadgen
