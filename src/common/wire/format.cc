#include "wire/format.h"

#include <sodium/crypto_shorthash_siphash24.h>

namespace capsule::wire {

uint64_t DeriveForwardSecret(const Token& token) {
  static_assert(sizeof(Token) == crypto_shorthash_siphash24_KEYBYTES);
  constexpr unsigned char kMessage[] = "forward";
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> secret;
  crypto_shorthash_siphash24(secret.data(), kMessage, sizeof(kMessage) - 1, token.data());
  return std::bit_cast<uint64_t>(secret);
}

}  // namespace capsule::wire
