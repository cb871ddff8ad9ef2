#include "dataplane/lane_server.h"

#include <pthread.h>
#include <sodium/randombytes.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/descriptor_limit.h"
#include "lane/doorbell.h"
#include "lane/socket_directory.h"
#include "lane/unix_socket.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

constexpr size_t kOfferQueueSize = 256;
constexpr size_t kMaxIssuedOfferCount = 65536;
// These bound the descriptors of peers without a lane.
constexpr size_t kMaxPendingConnectionCount = 32;
constexpr size_t kMaxGarbageConnectionCount = 64;
// The switch is charged for the pages that it has touched first, as long as anyone maps them.
constexpr size_t kMaxAbandonedBytes = 128 << 10;

template <typename Value>
Value GenerateRandomValue() {
  Value value;
  randombytes_buf(&value, sizeof(value));
  return value;
}

bool IsDisconnected(const Lane& lane) {
  pollfd request{lane.resources.connection.get(), 0, 0};
  return poll(&request, 1, /*timeout=*/0) > 0;
}

bool IsOwnProcess(const FileDescriptor& connection) {
  ucred peer = {};
  socklen_t size = sizeof(peer);
  return getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.pid == getpid();
}

}  // namespace

LaneServer::LaneServer(wire::UdpSocket& socket, Address public_address, Notifier& packet_thread)
    : socket_(socket),
      public_address_(public_address),
      packet_thread_(packet_thread),
      max_lane_count_(
          std::min<uint64_t>(GetDescriptorLimit() / 4, pipeline::LaneTable::kMaxLaneCount)),
      socket_name_(GenerateRandomValue<uint64_t>()),
      ticket_key_(GenerateRandomValue<lane::Key>()),
      listener_(lane::Listen(socket_name_)),
      mountable_listener_(lane::GetSwitchSocketPath(socket.local_address()),
                          /*creates_directory=*/false),
      offers_(kOfferQueueSize),
      challenges_(max_lane_count_),
      new_lanes_(max_lane_count_),
      closed_lanes_(max_lane_count_),
      setup_thread_([this] { RunSetup(); }) {}

LaneServer::~LaneServer() {
  is_stopping_ = true;
  wakeup_.Notify();
  setup_thread_.join();
}

void LaneServer::SendOffer(lane::OfferRequest request) {
  if (offers_.TryPush(request)) wakeup_.Notify();
}

void LaneServer::SendChallenge(Address peer, const lane::AddressChallenge& challenge) {
  std::pair element(peer, challenge);
  if (challenges_.TryPush(element)) wakeup_.Notify();
}

void LaneServer::ReleaseLane(std::unique_ptr<Lane> lane) {
  CAPSULE_CHECK(closed_lanes_.TryPush(lane), "more than {} lanes are closed", max_lane_count_);
  wakeup_.Notify();
}

uint64_t LaneServer::SignTicket(const lane::Ticket& ticket) const {
  const uint64_t id_hash = SignStatement(ticket_key_, lane::Statement::kTicket, ticket.GetLaneId());
  return SignStatement(ticket_key_, lane::Statement::kTicket, id_hash + ticket.tenant_id);
}

void LaneServer::RunSetup() {
  pthread_setname_np(pthread_self(), "lane-setup");
  std::vector<pollfd> requests;
  if (!mountable_listener_.status().ok()) LogMountableListener();
  while (!is_stopping_) {
    if (mountable_listener_.CheckPath(Clock::now())) LogMountableListener();
    requests = {{}, {listener_.get(), POLLIN, 0}, {mountable_listener_.socket().get(), POLLIN, 0}};
    for (const FileDescriptor& connection : pending_connections_) {
      requests.push_back({connection.get(), POLLIN, 0});
    }
    for (const auto& lane : lingering_lanes_) {
      requests.push_back({lane->resources.connection.get(), 0, 0});
    }
    wakeup_.Wait(requests, lane::PathListener::kCheckInterval);

    const pollfd* request = requests.data() + 3;
    std::erase_if(pending_connections_, [&](FileDescriptor& connection) {
      if (request++->revents == 0) return false;
      HandleClaim(std::move(connection));
      return true;
    });
    std::erase_if(lingering_lanes_, [&](std::unique_ptr<Lane>& lane) {
      if (request++->revents == 0) return false;
      Discard({std::move(lane)});
      return true;
    });
    while (const auto challenge = challenges_.TryPop())
      socket_.SendDatagram({challenge->first, std::as_bytes(std::span(&challenge->second, 1))});
    while (const std::optional<lane::OfferRequest> offer = offers_.TryPop()) IssueOffer(*offer);
    if (requests[1].revents != 0) AcceptConnections(listener_);
    if (requests[2].revents != 0) AcceptConnections(mountable_listener_.socket());
    while (std::unique_ptr<Lane> lane = closed_lanes_.TryPop().value_or(nullptr)) {
      // The tenant of a held lane got no close frame, and learns of the end by the connection.
      if (!lane->is_held && lane->resources.mapping.CountResidentBytes() > kMaxAbandonedBytes) {
        lingering_lanes_.push_back(std::move(lane));
      } else {
        Discard({std::move(lane)});
      }
    }
  }
}

void LaneServer::LogMountableListener() const {
  if (const absl::Status& status = mountable_listener_.status(); status.ok()) {
    spdlog::info("listening for the lanes of containers at {}",
                 lane::GetSwitchSocketPath(socket_.local_address()).string());
  } else {
    spdlog::info("{}; containers get no direct lanes meanwhile", GetMessage(status));
  }
}

