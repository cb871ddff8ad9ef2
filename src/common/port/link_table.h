// The links of one UDP socket, in a switch or in a tenant's process.
//
// A link replaces the kernel between two UDP addresses of one host, and changes nothing else: it
// carries the same datagrams, and may lose them if its peer dies. Whatever a link cannot take goes
// by UDP. No method waits for a peer.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "port/limits.h"
#include "port/link.h"
#include "port/link_offers.h"
#include "port/tunnel_routes.h"
#include "wire/udp_socket.h"

namespace capsule::port {

class LinkReclaimer;

// Not thread-safe.
class LinkTable {
 public:
  static constexpr uint32_t kMaxLinkCount = 8192;
  static constexpr uint32_t kMaxLinksPerTenant = 256;
  static constexpr uint32_t kMaxAgentLinksPerUser = 2048;

  // `socket` must outlive the table. Send tries `tunnel_routes`, if any, before UDP.
  LinkTable(wire::UdpSocket& socket, Role role, TunnelRoutes* tunnel_routes = nullptr);
  // Closes the links, unless the process has inherited them by a fork.
  ~LinkTable();

  // Returns a tenant ID for each system call that a buffer needed, valid until the next Send.
  // Requires at most 128 buffers.
  std::span<const uint32_t> Send(std::span<const wire::SendBuffer> buffers, TimePoint now);

  Link* FindWritableLink(const LinkKey& key) const {
    const auto entry = writable_links_.find(key);
    return entry == writable_links_.end() ? nullptr : entry->second;
  }
  // Returns false if the ring is full or closed.
  bool WriteFrame(Link& link, std::span<const std::byte> frame, TimePoint now);
  // For a tenant's socket: a faster Send of a datagram that goes where the last one went. Returns
  // false if the caller must use Send.
  bool SendByLastLink(Address peer, std::span<const std::byte> datagram, TimePoint now) {
    Link* const link = last_link_;
    if (link == nullptr || link->peer != peer || link->state != Link::State::kOpen ||
        now - link->write_time >= kSilenceBeforeProbe || datagram.size() > kMaxDatagramBytes) {
      return false;
    }
    ring_send_time_ = link->write_time = now;
    return WriteFrame(*link, datagram, now);
  }
  // Closes the links with `key`, and reads no further frame of theirs.
  void RevokeLinks(const LinkKey& key);
  void OfferLink(const LinkKey& key, bool is_duplex);

  // For a switch: takes a UDP datagram whose first capsule has a valid token of the tenant.
  void RecordUdpRequest(const wire::Datagram& datagram, uint32_t tenant_id, TimePoint now);
  // Takes an acceptance or a doorbell from the UDP socket.
  void HandleMessage(Address source, const LinkMessage& message, TimePoint now);

  // In a tenant's open ring to `peer`. Absent without one.
  std::optional<uint32_t> CountUnreadFrames(Address peer) const {
    const Link* link = FindWritableLink(MakeKey(peer, 0));
    if (link == nullptr || link->state != Link::State::kOpen) return std::nullopt;
    return link->writer.CountUnreadFrames();
  }
  bool HasRoom(uint32_t tenant_id) const;
  // A writable link replaces the one with the same key.
  void AddLink(std::unique_ptr<Link> link);
  // The frames that the peer has written stay readable.
  void CloseLink(Link& link);

  // The readable links that may have frames.
  std::span<Link* const> polled_links() const { return polled_links_; }
  bool HasFrame() const {
    return std::ranges::any_of(polled_links_, [](Link* link) { return link->reader.HasFrame(); });
  }
  // Asks each polled link for a doorbell. Returns false if one has a frame, so that the caller must
  // not sleep.
  bool RequestDoorbells();

  // Detects stalled and idle links, and removes closed ones. Send does not call it.
  bool IsCheckDue(TimePoint now) const { return now >= next_check_time_; }
  void CheckLinks(TimePoint now) {
    if (IsCheckDue(now)) [[unlikely]] {
      CheckEveryLink(now);
    }
  }

  // Prefetches the frame of a datagram that goes where the last one went.
  void PrefetchLastLink(size_t datagram_bytes) const {
    if (last_link_ != nullptr) last_link_->writer.PrefetchFrame(datagram_bytes);
  }

  size_t link_count() const { return links_.size(); }
  // Of the last datagram that went by UDP, and of the last one that went by ring.
  TimePoint udp_send_time() const { return udp_send_time_; }
  TimePoint ring_send_time() const { return ring_send_time_; }

 private:
  bool ServesTenants() const { return role_ == Role::kSwitch || role_ == Role::kAgent; }
  LinkKey MakeKey(Address peer, uint32_t tenant_id) const {
    return {wire::PackAddress(peer), ServesTenants() ? tenant_id : 0};
  }
  // Returns null if the caller must send `buffer` by UDP.
  Link* SelectLink(const wire::SendBuffer& buffer);
  // Returns false if the caller must send `buffer` by UDP.
  bool SendByRing(Link& link, const wire::SendBuffer& buffer, TimePoint now);
  void RecordUdpOutput(const wire::SendBuffer& buffer, TimePoint now);
  // Also adds the system call to the result of Send.
  void SendChargedDoorbell(Link& link);
  void SendDoorbell(Link& link);
  // For a link that is about to be destroyed, and with it the signal of its event doorbell.
  void RepeatDoorbell(Link& link);
  void SendDoorbellDatagram(Link& link);
  void StartPolling(Link& link);
  void StopPolling(Link& link);
  void StopPollingIdleLinks();
  void CheckEveryLink(TimePoint now);
  // Returns whether the link can be removed.
  bool CheckLink(Link& link, TimePoint now);

  const Role role_;
  TimePoint next_check_time_;
  TimePoint udp_send_time_;
  TimePoint ring_send_time_;
  absl::InlinedVector<Link*, 3> polled_links_;
  // Of the last send. Null or in `writable_links_`.
  Link* last_link_ = nullptr;
  absl::flat_hash_map<LinkKey, Link*, LinkKeyHash> writable_links_;
  std::vector<uint32_t> system_call_tenant_ids_;

  TunnelRoutes* const tunnel_routes_;
  wire::UdpSocket& socket_;
  const pid_t process_id_ = getpid();
  std::vector<std::unique_ptr<Link>> links_;
  // By tenant ID.
  absl::flat_hash_map<uint32_t, uint32_t> link_counts_;
  // Null for a client.
  const std::unique_ptr<LinkOffers> offers_;
  // Null in a tenant.
  const std::unique_ptr<LinkReclaimer> reclaimer_;
  // Opened with the first offered link.
  LocalSocket doorbell_socket_;
};

// Copies and consumes `frame`, the next one of `link`. Requires buffer.CanAddCopy().
inline void ReceiveFrame(Link& link, const RingReader::Frame& frame, wire::ReceiveBuffer& buffer) {
  if (!frame.bytes.empty()) {
    buffer.AddCopy({link.peer, frame.bytes, frame.send_time_ns});
    if (!link.reader.IsFrameIntact()) buffer.RemoveLastDatagram();
  }
  link.reader.ConsumeFrame();
}

}  // namespace capsule::port
