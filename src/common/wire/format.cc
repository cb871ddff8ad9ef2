#include "wire/format.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <string_view>

namespace capsule::wire {
namespace {

uint64_t HashWithToken(const Token& token, std::string_view message) {
  static_assert(sizeof(Token) == crypto_shorthash_siphash24_KEYBYTES);
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> hash;
  crypto_shorthash_siphash24(hash.data(), reinterpret_cast<const unsigned char*>(message.data()),
                             message.size(), token.data());
  return std::bit_cast<uint64_t>(hash);
}

}  // namespace

uint64_t DeriveForwardSecret(const Token& token) { return HashWithToken(token, "forward"); }

uint64_t DeriveTokenId(const Token& token) { return HashWithToken(token, "id"); }

}  // namespace capsule::wire
