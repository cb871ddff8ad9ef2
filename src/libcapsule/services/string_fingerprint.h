// The 64-bit value by which heavy hitters count a string key.
#pragma once

#include <sodium.h>

#include <array>
#include <bit>
#include <optional>
#include <string_view>

#include "capsule/services/heavy_hitters.h"
#include "services/hash.h"

namespace capsule::services {

static_assert(sizeof(FingerprintKey) == crypto_shorthash_siphash24_KEYBYTES);

// SipHash-2-4, so that nobody without `fingerprint_key` can choose a string that counts as another.
// Tables from releases before 0.3.0 have no key, and their contents need the unkeyed function.
inline uint64_t ComputeFingerprint(const std::optional<FingerprintKey>& fingerprint_key,
                                   std::string_view text) {
  if (fingerprint_key) {
    std::array<unsigned char, crypto_shorthash_siphash24_BYTES> bytes;
    crypto_shorthash_siphash24(bytes.data(), reinterpret_cast<const unsigned char*>(text.data()),
                               text.size(), fingerprint_key->data());
    return std::bit_cast<uint64_t>(bytes);
  }
  Word fingerprint = MixWord(text.size() + kHashIncrement);
  for (size_t offset = 0; offset < text.size(); offset += sizeof(Word)) {
    Word word = 0;
    text.copy(reinterpret_cast<char*>(&word), sizeof(word), offset);
    fingerprint = MixWord(fingerprint + word);
  }
  return fingerprint;
}

}  // namespace capsule::services
