#include "port/link_offers.h"

#include <sodium/crypto_shorthash.h>

#include <algorithm>

namespace capsule::port {

uint64_t GetOfferId(uint64_t cookie) {
  const std::array<uint64_t, 2> key = {cookie, 0};
  const auto* key_bytes = reinterpret_cast<const unsigned char*>(key.data());
  uint64_t id = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&id), key_bytes, 0, key_bytes);
  return id;
}

uint64_t LinkOffers::AddOffer(const LinkKey& key) {
  const uint64_t cookie = GenerateSecret() | 1;
  offers_[offer_count_++ % offers_.size()] = {cookie, key};
  return cookie;
}

std::optional<LinkOffers::Offer> LinkOffers::TakeOffer(uint64_t cookie) {
  auto* offer = std::ranges::find(offers_, cookie, &Offer::cookie);
  if (cookie == 0 || offer == offers_.end()) return std::nullopt;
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
                                 LinkResources resources, TimePoint now) {
  const LinkDescription description{.offer_id = GetOfferId(offer.cookie),
                                    .first_stamp = GenerateSecret(),
                                    .tenant_id = offer.key.tenant_id};
  auto& [file, mapping, delivery_socket] = resources;
  if (mapping == nullptr) return nullptr;
  auto link = std::make_unique<Link>(Link::Side::kOfferer, wire::UnpackAddress(offer.key.peer),
                                     description, std::move(mapping), now);
  link->state = Link::State::kUnattached;
  link->doorbell_address = acceptor;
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
