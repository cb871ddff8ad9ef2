#include "services/cache_key.h"

#include <sodium/crypto_generichash_blake2b.h>

namespace capsule::services {

CacheKey CacheKey::EncodeOtherSize(std::string_view key, size_t word_count, Word salt) {
  const size_t capacity = word_count * sizeof(Word);
  if (key.size() > capacity) {
    const std::array<Word, 2> digest = ComputeDigest(key, salt);
    return {digest[0], digest[1], kDigestKeyTag};
  }
  Bytes padded{};
  key.copy(padded.data(), padded.size());
  padded[capacity - 1] = static_cast<char>(key.size());
  const auto words = std::bit_cast<std::array<Word, 2>>(padded);
  return EncodeWords(words[0], words[1], kShortKeyTag);
}

std::array<Word, 2> ComputeDigest(std::string_view bytes, Word salt) {
  const std::array<Word, 2> salt_words = {salt, 0};
  static_assert(sizeof(salt_words) == crypto_generichash_blake2b_SALTBYTES);
  std::array<Word, 2> digest{};
  crypto_generichash_blake2b_salt_personal(
      reinterpret_cast<uint8_t*>(digest.data()), sizeof(digest),
      reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), /*key=*/nullptr, 0,
      reinterpret_cast<const uint8_t*>(salt_words.data()), /*personal=*/nullptr);
  return digest;
}

}  // namespace capsule::services
