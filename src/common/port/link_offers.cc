#include "port/link_offers.h"

#include <sodium/crypto_shorthash.h>

#include <algorithm>
#include <bit>

#include "base/host_addresses.h"

namespace capsule::port {

uint64_t GetOfferId(uint64_t cookie) {
  const std::array<uint64_t, 2> key = {cookie, 0};
  const auto* key_bytes = reinterpret_cast<const unsigned char*>(key.data());
  uint64_t id = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&id), key_bytes, 0, key_bytes);
  return id;
}

bool LinkOffers::RecordDatagram(const LinkKey& key, TimePoint now) {
  uint16_t& count = GetSendCount(key);
  const uint16_t next_count = count + 1;
  const bool is_due = next_count >= kSendCountOfFirstOffer && std::has_single_bit(next_count);
  if (is_due && now < next_offer_time_) return false;
  count = next_count == 2 * kMaxSendsPerOffer ? kMaxSendsPerOffer : next_count;
  if (!is_due) return false;
  next_offer_time_ = now + kMinOfferInterval;
  return IsLocalIp(wire::UnpackAddress(key.peer).ip);
}

uint64_t LinkOffers::AddOffer(const LinkKey& key, bool is_duplex) {
  const uint64_t cookie = GenerateSecret() | 1;
  offers_[offer_count_++ % offers_.size()] = {cookie, key, is_duplex};
  return cookie;
}

std::optional<LinkOffers::Offer> LinkOffers::TakeOffer(uint64_t cookie) {
  auto* offer = std::ranges::find(offers_, cookie, &Offer::cookie);
  if (cookie == 0 || offer == offers_.end()) return std::nullopt;
  GetSendCount(offer->key) = 0;
  return std::exchange(*offer, {});
}

LinkResources LinkResources::Create() {
  FileDescriptor file = CreateLinkMemory();
  LinkMapping mapping = MapLinkMemory(file);
  if (mapping != nullptr) {
    for (std::byte* ring : mapping->data) *ring = {};
    mapping->cookie = 0;
  }
  return {std::move(file), std::move(mapping), LocalSocket::OpenSender()};
}

std::unique_ptr<Link> CreateLink(const LinkOffers::Offer& offer, const LocalAddress& acceptor,
                                 uint64_t offerer_name, LinkResources resources, TimePoint now) {
  const LinkDescription description{.offer_id = GetOfferId(offer.cookie),
                                    .first_stamp = GenerateSecret(),
                                    .tenant_id = offer.key.tenant_id,
                                    .is_duplex = offer.is_duplex,
                                    .offerer_name = offerer_name};
  auto& [file, mapping, delivery_socket] = resources;
  if (mapping == nullptr) return nullptr;
  auto link = std::make_unique<Link>(Link::Side::kOfferer, wire::UnpackAddress(offer.key.peer),
                                     description, std::move(mapping), now);
  link->state = Link::State::kUnattached;
  link->doorbell_address = acceptor;
  link->peer_name = acceptor.name;
  link->cookie = offer.cookie;
  link->delivery_socket = std::move(delivery_socket);
  link->doorbell.Open();
  if (!link->delivery_socket.SendLink(acceptor, description, file.get(),
                                      link->doorbell.descriptor())) {
    return nullptr;
  }
  return link;
}

}  // namespace capsule::port
