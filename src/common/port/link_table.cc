#include "port/link_table.h"

#include <algorithm>

#include "port/link_reclaimer.h"

namespace capsule::port {
namespace {

// For each check in a tenant. Each costs about 30 us.
constexpr size_t kMaxInlineRemovalCount = 4;

}  // namespace

LinkTable::LinkTable(wire::UdpSocket& socket, Role role)
    : role_(role),
      socket_(socket),
      offers_(IsAgent() ? std::make_unique<LinkOffers>() : nullptr),
      reclaimer_(IsAgent() ? std::make_unique<LinkReclaimer>() : nullptr) {}

LinkTable::~LinkTable() {
  if (getpid() != process_id_) return;
  for (const std::unique_ptr<Link>& link : links_) {
    link->Close();
    RepeatDoorbell(*link);
  }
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

void LinkTable::OfferLink(const LinkKey& key) {
  if (!HasRoom(key.tenant_id)) return;
  SendLinkMessage(socket_, wire::UnpackAddress(key.peer),
                  {.type = LinkMessage::Type::kOffer, .cookie = offers_->AddOffer(key)});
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
    if (offer->key != MakeKey(source, message.tenant_id)) return;
    const Link* existing = FindWritableLink(offer->key);
    if (existing != nullptr && existing->doorbell_address == message.local_address &&
        existing->is_readable &&
        (existing->IsAttached() || now < existing->creation_time + kLinkCheckInterval)) {
      return;
    }
    if (!doorbell_socket_.is_open()) doorbell_socket_ = LocalSocket::OpenSender();
    if (auto link = CreateLink(*offer, message.local_address, reclaimer_->TakeResources(), now))
      AddLink(std::move(link));
  }
}

bool LinkTable::HasRoom(uint32_t tenant_id) const {
  const auto count = link_counts_.find(tenant_id);
  return links_.size() < kMaxLinkCount &&
         (count == link_counts_.end() || count->second < kMaxAgentLinksPerUser);
}

void LinkTable::AddLink(std::unique_ptr<Link> link) {
  const LinkKey key = MakeKey(link->peer, link->tenant_id);
  if (Link* previous = FindWritableLink(key)) CloseLink(*previous);
  writable_links_[key] = link.get();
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
  if (IsAgent()) StopPollingIdleLinks();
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
             !IsLocalNameBound(link.doorbell_address.name)) {
    link.state = Link::State::kStalled;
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
  const LinkKey key = MakeKey(link.peer, link.tenant_id);
  if (FindWritableLink(key) == &link) writable_links_.erase(key);
}

}  // namespace capsule::port
