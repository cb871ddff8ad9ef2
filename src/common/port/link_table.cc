#include "port/link_table.h"

#include <algorithm>
#include <bitset>

#include "base/check.h"
#include "port/link_reclaimer.h"
#include "wire/outbox.h"

namespace capsule::port {
namespace {

constexpr size_t kMaxBufferCount = wire::Outbox::kMaxDestinations;
// In buffers. A polling reader takes back a line that is prefetched much earlier.
constexpr size_t kPrefetchDistance = 10;
// For each check in a tenant. Each costs about 30 us.
constexpr size_t kMaxInlineRemovalCount = 4;

bool StartsWithSwitchReply(const wire::SendBuffer& buffer) {
  const auto reply = wire::RecordReader(buffer.GetDatagram(0)).ReadReply();
  return reply && (reply->header->flags & wire::kEndpointFlag) == 0;
}

bool HasOneTenant(std::span<const std::byte> datagram, uint32_t tenant_id) {
  for (wire::RecordReader reader(datagram);;) {
    if (reader.ReadProgram() != nullptr) continue;
    const std::optional<wire::RequestView> request = reader.ReadRequest();
    if (!request || request->target->tenant_id != tenant_id) return !request;
  }
}

}  // namespace

LinkTable::LinkTable(wire::UdpSocket& socket, Role role, TunnelRoutes* tunnel_routes)
    : role_(role),
      tunnel_routes_(tunnel_routes),
      socket_(socket),
      offers_(role == Role::kClient ? nullptr : std::make_unique<LinkOffers>()),
      reclaimer_(ServesTenants() ? std::make_unique<LinkReclaimer>() : nullptr) {
  if (role == Role::kSwitch) system_call_tenant_ids_.reserve(kMaxBufferCount);
}

LinkTable::~LinkTable() {
  if (getpid() != process_id_) return;
  for (const std::unique_ptr<Link>& link : links_) {
    link->Close();
    RepeatDoorbell(*link);
  }
}

std::span<const uint32_t> LinkTable::Send(std::span<const wire::SendBuffer> buffers,
                                          TimePoint now) {
  CAPSULE_CHECK(buffers.size() <= kMaxBufferCount, "{} buffers", buffers.size());
  system_call_tenant_ids_.clear();
  // By buffer. Null for one that is empty or has no link.
  std::array<Link*, kMaxBufferCount> links;
  for (size_t index = 0; index < buffers.size(); ++index) {
    links[index] = SelectLink(buffers[index]);
  }
  const auto prefetch_frame = [&](size_t index) {
    if (index >= buffers.size() || links[index] == nullptr) return;
    links[index]->writer.PrefetchFrame(buffers[index].GetDatagram(0).size());
  };
  for (size_t index = 1; index < std::min(kPrefetchDistance, buffers.size()); ++index)
    prefetch_frame(index);
  std::bitset<kMaxBufferCount> uses_udp;
  for (size_t index = 0; index < buffers.size(); ++index) {
    prefetch_frame(index + kPrefetchDistance);
    const wire::SendBuffer& buffer = buffers[index];
    if (buffer.empty() || (links[index] != nullptr && SendByRing(*links[index], buffer, now)))
      continue;
    if (tunnel_routes_ != nullptr &&
        tunnel_routes_->SendByTunnel(MakeKey(buffer.destination(), buffer.tenant_id()), buffer,
                                     now)) {
      continue;
    }
    uses_udp[index] = true;
    system_call_tenant_ids_.push_back(buffer.tenant_id());
    RecordUdpOutput(buffer, now);
  }
  if (uses_udp.none()) return system_call_tenant_ids_;
  udp_send_time_ = now;
  for (size_t first = 0, end = 0; first < buffers.size(); first = ++end) {
    while (end < buffers.size() && uses_udp[end]) ++end;
    socket_.Send(buffers.subspan(first, end - first));
  }
  return system_call_tenant_ids_;
}

inline Link* LinkTable::SelectLink(const wire::SendBuffer& buffer) {
  if (buffer.empty() || buffer.has_several_tenants()) return nullptr;
  const LinkKey key = MakeKey(buffer.destination(), buffer.tenant_id());
  if (last_link_ == nullptr || MakeKey(last_link_->peer, last_link_->tenant_id) != key) {
    last_link_ = FindWritableLink(key);
  }
  return last_link_;
}

inline bool LinkTable::SendByRing(Link& link, const wire::SendBuffer& buffer, TimePoint now) {
  if (!link.CanWrite()) return false;
  if (now - std::exchange(link.write_time, now) >= kSilenceBeforeProbe) [[unlikely]] {
    system_call_tenant_ids_.push_back(link.tenant_id);
    if (!IsLocalNameBound(link.peer_name)) {
      CloseLink(link);
      return false;
    }
  }
  bool needs_doorbell = false;
  size_t index = 0;
  for (; index < buffer.datagram_count(); ++index) {
    const auto result = link.writer.Write(buffer.GetDatagram(index), wire::TruncateTime(now));
    if (result == RingWriter::Result::kRefused) [[unlikely]] {
      if (link.writer.IsClosed()) CloseLink(link);
      if (index == 0) return false;
      break;
    }
    needs_doorbell |= result == RingWriter::Result::kNeedsDoorbell;
  }
  if (needs_doorbell) SendChargedDoorbell(link);
  for (; index < buffer.datagram_count(); ++index) {
    system_call_tenant_ids_.push_back(link.tenant_id);
    socket_.SendDatagram({link.peer, buffer.GetDatagram(index)});
  }
  ring_send_time_ = now;
  return true;
}

bool LinkTable::WriteFrame(Link& link, std::span<const std::byte> frame, TimePoint now) {
  const RingWriter::Result result = link.writer.Write(frame, wire::TruncateTime(now));
  if (result == RingWriter::Result::kNeedsDoorbell) SendDoorbell(link);
  if (result == RingWriter::Result::kRefused && link.writer.IsClosed()) CloseLink(link);
  return result != RingWriter::Result::kRefused;
}

void LinkTable::RevokeLinks(const LinkKey& key) {
  for (const std::unique_ptr<Link>& link : links_) {
    if (MakeKey(link->peer, link->tenant_id) != key) continue;
    CloseLink(*link);
    link->is_readable = false;
    StopPolling(*link);
  }
}

void LinkTable::RecordUdpOutput(const wire::SendBuffer& buffer, TimePoint now) {
  // The requests of a switch's client earn it a duplex link.
  if (offers_ == nullptr || buffer.has_several_tenants() ||
      (role_ == Role::kSwitch && (buffer.tenant_id() == 0 || StartsWithSwitchReply(buffer)))) {
    return;
  }
  const LinkKey key = MakeKey(buffer.destination(), buffer.tenant_id());
  if (offers_->RecordDatagram(key, now)) OfferLink(key, /*is_duplex=*/false);
}

void LinkTable::RecordUdpRequest(const wire::Datagram& datagram, uint32_t tenant_id,
                                 TimePoint now) {
  const LinkKey key = MakeKey(datagram.peer, tenant_id);
  if (offers_->RecordDatagram(key, now) && HasOneTenant(datagram.bytes, tenant_id)) {
    OfferLink(key, /*is_duplex=*/true);
  }
}

void LinkTable::OfferLink(const LinkKey& key, bool is_duplex) {
  if (!HasRoom(key.tenant_id)) return;
  SendLinkMessage(socket_, wire::UnpackAddress(key.peer),
                  {.type = LinkMessage::Type::kOffer, .cookie = offers_->AddOffer(key, is_duplex)});
}

void LinkTable::SendChargedDoorbell(Link& link) {
  system_call_tenant_ids_.push_back(link.tenant_id);
  SendDoorbell(link);
}

void LinkTable::SendDoorbell(Link& link) {
  if (!link.doorbell.Signal()) SendDoorbellDatagram(link);
}

void LinkTable::RepeatDoorbell(Link& link) {
  if (link.doorbell.descriptor() >= 0 && link.writer.CountUnreadFrames() > 0)
    SendDoorbellDatagram(link);
}

void LinkTable::SendDoorbellDatagram(Link& link) {
  if (link.doorbell_address.name != 0) {
    if (doorbell_socket_.SendDoorbell(link.doorbell_address)) return;
    if (errno == ECONNREFUSED) return CloseLink(link);
  }
  // A peer that does not read can fill the Unix socket's send buffer, but not the UDP socket's.
  SendLinkMessage(socket_, link.peer, {.tenant_id = link.tenant_id});
}

void LinkTable::HandleMessage(Address source, const LinkMessage& message, TimePoint now) {
  if (message.type == LinkMessage::Type::kDoorbell) {
    if (Link* link = FindWritableLink(MakeKey(source, message.tenant_id))) StartPolling(*link);
  } else if (message.type == LinkMessage::Type::kAccept && offers_ != nullptr) {
    const std::optional<LinkOffers::Offer> offer = offers_->TakeOffer(message.cookie);
    if (!offer || !HasRoom(offer->key.tenant_id)) return;
    // An agent sends in the name of the offer's address, so the acceptor must still have it.
    if (role_ == Role::kAgent && offer->key != MakeKey(source, message.tenant_id)) return;
    const Link* existing = FindWritableLink(offer->key);
    if (existing != nullptr && existing->doorbell_address == message.local_address &&
        (existing->is_readable || !offer->is_duplex) &&
        (existing->IsAttached() || now < existing->creation_time + kLinkCheckInterval)) {
      return;
    }
    // The name shows that a switch is alive, and nobody learns the secret. An agent has none,
    // because UDP is a way around one that stalls.
    if (!doorbell_socket_.is_open()) {
      doorbell_socket_ =
          role_ == Role::kSwitch ? LocalSocket::OpenReceiver() : LocalSocket::OpenSender();
    }
    LinkResources resources = reclaimer_ ? reclaimer_->TakeResources() : LinkResources::Create();
    if (auto link = CreateLink(*offer, message.local_address, doorbell_socket_.address().name,
                               std::move(resources), now))
      AddLink(std::move(link));
  }
}

bool LinkTable::HasRoom(uint32_t tenant_id) const {
  const auto count = link_counts_.find(tenant_id);
  const uint32_t limit = role_ == Role::kAgent ? kMaxAgentLinksPerUser : kMaxLinksPerTenant;
  return links_.size() < kMaxLinkCount && (count == link_counts_.end() || count->second < limit);
}

void LinkTable::AddLink(std::unique_ptr<Link> link) {
  if (link->is_writable) {
    const LinkKey key = MakeKey(link->peer, link->tenant_id);
    if (Link* previous = FindWritableLink(key)) CloseLink(*previous);
    writable_links_[key] = last_link_ = link.get();
  }
  ++link_counts_[link->tenant_id];
  StartPolling(*link);
  links_.push_back(std::move(link));
}

void LinkTable::StartPolling(Link& link) {
  if (link.is_readable && !std::exchange(link.is_polled, true)) polled_links_.push_back(&link);
}

void LinkTable::StopPolling(Link& link) {
  if (std::exchange(link.is_polled, false)) {
    polled_links_.erase(std::ranges::find(polled_links_, &link));
  }
}

bool LinkTable::RequestDoorbells() {
  return std::ranges::all_of(polled_links_,
                             [](Link* link) { return link->reader.RequestDoorbell(); });
}

void LinkTable::StopPollingIdleLinks() {
  const auto idle_links = std::ranges::remove_if(polled_links_, [](Link* link) {
    if (link->reader.read_count() != link->checked_read_count) return false;
    link->is_polled = !link->reader.RequestDoorbell();
    return !link->is_polled;
  });
  polled_links_.erase(idle_links.begin(), idle_links.end());
}

void LinkTable::CheckEveryLink(TimePoint now) {
  next_check_time_ = now + kLinkCheckInterval;
  // Only a UDP doorbell names its link, and a tenant usually gets the other kind.
  if (ServesTenants()) StopPollingIdleLinks();
  const size_t limit = reclaimer_ == nullptr  ? kMaxInlineRemovalCount
                       : reclaimer_->IsBusy() ? 0
                                              : kMaxLinkCount;
  std::vector<std::unique_ptr<Link>> removed_links;
  for (std::unique_ptr<Link>& link : links_) {
    if (!CheckLink(*link, now) || removed_links.size() == limit) continue;
    RepeatDoorbell(*link);
    StopPolling(*link);
    if (--link_counts_[link->tenant_id] == 0) link_counts_.erase(link->tenant_id);
    removed_links.push_back(std::move(link));
  }
  if (removed_links.empty()) return;
  std::erase(links_, nullptr);
  if (reclaimer_ != nullptr) reclaimer_->DestroyLinks(std::move(removed_links));
}

bool LinkTable::CheckLink(Link& link, TimePoint now) {
  // The kernel limits the descriptors that a user has in transit, so these keep their link counted.
  if (!link.delivery_socket.HasUnreadOutput()) link.delivery_socket = {};
  const bool has_frame = link.is_readable && link.reader.HasFrame();
  // Its doorbell may have been dropped.
  if (has_frame) StartPolling(link);
  if (link.state == Link::State::kClosed) {
    return !has_frame && !link.delivery_socket.is_open() &&
           now >= link.creation_time + kMinLinkLifetime;
  }
  // A reader that is only slow keeps its ring, because UDP would slow it further.
  if (link.state != Link::State::kOpen || link.checked_unread_count == 0 ||
      link.writer.IsConsumed(link.checked_write_count - link.checked_unread_count + 1)) {
    link.reader_progress_time = now;
  } else if (now >= link.reader_progress_time + kStallTimeout ||
             !IsLocalNameBound(link.peer_name)) {
    link.state = Link::State::kStalled;
  } else if (link.doorbell_address.name == 0) {
    // A UDP doorbell may have been dropped.
    SendDoorbell(link);
  }
  link.checked_unread_count = link.writer.CountUnreadFrames();
  const uint64_t checked_count = link.checked_read_count + link.checked_write_count;
  link.checked_read_count = link.reader.read_count();
  link.checked_write_count = link.writer.write_count();
  if (link.checked_read_count + link.checked_write_count != checked_count) link.activity_time = now;
  if (link.writer.IsClosed() || now >= link.activity_time + kLinkIdleTimeout) CloseLink(link);
  return false;
}

void LinkTable::CloseLink(Link& link) {
  link.Close();
  last_link_ = nullptr;
  const LinkKey key = MakeKey(link.peer, link.tenant_id);
  if (FindWritableLink(key) == &link) writable_links_.erase(key);
}

}  // namespace capsule::port
