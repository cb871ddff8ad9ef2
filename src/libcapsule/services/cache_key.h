// A cache key in the form that capsules carry and rows hold.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string_view>

#include "capsule/limits.h"
#include "hashing/key_hash.h"

namespace capsule::services {

// How a key is encoded. A tag is added to the state word of the key's row.
// The key fills the row's key words exactly. Capsules omit this tag.
inline constexpr Word kFullKeyTag = 0;
// The key is padded with zeros, and the last byte of the key words is its size.
inline constexpr Word kShortKeyTag = Word{1} << 61;
// The key words are a 128-bit digest of a longer key.
inline constexpr Word kDigestKeyTag = Word{2} << 61;
// The row continues the value of another row. See cache_chunks.h.
inline constexpr Word kChunkKeyTag = Word{3} << 61;

struct CacheKey {
  using Bytes = std::array<char, 2 * sizeof(Word)>;

  // A row has `word_count` key words, 1 or 2. A key that fits them is encoded one-to-one. A longer
  // key requires 2, and its digest depends on `salt`.
  static CacheKey Encode(std::string_view key, size_t word_count, Word salt) {
    if (key.size() == word_count * sizeof(Word)) {
      // Plain loads, where a copy of variable length is a call and a stalled reload.
      Word head = 0;
      Word last = 0;
      std::memcpy(&head, key.data(), sizeof(Word));
      std::memcpy(&last, key.data() + key.size() - sizeof(Word), sizeof(Word));
      return EncodeWords(head, word_count == 1 ? 0 : last, kFullKeyTag);
    }
    return EncodeOtherSize(key, word_count, salt);
  }
  // The result points into `buffer`. Absent unless the words are a one-to-one encoding.
  std::optional<std::string_view> Decode(size_t word_count, Bytes& buffer) const {
    buffer = std::bit_cast<Bytes>(std::array{UnmixWord(hash) - MixTail(tail, tag), tail});
    const size_t capacity = word_count * sizeof(Word);
    if (tag == kFullKeyTag) return std::string_view(buffer.data(), capacity);
    const size_t size = static_cast<uint8_t>(buffer[capacity - 1]);
    if (tag != kShortKeyTag || size >= capacity) return std::nullopt;
    return std::string_view(buffer.data(), size);
  }

  bool operator==(const CacheKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const CacheKey& key) {
    return State::combine(std::move(state), key.hash, key.tail);
  }

  // Selects the row. With the other two words it determines the first eight bytes of the key.
  Word hash = 0;
  // The bytes after the first eight.
  Word tail = 0;
  Word tag = 0;

 private:
  // Keys that differ only in their tail or tag get different hashes.
  static Word MixTail(Word tail, Word tag) {
    return std::rotl(tail * kHashIncrement, 32) + tag + kHashIncrement;
  }
  static CacheKey EncodeWords(Word head, Word tail, Word tag) {
    return {MixWord(head + MixTail(tail, tag)), tail, tag};
  }
  static CacheKey EncodeOtherSize(std::string_view key, size_t word_count, Word salt);
};

// BLAKE2b-128 of `bytes`.
std::array<Word, 2> ComputeDigest(std::string_view bytes, Word salt);

}  // namespace capsule::services
