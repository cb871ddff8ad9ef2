#include "port/tunnel_routes.h"

#include <netinet/in.h>

#include <algorithm>

#include "base/host_addresses.h"
#include "port/bundle_codec.h"

namespace capsule::port {
namespace {

// After this many queries or offers without an answer, the destination must accept again, and the
// interval doubles, up to 1.6 s.
constexpr int kUnansweredCountBeforeBackoff = 6;
constexpr int kMaxUnansweredCount = kUnansweredCountBeforeBackoff + 6;

// Returns the records of a datagram, or nothing for a fragment.
std::span<const std::byte> GetBody(const wire::SendBuffer& buffer, size_t index) {
  const std::span<const std::byte> datagram = buffer.GetDatagram(index);
  const auto& header = *reinterpret_cast<const wire::DatagramHeader*>(datagram.data());
  if (header.part != wire::DatagramPart::kWhole) return {};
  return datagram.first(header.size).subspan(sizeof(header));
}

}  // namespace

bool TunnelRoutes::SendByTunnel(const LinkKey& key, const wire::SendBuffer& buffer, TimePoint now) {
  if (buffer.destination().ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) return false;
  // Only capsules show that a client's peer is a switch.
  if (buffer.has_several_tenants() || (role_ == Role::kSwitch && key.tenant_id == 0) ||
      (role_ == Role::kClient &&
       static_cast<wire::RecordType>(buffer.bytes()[sizeof(wire::DatagramHeader)]) !=
           wire::RecordType::kSender)) {
    return false;
  }
  const size_t datagram_count = buffer.datagram_count();
  for (size_t index = 0; index < datagram_count; ++index) {
    const std::span<const std::byte> body = GetBody(buffer, index);
    if (body.empty() || !FitsBundle(body)) return false;
  }
  Route* route = FindOrAddRoute(key, now);
  if (route == nullptr) return false;
  if (now >= route->query_time + kQueryInterval)
    route->close_time = std::min(route->close_time, now + kConfirmationTimeout);
  const int backoff_exponent = std::max(route->unanswered_count - kUnansweredCountBeforeBackoff, 0);
  if (++route->datagram_count >= kMinDatagramsPerQuery &&
      now >= route->query_time + kQueryInterval * (1 << backoff_exponent)) [[unlikely]] {
    QueryRoute(key, *route, now);
  }
  if (now >= route->close_time) return false;
  const Envelope envelope = MakeEnvelope(key, MessageType::kDatagram);
  for (size_t index = 0; index < datagram_count; ++index) {
    if (SendMessage(envelope, key.tenant_id, GetBody(buffer, index), now)) continue;
    if (index == 0) return false;
    socket_.SendDatagram({buffer.destination(), buffer.GetDatagram(index)});
  }
  return true;
}

TunnelRoutes::Route* TunnelRoutes::FindOrAddRoute(const LinkKey& key, TimePoint now) {
  if (const auto entry = routes_.find(key); entry != routes_.end()) return &entry->second;
  if (now >= next_removal_time_) {
    next_removal_time_ = now + kRouteIdleTimeout;
    absl::erase_if(routes_, [&](const auto& entry) {
      if (now < entry.second.query_time + kRouteIdleTimeout) return false;
      if (--route_counts_[entry.first.tenant_id] == 0) route_counts_.erase(entry.first.tenant_id);
      return true;
    });
  }
  uint32_t& route_count = route_counts_[key.tenant_id];
  if (route_count == kMaxRoutesPerTenant) return nullptr;
  ++route_count;
  Route& route = routes_[key];
  route.query_time = now;
  return &route;
}

void TunnelRoutes::QueryRoute(const LinkKey& key, Route& route, TimePoint now) {
  const uint32_t datagram_count = std::exchange(route.datagram_count, 0);
  const Duration mean_gap = (now - std::exchange(route.query_time, now)) / datagram_count;
  if (mean_gap > kMaxMeanGap) return;
  const Address destination = wire::UnpackAddress(key.peer);
  if (route.secret == 0) {
    route.secret = GenerateSecret() | 1;
    route.is_local = IsLocalIp(destination.ip);
  }
  if (route.is_local) return;
  if (route.unanswered_count < kMaxUnansweredCount) ++route.unanswered_count;
  if (route.unanswered_count > kUnansweredCountBeforeBackoff) route.is_accepted = false;
  if (route.is_accepted || role_ == Role::kClient) {
    const Cookie cookie{route.secret, key.tenant_id, datagram_count};
    SendMessage(MakeEnvelope(key, MessageType::kQuery), key.tenant_id,
                std::as_bytes(std::span(&cookie, 1)), now);
  } else if (PrepareTunnel(destination, now)) {
    SendLinkMessage(socket_, destination,
                    {.type = role_ == Role::kSwitch ? LinkMessage::Type::kSwitchRouteOffer
                                                    : LinkMessage::Type::kEndpointRouteOffer,
                     .tenant_id = key.tenant_id,
                     .cookie = route.secret});
  }
}

void TunnelRoutes::HandleAnswer(MessageType type, Address source, std::span<const std::byte> body) {
  const Cookie cookie = ConsumeValue<Cookie>(body).value_or(Cookie());
  const auto entry = routes_.find(LinkKey{wire::PackAddress(source), cookie.tenant_id});
  if (entry == routes_.end() || cookie.secret == 0 || cookie.secret != entry->second.secret) return;
  Route& route = entry->second;
  route.unanswered_count = 0;
  if (type == MessageType::kAccept) route.is_accepted = true;
  if (type == MessageType::kConfirm) route.close_time = route.query_time + kMaxPauseDuration;
}

Envelope TunnelRoutes::MakeEnvelope(const LinkKey& key, MessageType type) const {
  const Address destination = wire::UnpackAddress(key.peer);
  return {destination.ip, destination.port, type, role_ == Role::kClient};
}

}  // namespace capsule::port
