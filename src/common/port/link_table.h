// The links of one UDP socket: those of a host agent, or a tenant's link to that agent.
//
// A link carries messages between two UDP addresses of one host, and may lose them if its peer
// dies. Whatever a link cannot take goes by UDP. No method waits for a peer.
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
#include "wire/udp_socket.h"

namespace capsule::port {

class LinkReclaimer;

// Not thread-safe.
class LinkTable {
 public:
  static constexpr uint32_t kMaxLinkCount = 8192;
  static constexpr uint32_t kMaxAgentLinksPerUser = 2048;

  // `socket` must outlive the table. A link's tenant ID is the user ID of its socket.
  LinkTable(wire::UdpSocket& socket, Role role);
  // Closes the links, unless the process has inherited them by a fork.
  ~LinkTable();

  Link* FindWritableLink(const LinkKey& key) const {
    const auto entry = writable_links_.find(key);
    return entry == writable_links_.end() ? nullptr : entry->second;
  }
  // Returns false if the ring is full or closed.
  bool WriteFrame(Link& link, std::span<const std::byte> frame, TimePoint now);
  // Closes the links with `key`, and reads no further frame of theirs.
  void RevokeLinks(const LinkKey& key);
  void OfferLink(const LinkKey& key);
  // Takes an acceptance or a doorbell from the UDP socket.
  void HandleMessage(Address source, const LinkMessage& message, TimePoint now);

  bool HasRoom(uint32_t tenant_id) const;
  // It replaces the one with the same key.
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

  // Detects stalled and idle links, and removes closed ones.
  bool IsCheckDue(TimePoint now) const { return now >= next_check_time_; }
  void CheckLinks(TimePoint now) {
    if (IsCheckDue(now)) [[unlikely]] {
      CheckEveryLink(now);
    }
  }

  size_t link_count() const { return links_.size(); }

 private:
  bool IsAgent() const { return role_ == Role::kAgent; }
  LinkKey MakeKey(Address peer, uint32_t tenant_id) const {
    return {wire::PackAddress(peer), IsAgent() ? tenant_id : 0};
  }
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
  absl::InlinedVector<Link*, 3> polled_links_;
  absl::flat_hash_map<LinkKey, Link*, LinkKeyHash> writable_links_;

  wire::UdpSocket& socket_;
  const pid_t process_id_ = getpid();
  std::vector<std::unique_ptr<Link>> links_;
  // By tenant ID.
  absl::flat_hash_map<uint32_t, uint32_t> link_counts_;
  // Both are null in a tenant.
  const std::unique_ptr<LinkOffers> offers_;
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