void LaneServer::IssueOffer(lane::OfferRequest request) {
  const Address peer = wire::UnpackAddress(request.ticket.peer);
  if (!listener_.is_open() || !HasRoom(request.ticket.tenant_id)) return;
  const TimePoint now = Clock::now();
  while (!offer_expiries_.empty() &&
         (now >= offer_expiries_.front().first || offer_expiries_.size() >= kMaxIssuedOfferCount)) {
    issued_offers_.erase(offer_expiries_.front().second);
    offer_expiries_.pop_front();
  }
  request.ticket.secret[0] = GenerateRandomValue<uint64_t>();
  request.ticket.secret[1] = SignTicket(request.ticket);
  lane::Offer offer{.bound_address = wire::PackAddress(socket_.local_address()),
                    .public_address = wire::PackAddress(public_address_),
                    .socket_name = socket_name_,
                    .ticket = request.ticket};
  issued_offers_[offer.ticket.secret] = {request, SignOffer(offer, request.shared_key)};
  offer_expiries_.emplace_back(now + kLaneOfferLifetime, offer.ticket.secret);
  socket_.SendDatagram({peer, std::as_bytes(std::span(&offer, 1))});
}

void LaneServer::AcceptConnections(const FileDescriptor& listener) {
  // Few enough that the next poll sees the claim of each before a later one displaces it.
  for (size_t count = 0; count < kMaxPendingConnectionCount / 4; ++count) {
    std::unique_lock lock(mutex_);
    const bool has_room = garbage_count_ < lane_count_ + kMaxGarbageConnectionCount;
    lock.unlock();
    FileDescriptor connection(
        has_room ? accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC) : -1);
    if (!connection.is_open()) {
      if (!has_room || errno != EAGAIN) std::this_thread::sleep_for(kAcceptRetryInterval);
      return;
    }
    if (pending_connections_.size() == kMaxPendingConnectionCount) {
      Discard({.connection = std::move(pending_connections_.front())});
      pending_connections_.erase(pending_connections_.begin());
    }
    pending_connections_.push_back(std::move(connection));
  }
}

std::optional<LaneServer::IssuedOffer> LaneServer::RedeemClaim(const FileDescriptor& connection) {
  const std::optional<lane::Claim> claim = lane::PeekClaim(connection);
  const auto entry = claim ? issued_offers_.find(claim->ticket.secret) : issued_offers_.end();
  if (!claim || entry == issued_offers_.end()) return std::nullopt;
  IssuedOffer offer = entry->second;
  const uint8_t generation = offer.request.ticket.is_relayed =
      IsOwnProcess(connection) ? claim->ticket.is_relayed : 0;
  // The gateway relies on the other fields of a ticket that brings a grant.
  if (claim->ticket != offer.request.ticket ||
      claim->signature != SignStatement(offer.key, lane::Statement::kClaim, generation)) {
    return std::nullopt;
  }
  issued_offers_.erase(entry);
  return offer;
}

void LaneServer::HandleClaim(FileDescriptor connection) {
  const std::optional<IssuedOffer> offer = RedeemClaim(connection);
  std::unique_ptr<Lane> lane = offer ? GrantLane(*offer, connection) : nullptr;
  if (lane == nullptr) return Discard({.connection = std::move(connection)});
  {
    const std::scoped_lock lock(mutex_);
    ++lane_counts_[lane->tenant_id];
    ++lane_count_;
  }
  CAPSULE_CHECK(new_lanes_.TryPush(lane), "more than {} lanes are new", max_lane_count_);
  packet_thread_.Notify();
}

std::unique_ptr<Lane> LaneServer::GrantLane(const IssuedOffer& offer, FileDescriptor& connection) {
  const lane::Ticket& ticket = offer.request.ticket;
  if (!HasRoom(ticket.tenant_id) || IsDescriptorScarce(connection.get())) return nullptr;
  const lane::Grant grant{SignStatement(offer.key, lane::Statement::kGrant),
                          grant_count_++ % lane::Mapping::kOffsetCount,
                          ticket.is_relayed != 0 ? offer.key : lane::Key()};
  const FileDescriptor file = lane::CreateLaneFile();
  FileDescriptor doorbell = lane::CreateDoorbell();
  lane::Mapping mapping(file, grant.offset_index);
  if (!mapping.is_mapped()) return nullptr;
  mapping.Prefault();
  if (!lane::SendGrant(connection, grant, file, doorbell)) return nullptr;
  return std::make_unique<Lane>(
      ticket, pipeline::AddressLease(offer.request, GenerateRandomValue<lane::Key>()),
      LaneResources{std::move(connection), std::move(doorbell), std::move(mapping)});
}

bool LaneServer::HasRoom(uint32_t tenant_id) {
  const std::scoped_lock lock(mutex_);
  const auto count = lane_counts_.find(tenant_id);
  return lane_count_ < max_lane_count_ &&
         (count == lane_counts_.end() || count->second < kMaxLanesPerTenant);
}

void LaneServer::Discard(Garbage garbage) {
  ++garbage_count_;
  const FileDescriptor* connection =
      garbage.lane == nullptr ? nullptr : &garbage.lane->resources.connection;
  const auto release = [this](Garbage* owned) {
    Release(std::move(*std::unique_ptr<Garbage>(owned)));
    --garbage_count_;
  };
  release_queue_.Add(std::shared_ptr<Garbage>(new Garbage(std::move(garbage)), release),
                     connection);
}

void LaneServer::Release(Garbage garbage) {
  if (garbage.lane == nullptr) return;
  const uint32_t tenant_id = garbage.lane->tenant_id;
  if (IsDisconnected(*garbage.lane)) garbage.lane->resources.mapping.DiscardPages();
  garbage = {};
  const std::scoped_lock lock(mutex_);
  --lane_count_;
  if (--lane_counts_[tenant_id] == 0) lane_counts_.erase(tenant_id);
}

}  // namespace capsule::dataplane
