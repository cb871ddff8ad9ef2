#include "port/socket.h"

#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "base/host_addresses.h"
#include "base/status.h"
#include "port/limits.h"

// The measurements behind the constants are in journal/shared-memory-rings.md.
namespace capsule::port {
namespace {

constexpr uint32_t kMaxSpinBackoffCount = 64;
// Enough to empty several full rings. A flooded ring then does not starve UDP.
constexpr uint32_t kMaxUdpDeferralCount = 16;

absl::StatusOr<bool> AreRingsEnabled() {
  const char* variable = std::getenv("CAPSULE_TRANSPORT");
  const std::string_view transport = variable == nullptr ? "" : variable;
  if (transport.empty() || transport == "auto" || transport == "udp") return transport != "udp";
  return MakeInvalidArgument("CAPSULE_TRANSPORT is {:?}; it must be auto or udp", transport);
}

enum EventSource : uint8_t { kUdpSource, kLocalSource, kDoorbellSource };

bool WatchDescriptor(const FileDescriptor& epoll, int descriptor, EventSource source) {
  epoll_event event{source == kDoorbellSource ? EPOLLOUT | EPOLLET : EPOLLIN, {.u32 = source}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Socket>> Socket::Open(Address address, Role role) {
  CAPSULE_ASSIGN_OR_RETURN(const bool uses_rings, AreRingsEnabled());
  CAPSULE_ASSIGN_OR_RETURN(auto udp_socket, wire::UdpSocket::Bind(address));
  FileDescriptor epoll(uses_rings ? epoll_create1(EPOLL_CLOEXEC) : -1);
  if (uses_rings &&
      (!epoll.is_open() || !WatchDescriptor(epoll, udp_socket->descriptor(), kUdpSource))) {
    return MakeErrnoError("cannot create an epoll instance for {}", address.ToString());
  }
  return std::unique_ptr<Socket>(
      new Socket(std::move(udp_socket), uses_rings ? role : Role::kClient, std::move(epoll)));
}

Socket::Socket(std::unique_ptr<wire::UdpSocket> udp_socket, Role role, FileDescriptor epoll)
    : udp_socket_(std::move(udp_socket)),
      links_(*udp_socket_, role, epoll.is_open() ? &agent_link_ : nullptr),
      agent_link_(*udp_socket_, links_, role),
      epoll_(std::move(epoll)),
      is_client_(role == Role::kClient) {}

inline void Socket::ReceiveFrames(wire::ReceiveBuffer& buffer) {
  const std::span<Link* const> links = links_.polled_links();
  size_t index = first_link_index_;
  for (size_t count = 0; count < links.size(); ++count, ++index) {
    if (index >= links.size()) index = 0;
    Link& link = *links[index];
    while (link.reader.HasFrame() || (event_loop_.NeedsDoorbells() &&
                                      !link.reader.RequestDoorbell() && link.reader.HasFrame())) {
      if (!buffer.CanAddCopy()) {
        first_link_index_ = index + 1;
        if (event_loop_.is_enabled()) local_socket_.SendDoorbell(local_socket_.address());
        return;
      }
      link.reader.PrefetchFrame();
      if (link.peer.port == kAgentPort && agent_link_.IsAgent(link.peer)) {
        has_remote_peer_ = true;
        agent_link_.ReceiveMessage(link, buffer);
      } else {
        ReceiveFrame(link, link.reader.GetFrame(), buffer);
      }
    }
  }
}

std::span<const wire::Datagram> Socket::Receive(wire::ReceiveBuffer& buffer, TimePoint now) {
  buffer.Clear();
  if (!local_socket_.is_open()) {
    is_udp_readable_ = true;
  } else if (!is_udp_readable_ && !is_local_readable_ &&
             (event_loop_.NeedsEventRead() || !kernel_watch_.IsQuiet(now))) {
    CheckKernel(now);
  }
  const bool defers_udp = is_udp_readable_ && ShouldDeferUdp();
  if (is_udp_readable_ && !defers_udp) ReceiveUdp(buffer, now);
  const size_t udp_count = buffer.datagrams().size();
  if (is_local_readable_) ReceiveLocal(now);
  links_.CheckLinks(now);
  ReceiveFrames(buffer);
  if (udp_count > 0) buffer.RotateDatagrams(udp_count);
  if (defers_udp) buffer.MarkFull();
  return buffer.datagrams();
}

bool Socket::ShouldDeferUdp() {
  constexpr size_t kLimit = wire::ReceiveBuffer::kCopyBytes - kMaxDatagramBytes;
  size_t byte_count = 0;
  for (const Link* link : links_.polled_links()) {
    if (byte_count < kLimit) byte_count += link->reader.CountUnreadBytes(kLimit - byte_count);
  }
  const bool defers = byte_count >= kLimit && udp_deferral_count_ < kMaxUdpDeferralCount;
  udp_deferral_count_ = defers ? udp_deferral_count_ + 1 : 0;
  return defers;
}

bool Socket::ReadEvents() {
  std::array<epoll_event, 64> events;
  bool has_event = false;
  for (int count = events.size(); count == std::ssize(events); has_event |= count > 0) {
    count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
    for (int index = 0; index < count; ++index) {
      is_udp_readable_ |= events[index].data.u32 == kUdpSource;
      is_local_readable_ |= events[index].data.u32 == kLocalSource;
    }
  }
  return has_event;
}

void Socket::CheckKernel(TimePoint now) {
  if (!ReadEvents() && !event_loop_.NeedsEventRead() &&
      now - std::max(kernel_activity_time_, links_.udp_send_time()) >= kSilenceBeforeWatch) {
    kernel_watch_.Start({{udp_socket_->descriptor(), local_socket_.descriptor()}});
  }
}

void Socket::ReceiveUdp(wire::ReceiveBuffer& buffer, TimePoint now) {
  if (!udp_socket_->Receive(buffer).empty()) kernel_activity_time_ = now;
  is_udp_readable_ = false;
  buffer.RemoveDatagrams([&](const wire::Datagram& datagram) {
    const std::optional<LinkMessage> message = ParseLinkMessage(datagram.bytes);
    if (message && epoll_.is_open()) HandleLinkMessage(datagram.peer, *message, now);
    RecordPeerIp(datagram.peer.ip);
    return message.has_value();
  });
}

void Socket::RecordPeerIp(uint32_t ip) {
  if (has_remote_peer_ || ip == local_peer_ip_ || ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) return;
  has_remote_peer_ = !IsLocalIp(ip);
  if (!has_remote_peer_) local_peer_ip_ = ip;
}

void Socket::HandleLinkMessage(Address source, const LinkMessage& message, TimePoint now) {
  if (message.type == LinkMessage::Type::kOffer) {
    if (!AcceptsLinkFrom(source)) return;
    offers_[offer_count_++ % offers_.size()] = {source, message.cookie, now + kOfferLifetime};
    has_pending_offer_ = true;
    if (agent_link_.IsAgent(source)) AcceptOffers(source);
  } else if (message.type == LinkMessage::Type::kSwitchRouteOffer ||
             message.type == LinkMessage::Type::kEndpointRouteOffer) {
    agent_link_.AcceptRoute(source, message, now);
  } else {
    links_.HandleMessage(source, message, now);
  }
}

void Socket::ReceiveLocal(TimePoint now) {
  is_local_readable_ = false;
  local_socket_.Receive([&](const ReceivedLink& link) { AttachLink(link, now); });
}

void Socket::AddTenant(uint32_t tenant_id) {
  has_several_tenants_ = std::exchange(tenant_id_, tenant_id) != 0;
  // These are all the accepted links.
  for (Link* link : links_.polled_links()) {
    if (!AcceptsLinkFrom(link->peer)) links_.CloseLink(*link);
  }
}

void Socket::AcceptOffers(Address peer) {
  has_pending_offer_ = false;
  const TimePoint now = ReadPollingClock();
  for (ReceivedOffer& offer : offers_) {
    if (!offer.is_accepted && now >= offer.expiry_time) offer = {};
    if (offer.cookie == 0 || offer.is_accepted) continue;
    offer.is_accepted = offer.peer == peer;
    has_pending_offer_ |= !offer.is_accepted;
    if (!offer.is_accepted) continue;
    if (!local_socket_.is_open()) {
      LocalSocket socket = LocalSocket::OpenReceiver();
      if (!WatchDescriptor(epoll_, socket.descriptor(), kLocalSource)) return;
      local_socket_ = std::move(socket);
    }
    SendLinkMessage(*udp_socket_, peer,
                    {.type = LinkMessage::Type::kAccept,
                     .cookie = offer.cookie,
                     .local_address = local_socket_.address()});
  }
}

void Socket::AttachLink(const ReceivedLink& link, TimePoint now) {
  const LinkDescription& description = link.description;
  auto* offer = std::ranges::find_if(offers_, [&](const ReceivedOffer& candidate) {
    return candidate.is_accepted && GetOfferId(candidate.cookie) == description.offer_id;
  });
  if (offer == offers_.end() || !AcceptsLinkFrom(offer->peer) ||
      !links_.HasRoom(description.tenant_id)) {
    return;
  }
  LinkMapping mapping = MapLinkMemory(link.memory);
  if (mapping == nullptr ||
      (link.doorbell.is_open() && !WatchDescriptor(epoll_, link.doorbell.get(), kDoorbellSource))) {
    return;
  }
  mapping->cookie = offer->cookie;
  links_.AddLink(std::make_unique<Link>(Link::Side::kAcceptor, offer->peer, description,
                                        std::move(mapping), now));
  *offer = {};
}

bool Socket::SpinUntilReadable(TimePoint start, TimePoint deadline) {
  if (!is_client_ || start - links_.ring_send_time() >= kMaxSpinDuration) return false;
  if (skipped_spin_count_++ < spin_backoff_count_) return false;
  bool has_frame = false;
  TimePoint now = start;
  for (; !has_frame && now < std::min(deadline, start + kMaxSpinDuration); now = Clock::now()) {
    if (now >= start + kSpinDurationBeforeYield) std::this_thread::yield();
    has_frame = links_.HasFrame();
  }
  const bool was_slow = now >= start + kMaxSpinDuration;
  spin_backoff_count_ = was_slow ? std::min(2 * spin_backoff_count_ + 1, kMaxSpinBackoffCount) : 0;
  skipped_spin_count_ = 0;
  return has_frame;
}

bool Socket::WaitUntilReadable(Duration timeout) {
  if (!local_socket_.is_open()) return udp_socket_->WaitUntilReadable(timeout);
  const TimePoint start = Clock::now();
  const TimePoint deadline = start + std::min(timeout, TimePoint::max() - start);
  if (SpinUntilReadable(start, deadline) || !links_.RequestDoorbells()) return true;
  pollfd request{epoll_.get(), POLLIN, 0};
  const bool is_readable = wire::WaitForEvents({&request, 1}, deadline - Clock::now());
  if (is_readable) ReadEvents();
  kernel_activity_time_ = Clock::now();
  return is_readable;
}

int Socket::GetDescriptor() {
  if (!epoll_.is_open()) return udp_socket_->descriptor();
  if (!event_loop_.is_enabled() && !links_.RequestDoorbells()) {
    local_socket_.SendDoorbell(local_socket_.address());
  }
  event_loop_.Enable();
  return epoll_.get();
}

}  // namespace capsule::port
