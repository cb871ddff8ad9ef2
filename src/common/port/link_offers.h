// The offering side of a link's handshake: when to offer, and the link for an accepted offer.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "port/limits.h"
#include "port/link.h"
#include "port/link_message.h"

namespace capsule::port {

enum class Role : uint8_t {
  // Offers duplex links to clients. A tenant chooses its endpoints freely, so their links carry no
  // requests.
  kSwitch,
  // Offers links for its replies.
  kEndpoint,
  // Offers none.
  kClient,
  // Offers a duplex link to each socket that asks. Its tenant IDs are user IDs.
  kAgent,
};

// Identifies an offer on the Unix socket, without revealing its cookie.
uint64_t GetOfferId(uint64_t cookie);

// A link carries the datagrams for one address on behalf of one tenant. So a tenant that keeps a
// link and releases its UDP port never receives what the port's next owner is sent.
struct LinkKey {
  // A result of wire::PackAddress.
  Word peer = 0;
  // 0 in a tenant's own sockets.
  uint32_t tenant_id = 0;

  bool operator==(const LinkKey&) const = default;
};

struct LinkKeyHash {
  size_t operator()(const LinkKey& key) const {
    const Word product = (key.peer + (Word{key.tenant_id} << 40)) * 0x9e3779b97f4a7c15;
    return product ^ product >> 32;
  }
};

// Not thread-safe.
class LinkOffers {
 public:
  // A link costs about as much as 20 UDP sends, so a peer that makes a single call gets none.
  static constexpr uint16_t kSendCountOfFirstOffer = 8;
  // The distance between offers doubles up to this number of sends.
  static constexpr uint16_t kMaxSendsPerOffer = 1024;

  struct Offer {
    uint64_t cookie = 0;
    LinkKey key;
    bool is_duplex = false;
  };

  // Counts a UDP datagram, and returns whether an offer is due. Only an address of this host
  // gets one.
  bool RecordDatagram(const LinkKey& key, TimePoint now);
  // Returns the cookie. Only the newest offers can be accepted.
  uint64_t AddOffer(const LinkKey& key, bool is_duplex);
  // Returns each offer at most once.
  std::optional<Offer> TakeOffer(uint64_t cookie);

 private:
  uint16_t& GetSendCount(const LinkKey& key) {
    return send_counts_[LinkKeyHash()(key) % send_counts_.size()];
  }

  // By hash. Peers that collide share their offers.
  std::array<uint16_t, 1024> send_counts_ = {};
  TimePoint next_offer_time_;
  std::array<Offer, 128> offers_;
  size_t offer_count_ = 0;
};

// The part of a link that needs no peer, and most of its cost.
struct LinkResources {
  // Also faults in the pages that every link uses. `mapping` is null if the kernel refuses it.
  static LinkResources Create();

  FileDescriptor file;
  LinkMapping mapping;
  LocalSocket delivery_socket;
};

// Sends the memory to `acceptor`. Returns null without memory, or if the kernel refuses the send.
std::unique_ptr<Link> CreateLink(const LinkOffers::Offer& offer, const LocalAddress& acceptor,
                                 uint64_t offerer_name, LinkResources resources, TimePoint now);

}  // namespace capsule::port
