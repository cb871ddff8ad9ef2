// The socket of a channel or an endpoint: UDP, rings to the peers on the same host, and the host
// agent for those on other hosts.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <memory>

#include "base/polling_clock.h"
#include "port/agent_link.h"
#include "port/event_loop_policy.h"
#include "port/kernel_watch.h"
#include "port/limits.h"
#include "port/link_table.h"

namespace capsule::port {

// Not thread-safe. Only WaitUntilReadable blocks.
class Socket final : public wire::DatagramSink {
 public:
  // With CAPSULE_TRANSPORT=udp in the environment, the socket uses no rings.
  static absl::StatusOr<std::unique_ptr<Socket>> Open(Address address, Role role);

  void Send(std::span<const wire::SendBuffer> buffers) override {
    Send(buffers, ReadPollingClock());
  }
  void Send(std::span<const wire::SendBuffer> buffers, TimePoint now) {
    links_.CheckLinks(now);
    links_.Send(buffers, now);
  }

  // Returns false if the caller must use Send.
  bool SendByRing(Address peer, std::span<const std::byte> datagram, TimePoint now) {
    links_.CheckLinks(now);
    return links_.SendByLastLink(peer, datagram, now);
  }

  // Returns false if Receive would do nothing. Prefetches the frames that it finds.
  bool NeedsReceive(TimePoint now) {
    bool has_frame = false;
    for (const Link* link : links_.polled_links()) {
      if (!link->reader.HasFrame()) continue;
      link->reader.PrefetchFrame();
      has_frame = true;
    }
    return has_frame || event_loop_.is_enabled() || is_udp_readable_ || is_local_readable_ ||
           links_.IsCheckDue(now) || !kernel_watch_.IsQuiet(now);
  }

  // Returns the queued datagrams, or none. They stay valid until `buffer` is used again. While all
  // traffic uses rings, most calls do not ask the kernel.
  std::span<const wire::Datagram> Receive(wire::ReceiveBuffer& buffer, TimePoint now);

  // Returns whether an event loop is sure to see the next datagram without another Receive.
  bool PrepareToSkipReceive() { return !event_loop_.NeedsDoorbells() || links_.RequestDoorbells(); }

  // Reports that a datagram from `peer` was authentic. Only such a peer's offer
  // is accepted.
  void ConfirmPeer(Address peer) {
    if (has_pending_offer_) [[unlikely]] {
      AcceptOffers(peer);
    }
  }

  // Reports a tenant whose capsules this socket sends or receives. A switch's link belongs to one
  // tenant, so from the second tenant on the socket uses UDP, where one send carries them all.
  void RecordTenant(uint32_t tenant_id) {
    if (!has_several_tenants_ && tenant_id != tenant_id_) [[unlikely]] {
      AddTenant(tenant_id);
    }
  }

  // Returns false if nothing arrived within `timeout`. After true, Receive may still return
  // nothing.
  bool WaitUntilReadable(Duration timeout);

  // Returns a descriptor that is readable while Receive has work. From the first call on, peers
  // send a doorbell for the first datagram after each Receive, unless event_loop() decides
  // otherwise.
  int GetDescriptor();
  EventLoopPolicy& event_loop() { return event_loop_; }
  bool WasLastSendByRing() const { return links_.ring_send_time() > links_.udp_send_time(); }

  void PrefetchOutput(size_t datagram_bytes) const { links_.PrefetchLastLink(datagram_bytes); }
  void PrefetchOutput(Address peer, size_t datagram_bytes) const {
    if (const Link* link = links_.FindWritableLink({wire::PackAddress(peer)}))
      link->writer.PrefetchFrame(datagram_bytes);
  }
  void PrefetchInput() const {
    for (const Link* link : links_.polled_links()) link->reader.PrefetchHeader();
  }

  // Sends through it use neither rings nor the agent.
  wire::UdpSocket& udp_socket() const { return *udp_socket_; }
  Address local_address() const { return udp_socket_->local_address(); }
  // How many of the latest datagrams to `peer` still wait in its ring. Absent without a ring.
  std::optional<uint32_t> CountQueuedDatagrams(Address peer) const {
    return links_.CountUnreadFrames(peer);
  }
  // Whether any datagram has come from another host.
  bool has_remote_peer() const { return has_remote_peer_; }
  size_t link_count() const { return links_.link_count(); }
  // Of the last send that no ring took.
  TimePoint udp_send_time() const { return links_.udp_send_time(); }

 private:
  struct ReceivedOffer {
    Address peer;
    // 0: none.
    uint64_t cookie = 0;
    TimePoint expiry_time{};
    bool is_accepted = false;
  };

  Socket(std::unique_ptr<wire::UdpSocket> udp_socket, Role role, FileDescriptor epoll);

  // Sets is_udp_readable_ and is_local_readable_, and consumes the signals of event doorbells.
  // Returns whether there was any event.
  bool ReadEvents();
  void CheckKernel(TimePoint now);
  // What overflows a ring comes by UDP, and must not overtake the ring's frames: a receiver would
  // refuse those that await no reply as too old.
  bool ShouldDeferUdp();
  void ReceiveUdp(wire::ReceiveBuffer& buffer, TimePoint now);
  void RecordPeerIp(uint32_t ip);
  void HandleLinkMessage(Address source, const LinkMessage& message, TimePoint now);
  void ReceiveLocal(TimePoint now);
  void ReceiveFrames(wire::ReceiveBuffer& buffer);
  void AddTenant(uint32_t tenant_id);
  bool AcceptsLinkFrom(Address peer) const {
    return !has_several_tenants_ || agent_link_.IsAgent(peer);
  }
  void AcceptOffers(Address peer);
  void AttachLink(const ReceivedLink& link, TimePoint now);
  // Polls for the answer to a request that has just been sent. Returns whether a frame arrived.
  bool SpinUntilReadable(TimePoint start, TimePoint deadline);

  const std::unique_ptr<wire::UdpSocket> udp_socket_;
  bool is_udp_readable_ = false;
  bool is_local_readable_ = false;
  EventLoopPolicy event_loop_;
  // One of `offers_` has not been accepted.
  bool has_pending_offer_ = false;
  bool has_several_tenants_ = false;
  bool has_remote_peer_ = false;
  // 0 before the first RecordTenant.
  uint32_t tenant_id_ = 0;
  // Where ReceiveFrames starts, so that a full buffer starves no link.
  uint32_t first_link_index_ = 0;
  // The consecutive receives that have left UDP datagrams unread.
  uint32_t udp_deferral_count_ = 0;
  KernelWatch kernel_watch_;
  // Opened with the first accepted offer.
  LocalSocket local_socket_;
  LinkTable links_;
  AgentLink agent_link_;

  // Watches both sockets and the event doorbells. Closed if the socket uses no rings.
  const FileDescriptor epoll_;
  const bool is_client_;
  // Of the last UDP datagram or sleep.
  TimePoint kernel_activity_time_;
  // The waits that do not spin, after a spin that failed, and how many of those have passed.
  uint32_t spin_backoff_count_ = 0;
  uint32_t skipped_spin_count_ = 0;
  // An address of this host.
  uint32_t local_peer_ip_ = 0;
  uint32_t offer_count_ = 0;
  std::array<ReceivedOffer, 16> offers_;
};

}  // namespace capsule::port
