#include "agent/agent.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <functional>
#include <thread>

#include "base/descriptor_limit.h"
#include "lane/unix_socket.h"
#include "wire/udp_socket.h"

namespace capsule::agent {
namespace {

constexpr size_t kMaxLaneCount = 16384;
// One owner may have this fraction of the lanes.
constexpr size_t kOwnerShareDivisor = 4;
// The same for all owners with one user ID, because any user can create network namespaces.
constexpr size_t kUserShareDivisor = 2;
// Beyond this, the owner with the most loses its oldest.
constexpr size_t kMaxPendingCount = 64;
constexpr size_t kMaxRememberedSwitchCount = 65536;
constexpr std::chrono::milliseconds kAcceptRetryInterval{10};

// A lane has three descriptors.
size_t GetMaxLaneCount() { return std::min<size_t>(GetDescriptorLimit() / 4, kMaxLaneCount); }

// Returns 0 if the kernel lacks the option.
template <typename Value>
Value GetSocketOption(const FileDescriptor& socket, int name) {
  Value value{};
  socklen_t size = sizeof(value);
  getsockopt(socket.get(), SOL_SOCKET, name, &value, &size);
  return value;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Agent>> Agent::Open(const Options& options) {
  std::unique_ptr<Agent> agent(new Agent(options));
  CAPSULE_RETURN_IF_ERROR(agent->listener_.status());
  while (agent->threads_.size() < options.thread_count) {
    auto thread =
        relay::RelayThread::Start(relay::Relay::Kind::kAgent, options.busy_poll_duration,
                                  std::bind_front(&LinkLog::ReportEnd, &agent->link_log_));
    if (!thread.ok()) return thread.status();
    agent->threads_.push_back(*std::move(thread));
  }
  return agent;
}

Agent::Agent(const Options& options)
    : options_(options),
      listener_(options.socket_path, /*creates_directory=*/true),
      max_lane_count_(GetMaxLaneCount()) {}

void Agent::Run(const std::stop_token& stop_token) {
  const FileDescriptor stop_event(eventfd(0, EFD_CLOEXEC));
  const std::stop_callback callback(stop_token, [&] { eventfd_write(stop_event.get(), 1); });
  while (!stop_token.stop_requested()) {
    CheckSocketPath();
    std::vector<pollfd> requests = {{listener_.socket().get(), POLLIN, 0},
                                    {stop_event.get(), POLLIN, 0}};
    for (const PendingClient& pending : pending_clients_)
      requests.push_back({pending.client.connection.get(), POLLIN, 0});
    wire::WaitForEvents(requests, lane::PathListener::kCheckInterval);
    const pollfd* request = requests.data() + 2;
    std::erase_if(pending_clients_, [&](PendingClient& pending) {
      if (request++->revents == 0) return false;
      HandleRequest(std::move(pending));
      return true;
    });
    if (requests[0].revents != 0) AcceptClient();
  }
}

void Agent::CheckSocketPath() {
  if (!listener_.CheckPath(Clock::now())) return;
  if (listener_.status().ok()) {
    spdlog::warn("the socket {} was removed; listening there again", options_.socket_path.string());
  } else {
    spdlog::warn("{}; this agent gets no new lanes meanwhile", GetMessage(listener_.status()));
  }
}

void Agent::AcceptClient() {
  absl::erase_if(reservations_, [](const auto& entry) { return entry.second.expired(); });
  size_t total_count = 0;
  for (const auto& [owner, reservation] : reservations_) total_count += reservation.use_count();
  FileDescriptor connection(
      total_count < max_lane_count_
          ? accept4(listener_.socket().get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)
          : -1);
  if (!connection.is_open()) return std::this_thread::sleep_for(kAcceptRetryInterval);
  // An accepted Unix socket belongs to the network namespace of its peer.
  const Owner owner(GetSocketOption<uint64_t>(connection, SO_NETNS_COOKIE),
                    GetSocketOption<ucred>(connection, SO_PEERCRED).uid);
  std::shared_ptr<void> reservation = reservations_[owner].lock();
  if (reservation == nullptr) reservations_[owner] = reservation = std::make_shared<Owner>(owner);
  pending_clients_.push_back({{std::move(connection), {}, std::move(reservation)}, owner});
  if (pending_clients_.size() <= kMaxPendingCount) return;
  const auto displaced =
      std::ranges::max_element(pending_clients_, {}, [&](const PendingClient& pending) {
        return std::ranges::count(pending_clients_, pending.owner, &PendingClient::owner);
      });
  Discard(std::move(displaced->client));
  pending_clients_.erase(displaced);
}

void Agent::HandleRequest(PendingClient pending) {
  relay::LaneClient& client = pending.client;
  const auto request = lane::PeekMessage<relay::AgentRequest>(client.connection);
  const Address address = wire::UnpackAddress(request ? request->lane.switch_address : 0);
  const auto has_address = [&](const Network& network) { return network.Contains(address.ip); };
  if (!request || std::ranges::none_of(options_.switch_networks, has_address) ||
      !IsWithinQuota(pending.owner)) {
    return Discard(std::move(client));
  }
  client.request = request->lane;
  client.request.switch_address = wire::PackAddress(address);
  const TimePoint now = Clock::now();
  const Word switch_address = client.request.switch_address;
  const bool has_secret = secret_source_.IsValid(request->secret, switch_address, now);
  if (!link_quota_.AdmitRequest(pending.owner.second, switch_address, has_secret, now))
    return Discard(std::move(client));
  if (!has_secret) client.required_secret = secret_source_.DeriveSecret(switch_address, now);
  if (thread_indexes_.size() == kMaxRememberedSwitchCount) thread_indexes_.clear();
  const auto [entry, is_new] = thread_indexes_.try_emplace(
      client.request.switch_address, thread_indexes_.size() % threads_.size());
  threads_[entry->second]->AddClient(std::move(client));
}

bool Agent::IsWithinQuota(const Owner& owner) const {
  size_t user_count = 0;
  for (const auto& [other, reservation] : reservations_)
    user_count += other.second == owner.second ? reservation.use_count() : 0;
  return user_count <= max_lane_count_ / kUserShareDivisor &&
         std::cmp_less_equal(reservations_.at(owner).use_count(),
                             max_lane_count_ / kOwnerShareDivisor);
}

void Agent::Discard(relay::LaneClient client) {
  release_queue_.Add(std::make_shared<relay::LaneClient>(std::move(client)));
}

}  // namespace capsule::agent
