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
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "capsule/services/cache.h"

namespace capsule::services {

// A key as capsules carry it. The encoding is one-to-one.
struct CacheKey {
  using Bytes = std::array<char, kMaxCacheKeyBytes>;

  // `key` has at most kMaxCacheKeyBytes bytes.
  static CacheKey Encode(std::string_view key);
  // The result points into `buffer`. Absent when Encode cannot have produced these words.
  std::optional<std::string_view> Decode(Bytes& buffer) const;

  // Never 0. With the other two words it determines the first eight bytes.
  Word hash() const { return words[0]; }
  // The key's length, shifted past the low byte.
  Word tag() const { return words[1]; }
  // The bytes after the first eight.
  Word tail() const { return words[2]; }

  bool operator==(const CacheKey&) const = default;

  std::array<Word, 3> words{};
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
    return std::span(key.words).first(1 + shape_.key_bytes / sizeof(Word));
  }
  // A miss is forwarded with the row's state as its only result.
  const Program& GetReadProgram(bool admit) const { return *read_programs_[admit ? 1 : 0]; }
  const Program& GetWriteProgram() const { return *write_program_; }
  // Absent when `forward` did not come from a read program.
  std::optional<CacheMiss> ParseMiss(const Forward& forward) const;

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
  static std::optional<CacheRead> ParseHit(std::span<const Word> results);

 private:
  explicit CachePrograms(const CacheShape& shape);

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
