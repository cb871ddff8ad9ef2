#include "lane/proof.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <algorithm>
#include <bit>

namespace capsule::lane {
namespace {

Key DeriveLaneKey(const Offer& offer, const Key& shared_key) {
  Key key;
  static_assert(sizeof(key) == crypto_shorthash_siphashx24_BYTES);
  crypto_shorthash_siphashx24(key.data(), reinterpret_cast<const unsigned char*>(&offer),
                              offsetof(Offer, signature), shared_key.data());
  return key;
}

}  // namespace

uint64_t SignStatement(const Key& key, Statement statement, uint64_t value) {
  const auto message = std::bit_cast<std::array<unsigned char, 16>>(
      std::array{static_cast<uint64_t>(statement), value});
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> signature;
  crypto_shorthash_siphash24(signature.data(), message.data(), message.size(), key.data());
  return std::bit_cast<uint64_t>(signature);
}

Key MakeChannelKey(uint64_t probe_request_id) {
  return std::bit_cast<Key>(std::array<uint64_t, 2>{probe_request_id, 0});
}

Key SignOffer(Offer& offer, const Key& shared_key) {
  const Key key = DeriveLaneKey(offer, shared_key);
  offer.signature = SignStatement(key, Statement::kOffer);
  return key;
}

std::optional<VerifiedOffer> VerifyOffer(const Offer& offer, Address source,
                                         const Key& shared_key) {
  const Word packed_source = wire::PackAddress(source);
  if (packed_source != offer.bound_address && packed_source != offer.public_address)
    return std::nullopt;
  const Key key = DeriveLaneKey(offer, shared_key);
  if (offer.signature != SignStatement(key, Statement::kOffer)) return std::nullopt;
  return VerifiedOffer{source, wire::UnpackAddress(offer.bound_address).ip, offer.socket_name,
                       offer.ticket, key};
}

AddressProof ProveAddress(const AddressChallenge& challenge, const wire::Token& token,
                          bool has_lane) {
  const Statement statement =
      has_lane ? Statement::kAddressWithLane : Statement::kAddressWithoutLane;
  return {challenge.lane_id, challenge.time_ns, wire::DeriveForwardSecret(token), statement,
          SignStatement(token, statement, challenge.nonce)};
}

std::optional<AddressProof> ParseAddressProof(std::span<const Word> words) {
  AddressProof::Words copy;
  if (words.size() != copy.size()) return std::nullopt;
  std::ranges::copy(words, copy.begin());
  return std::bit_cast<AddressProof>(copy);
}

}  // namespace capsule::lane
