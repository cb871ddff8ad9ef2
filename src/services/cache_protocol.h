// The capsules of the key cache.
//
// A row is [hash, key tail (16-byte keys only), state, value words]. The state is either the key's
// tag plus a length, or a lease: a nonce from the switch. A fill succeeds only while the row still
// holds the lease that the miss returned, and an invalidation replaces the lease or value by a new
// lease. An origin stays linearizable if it follows two rules:
//
// 1. To write, register the key as being written, invalidate it, wait for the acknowledgement,
//    change the store and only then deregister the key.
// 2. To fill, obtain the lease, then check that the key is not registered, then read the store.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "capsule/services/cache.h"
#include "services/hash.h"

namespace capsule::services {

// The low byte of a valid state is the value's length, or this for a key that does not exist.
inline constexpr Word kAbsentLength = 0xff;

// A key as capsules carry it. The encoding is one-to-one.
struct CacheKey {
  using Bytes = std::array<char, kMaxCacheKeyBytes>;

  // `key` has at most kMaxCacheKeyBytes bytes.
  static CacheKey Encode(std::string_view key) {
    std::array<Word, 2> padded{};
    if (key.size() == sizeof(Word) || key.size() == sizeof(padded)) {
      // Plain loads, where a copy of variable length is a call and a stalled reload.
      Word head = 0;
      Word last = 0;
      std::memcpy(&head, key.data(), sizeof(Word));
      std::memcpy(&last, key.data() + key.size() - sizeof(Word), sizeof(Word));
      return EncodeWords(head, key.size() == sizeof(Word) ? 0 : last, key.size());
    }
    key.copy(reinterpret_cast<char*>(padded.data()), kMaxCacheKeyBytes);
    return EncodeWords(padded[0], padded[1], key.size());
  }
  // The result points into `buffer`. Absent when Encode cannot have produced these words.
  std::optional<std::string_view> Decode(Bytes& buffer) const {
    const size_t length = ((tag() & ~kZeroHashFlag) >> kTagShift) - 1;
    if (length > kMaxCacheKeyBytes) return std::nullopt;
    const Word mixed = (tag() & kZeroHashFlag) != 0 ? 0 : hash();
    buffer = std::bit_cast<Bytes>(std::array{UnmixWord(mixed) - MakeSalt(tail(), length), tail()});
    const std::string_view key(buffer.data(), length);
    const CacheKey encoded = Encode(key);
    if (encoded.hash() != hash() || encoded.tag() != tag() || encoded.tail() != tail())
      return std::nullopt;
    return key;
  }

  // Never 0. With the other two words it determines the first eight bytes.
  Word hash() const { return words[0]; }
  // The key's length, shifted past the low byte.
  Word tag() const { return words[1]; }
  // The bytes after the first eight.
  Word tail() const { return words[2]; }

  bool operator==(const CacheKey&) const = default;

  std::array<Word, 3> words{};

 private:
  static constexpr int kTagShift = 8;
  // Set in the tag of a key whose hash would be 0 and is stored as 1.
  static constexpr Word kZeroHashFlag = Word{0x80} << kTagShift;

  // Keys that differ only in their tail or length get different hashes.
  static Word MakeSalt(Word tail, size_t length) {
    return std::rotl(tail * kHashIncrement, 32) + (length + 1) * kHashIncrement;
  }

  static CacheKey EncodeWords(Word head, Word tail, size_t length) {
    const Word hash = MixWord(head + MakeSalt(tail, length));
    const Word tag = (length + 1) << kTagShift;
    return {{hash == 0 ? 1 : hash, hash == 0 ? tag | kZeroHashFlag : tag, tail}};
  }
};

// The arguments of a write. The value is the payload.
enum WriteWord : uint8_t {
  kWriteHash,
  kWriteTag,
  kWriteTail,
  kWriteWriterId,
  kWriteSequence,
  kWriteHasValue,
  kWriteWordCount,
};

// The only result word of an origin's reply. The payload is the value or an error message.
enum OriginCode : uint8_t { kOriginOk, kOriginAbsent, kOriginAborted, kOriginFailed };

// Nonces have the top bit set and valid states do not.
constexpr bool IsLease(Word state) { return (state >> 63) != 0; }

struct CacheMiss {
  CacheKey key{};
  // The state of the key's row, which may be a lease, or 0 when the key has no row.
  Word state = 0;
};

// The programs of one shape. Each Submit method returns false when the channel is full.
class CachePrograms {
 public:
  // The result lives until the process ends. Both widths are multiples of 8. Thread-safe.
  static const CachePrograms& Get(const CacheShape& shape);

  const CacheShape& GetShape() const { return shape_; }

  // The words of `key` that the shape uses. The result points into `key`.
  std::span<const Word> GetKeyArguments(const CacheKey& key) const {
    return std::span(key.words).first(GetKeyWordCount());
  }
  // A miss is forwarded with the row's state as its only result.
  const Program& GetReadProgram(bool admit) const {
    return *read_programs_[static_cast<size_t>(admit)];
  }
  const Program& GetWriteProgram() const { return *write_program_; }
  // Absent when `forward` did not come from a read program.
  std::optional<CacheMiss> ParseMiss(const Forward& forward) const {
    const std::span<const Word> words = forward.arguments;
    if (forward.words.size() != 1 || words.size() != GetKeyWordCount()) return std::nullopt;
    return CacheMiss{{{words[0], words[1], words.size() > 2 ? words[2] : 0}}, forward.words[0]};
  }

  // For a client that is the only user of its cache and validates each value itself. A lookup that
  // misses returns [state]. A store takes the key's row without a lease, and completes like a fill.
  [[nodiscard]] bool SubmitLookup(Channel& channel, const Allocation& allocation,
                                  const CacheKey& key, uint64_t tag) const;
  [[nodiscard]] bool SubmitStore(Channel& channel, const Allocation& allocation,
                                 const CacheKey& key, std::string_view value, uint64_t tag) const;

  // The reply is [state]: the new lease, or 0 when the key has no row.
  [[nodiscard]] bool SubmitInvalidation(Channel& channel, const Allocation& allocation,
                                        const CacheKey& key, uint64_t tag) const;
  // Completes with Outcome::kSent. `value` must fit the shape. Absent: the key does not exist.
  bool SubmitFill(Channel& channel, const Allocation& allocation, const CacheKey& key, Word lease,
                  std::optional<std::string_view> value, uint64_t tag) const;

  // For Outcome::kReplied. Absent unless `results` are those of a hit.
  static std::optional<CacheRead> ParseHit(std::span<const Word> results) {
    if (results.size() < 2) return std::nullopt;
    const size_t length = results[0] & 0xff;
    if (length == kAbsentLength) return CacheRead{.hit = true};
    if (length > results.size_bytes() - sizeof(Word)) return std::nullopt;
    return CacheRead{std::string_view(reinterpret_cast<const char*>(&results[1]), length), true};
  }

 private:
  explicit CachePrograms(const CacheShape& shape);

  size_t GetKeyWordCount() const { return 1 + shape_.key_bytes / sizeof(Word); }

  // The arguments of `program` are the key's hash, `second_word`, the new state and the value.
  bool SubmitValue(Channel& channel, const Allocation& allocation, const Program& program,
                   const CacheKey& key, Word second_word, std::optional<std::string_view> value,
                   uint64_t tag) const;

  CacheShape shape_;
  // Indexed by whether the read admits.
  std::array<const Program*, 2> read_programs_;
  const Program* lookup_program_;
  const Program* store_program_;
  const Program* write_program_;
  const Program* invalidation_program_;
  const Program* fill_program_;
};

}  // namespace capsule::services
