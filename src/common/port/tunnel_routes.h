// Decides, for a socket or a switch, which remote destinations are reached through host agents.
//
// A route is open only while its queries are confirmed from end to end. So traffic returns to plain
// UDP whatever fails: either agent, a firewall or a NAT.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "port/limits.h"
#include "port/link_offers.h"
#include "port/tunnel_format.h"

namespace capsule::port {

// Allocates only when it has more routes than ever before. Not thread-safe.
class TunnelRoutes {
 public:
  static constexpr uint32_t kMinDatagramsPerQuery = 4;
  static constexpr uint32_t kMaxRoutesPerTenant = 4096;

  virtual ~TunnelRoutes() = default;

  // Returns false if the caller must send `buffer`, which is not empty, by UDP.
  bool SendByTunnel(const LinkKey& key, const wire::SendBuffer& buffer, TimePoint now);

 protected:
  // `socket` must outlive the routes.
  TunnelRoutes(wire::UdpSocket& socket, Role role) : socket_(socket), role_(role) {}

  // Takes kAccept and kConfirm.
  void HandleAnswer(MessageType type, Address source, std::span<const std::byte> body);
  wire::UdpSocket& socket() const { return socket_; }

 private:
  struct Route {
    TimePoint close_time;
    // Of the last query or offer, or of the decision to send none.
    TimePoint query_time;
    // Drawn with the first query or offer.
    uint64_t secret = 0;
    uint32_t datagram_count = 0;
    uint8_t unanswered_count = 0;
    // The destination's socket has agreed that its agent receives for it.
    bool is_accepted = false;
    bool is_local = false;
  };

  // Returns whether this side is ready, so that an offer to `destination` can succeed.
  virtual bool PrepareTunnel(Address destination, TimePoint now) = 0;
  // Returns false if the message cannot enter the tunnel. `tenant_id` is that of the route's key.
  virtual bool SendMessage(const Envelope& envelope, uint32_t tenant_id,
                           std::span<const std::byte> body, TimePoint now) = 0;

  Route* FindOrAddRoute(const LinkKey& key, TimePoint now);
  void QueryRoute(const LinkKey& key, Route& route, TimePoint now);
  Envelope MakeEnvelope(const LinkKey& key, MessageType type) const;

  absl::flat_hash_map<LinkKey, Route, LinkKeyHash> routes_;
  wire::UdpSocket& socket_;
  const Role role_;
  // By tenant ID.
  absl::flat_hash_map<uint32_t, uint32_t> route_counts_;
  TimePoint next_removal_time_;
};

}  // namespace capsule::port
