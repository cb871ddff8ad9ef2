// The offering side of a link's handshake: its offers, and the link for an accepted one.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "port/limits.h"
#include "port/link.h"
#include "port/link_message.h"

namespace capsule::port {

enum class Role : uint8_t { kSwitch, kEndpoint, kClient, kAgent };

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
  struct Offer {
    uint64_t cookie = 0;
    LinkKey key;
  };

  // Returns the cookie. Only the newest offers can be accepted.
  uint64_t AddOffer(const LinkKey& key);
  // Returns each offer at most once.
  std::optional<Offer> TakeOffer(uint64_t cookie);

 private:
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
                                 LinkResources resources, TimePoint now);

}  // namespace capsule::port
