// The capsules of the key cache.
//
// The first table starts with the generation of the current origin (cache_control.h). A row of
// the last is [key hash, key tail (two key words only), state, value words]. The state is either
//
//   a lease: a nonce from the switch, or
//   the key's tag + the origin's generation + the expiry time, with a code in the low bits.
//
// A read subtracts the tag, the generation and the switch's time, so one comparison rejects a
// lease, another tag, a value of an earlier origin and an expired value.
//
// A wide cache has a table of seeds in between. A capsule adds the seed of its key's bucket to both
// key words, so the origin can move the keys of a bucket to other rows. A seed only rises, also in
// a resize, so no key returns to a row that its invalidations have missed.
//
// A fill succeeds only while the row still holds the lease that the miss returned, and an
// invalidation replaces the lease or value by a new lease. An origin stays linearizable if it
// follows two rules:
//
// 1. To write, register the key as being written, invalidate it, wait for the acknowledgement,
//    change the store and only then deregister the key.
// 2. To fill, obtain the lease, then check that the key is not registered, then read the store.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/status.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "capsule/services/cache.h"
#include "services/cache_key.h"
#include "services/tables.h"

namespace capsule::services {

// The code of a state: 0 for a key that does not exist, else the value's size + 1. The code of a
// chunk is its index.
inline constexpr Word kStateCodeMask = 0x7ff;

// The bits of a key's hash from this one on select its bucket, so the keys of a bucket have
// unrelated rows.
inline constexpr int kBucketShift = 24;

// Nonces have the top bit set and valid states do not.
constexpr bool IsLease(Word state) { return (state >> 63) != 0; }

// The words that a miss forwards, and the first three also answer an invalidation.
enum MissWord : uint8_t {
  // The state of the key's row, 0 when the key has no row, or kMissingChunkState.
  kMissState,
  kMissGeneration,
  // The switch's time in microseconds.
  kMissTime,
  // Admitted reads only. It has replaced the state if that was below the key's tag + the generation
  // + the time. For Admission::kByOrigin it is no lease, but the low 63 bits of the hash of the
  // client's previous key.
  kMissNewLease,
  // Only for Admission::kByOrigin, in a layout with seeds.
  kMissSeed,
  kMissWordCount,
};
inline constexpr Word kMissingChunkState = 1;

// A read adds its client's timeout, in these units, to the key's tag. That ends a value's lifetime
// up to 2 ms early. The default timeout is 0, so that it needs no tag where the key has none.
inline constexpr std::chrono::milliseconds kReadTimeoutUnit{32};

constexpr Word EncodeReadTimeout(std::chrono::milliseconds timeout) {
  if (timeout == ChannelOptions().timeout) return 0;
  return std::clamp<Word>(timeout / kReadTimeoutUnit, 1, kStateCodeMask);
}

// For a timeout in milliseconds.
constexpr std::chrono::milliseconds DecodeTimeout(Word word) {
  return std::chrono::milliseconds(std::min<Word>(word, UINT32_MAX));
}

// For kUploadedValue the payload has the ID of a transfer in place of the value.
enum ValueKind : uint8_t { kNoValue, kInlineValue, kUploadedValue };

// The first argument of a write. The second is the client's timeout in milliseconds. The payload is
// the key and then the value. The switch forwards the generation.
struct WriteHeader {
  Word value_kind : 8;
  Word key_size : 8;
  // 0: the value does not expire.
  Word ttl_ms : 48;
};

inline bool IsCacheWrite(const Forward& forward) { return forward.words.size() == 1; }

// A value over kMaxCapsuleValueBytes travels in parts of that size, each in a capsule with these
// arguments. The client chooses the ID of an upload, and the origin that of a download.
enum PartArgument : uint8_t {
  kPartTransferId,
  kPartIndex,
  kPartValueSize,
  kPartIsUpload,
  kPartTimeout,
  kPartArgumentCount,
};

inline bool IsCachePart(const Forward& forward) {
  return forward.arguments.size() == kPartArgumentCount;
}

constexpr size_t CountParts(size_t value_size) {
  return (value_size + kMaxCapsuleValueBytes - 1) / kMaxCapsuleValueBytes;
}

constexpr std::string_view GetPart(std::string_view value, size_t index) {
  return value.substr(index * kMaxCapsuleValueBytes, kMaxCapsuleValueBytes);
}

// The first result word of an origin's reply. The payload is the value or an error message.
enum OriginCode : uint8_t {
  kOriginOk,
  kOriginAbsent,
  kOriginAborted,
  kOriginFailed,
  // The value's size and the ID of its download follow.
  kOriginLarge,
  // The part's index follows. The payload is the part of a download.
  kOriginPart,
  // For a part: its transfer waits for room, so send it again. For a write: it was not applied,
  // because the origin lacks a part, so upload the value again.
  kOriginRetry,
};

inline constexpr size_t kMaxErrorBytes = 256;

// kOriginFailed for anything but a reply of the origin.
OriginCode GetOriginCode(const Completion& completion);
// For a completion that is neither a row nor has the expected code.
absl::Status MakeOriginError(const Completion& completion);

inline absl::Status MakeLeaseError() {
  return absl::UnavailableError(
      "without the switch, the origin cannot tell that its value is current");
}

inline absl::Status CheckValueSize(std::string_view value) {
  if (value.size() <= kMaxOriginValueBytes) return absl::OkStatus();
  return MakeInvalidArgument("the value has {} bytes, but the limit is {}", value.size(),
                             kMaxOriginValueBytes);
}

// A row that the switch returned. The view points into the completion.
struct CacheRow {
  static std::optional<CacheRow> Parse(const Completion& completion) {
    const std::span<const Word> results = completion.results;
    if (completion.outcome != Outcome::kReplied || results.size() < 2) return std::nullopt;
    return CacheRow{
        static_cast<uint32_t>(results[0] & kStateCodeMask),
        {reinterpret_cast<const char*>(&results[1]), results.size_bytes() - sizeof(Word)}};
  }

  bool HasValue() const { return code != 0; }
  size_t GetValueSize() const { return code - 1; }
  // The value continues in chunks.
  bool IsHead() const { return code > bytes.size() + 1; }

  uint32_t code = 0;
  // All value words.
  std::string_view bytes;
};

// Takes the capsules for one allocation.
class CapsuleSink {
 public:
  // As Channel::Submit.
  [[nodiscard]] virtual bool Submit(const Program& program, const Request& request) = 0;

 protected:
  ~CapsuleSink() = default;
};

class ChannelSink final : public CapsuleSink {
 public:
  ChannelSink(Channel& channel, const Allocation& allocation)
      : channel_(channel), allocation_(allocation) {}

  bool Submit(const Program& program, const Request& request) override {
    return channel_.Submit(allocation_, program, request);
  }

 private:
  Channel& channel_;
  const Allocation& allocation_;
};

// A program with its request, which expects a reply.
struct CacheCapsule {
  using Arguments = std::array<Word, kPartArgumentCount>;

  Request MakeRequest(uint64_t tag) const {
    return {.arguments = std::span(arguments).first(argument_count),
            // A copy would be one wide load of two recent stores, which stalls.
            .payload = {payload.data(), payload.size()},
            .tag = tag,
            .idempotent = idempotent,
            .bypass = bypass,
            .is_follow_up = is_follow_up};
  }
  [[nodiscard]] bool Submit(Channel& channel, const Allocation& allocation, uint64_t tag) const {
    return channel.Submit(allocation, *program, MakeRequest(tag));
  }
  [[nodiscard]] bool Submit(CapsuleSink& sink, uint64_t tag) const {
    return sink.Submit(*program, MakeRequest(tag));
  }
  Completion Call(Channel& channel, const Allocation& allocation) const {
    return channel.Call(allocation, *program, MakeRequest(0));
  }

  const Program* program = nullptr;
  Arguments arguments{};
  size_t argument_count = 0;
  std::string_view payload{};
  bool idempotent = true;
  Bypass bypass = Bypass::kNever;
  bool is_follow_up = false;
};

// A compare-and-swap of one word of the first table.
struct ControlSwap {
  uint32_t index = 0;
  Word expected = 0;
  Word desired = 0;
};

enum class ReadMode : uint8_t {
  // The head of a wide value is a miss.
  kSingleRow,
  // The head of a wide value is returned.
  kHead,
  // Always a miss, for a value that lacks a chunk.
  kRefetch,
};

enum class Admission : uint8_t {
  kNone,
  // A miss takes the row from another key.
  kImmediate,
  // After a miss the origin may give the row to the key.
  kByOrigin,
};

// The programs of one shape. Each Submit method returns false when the sink is full.
class CachePrograms {
 public:
  // `layout` is a result of FindCacheLayout. The result lives until the process ends. Thread-safe.
  static const CachePrograms& Get(const CacheLayout& layout);

  const CacheLayout& GetShape() const { return layout_; }

  // Requires key.size() <= GetShape().key_bytes.
  CacheKey EncodeKey(std::string_view key, Word salt) const {
    return CacheKey::Encode(key, key_word_count_, salt);
  }
  // The key of a forwarded read, and its text, which points into `buffer` or the forward.
  std::optional<std::string_view> ParseKey(const Forward& forward, CacheKey& key,
                                           CacheKey::Bytes& buffer) const;
  // Of a forwarded read or write.
  std::chrono::milliseconds GetClientTimeout(const Forward& forward) const;

  // A miss is forwarded with the MissWords.
  // Without the switch the origin gets no words. Its store is never behind the switch.
  // Admission::kByOrigin requires two key words.
  CacheCapsule MakeRead(const CacheKey& key, std::string_view key_text, ReadMode mode,
                        Admission admission, Word previous_key_hash = 0,
                        std::chrono::milliseconds timeout = ChannelOptions().timeout) const {
    const bool has_sample = admission == Admission::kByOrigin;
    const Word tag = key.tag + EncodeReadTimeout(timeout);
    const bool has_tag = tag != kFullKeyTag || has_sample;
    const Word sample = previous_key_hash << 1 >> 1;
    return {read_programs_[GetReadIndex(mode, admission, has_tag)],
            has_sample ? CacheCapsule::Arguments{key.hash, key.tail, sample, tag}
                       : GetKeyWords({key.hash, key.tail, tag}),
            key_word_count_ + size_t{has_tag} + size_t{has_sample},
            key.tag == kDigestKeyTag ? key_text : std::string_view(),
            /*idempotent=*/true,
            Bypass::kIfUnavailable};
  }
  CacheCapsule MakeWrite(WriteHeader header, std::chrono::milliseconds timeout,
                         std::string_view payload) const {
    return {write_program_,
            {std::bit_cast<Word>(header), static_cast<Word>(timeout.count())},
            2,
            payload,
            /*idempotent=*/false};
  }
  // `payload` is empty for a download.
  CacheCapsule MakePart(const CacheCapsule::Arguments& arguments, std::string_view payload) const {
    return {part_program_, arguments,           kPartArgumentCount,
            payload,       /*idempotent=*/true, Bypass::kIfUnavailable};
  }
  // The reply has the new lease or 0, the generation, and the time.
  CacheCapsule MakeInvalidation(const CacheKey& key) const {
    return {.program = invalidation_program_,
            .arguments = {key.hash, key.tail},
            .argument_count = key_word_count_,
            .is_follow_up = true};
  }
  // An invalidation that also executes `swap`, and returns the word that it found instead of the
  // generation.
  [[nodiscard]] bool SubmitRegistration(CapsuleSink& sink, const CacheKey& key,
                                        const ControlSwap& swap, uint64_t tag) const;
  // `deadline` is the generation + the expiry time. `value` must fit the shape; absent: the key
  // does not exist. Each capsule completes with Outcome::kSent.
  [[nodiscard]] bool SubmitFill(CapsuleSink& sink, const CacheKey& key, Word lease, Word deadline,
                                std::optional<std::string_view> value, uint32_t placement,
                                uint64_t tag) const;
  // Gives `key` its row with a new lease, which its next miss brings to the origin. Raises its
  // bucket's seed to `seed` first. Completes like a fill.
  [[nodiscard]] bool SubmitAdmission(CapsuleSink& sink, const CacheKey& key, Word seed,
                                     uint64_t tag) const;

  // Entries without a lease, a generation or an expiry time: chunks, and the values of a client
  // that is the only user of its cache and validates them itself. A lookup that misses returns no
  // row. A store takes the key's row, and completes like a fill.
  CacheCapsule MakeLookup(const CacheKey& key) const {
    return {lookup_program_, GetKeyWords(key), key_word_count_ + 1};
  }
  [[nodiscard]] bool SubmitStore(CapsuleSink& sink, const CacheKey& key, std::string_view value,
                                 Word salt, uint32_t placement, uint64_t tag) const;

 private:
  // The arguments of a fill or store that precede the value: the key's hash, the lease or the key's
  // tail, and the new state.
  using RowHeader = std::array<Word, 3>;

  explicit CachePrograms(const CacheLayout& layout);

  static constexpr size_t GetReadIndex(ReadMode mode, Admission admission, bool has_tag) {
    return static_cast<size_t>(mode) * 6 + size_t{has_tag} * 3 + static_cast<size_t>(admission);
  }
  CacheCapsule::Arguments GetKeyWords(const CacheKey& key) const {
    return {key.hash, key_word_count_ == 1 ? key.tag : key.tail, key.tag};
  }
  // Sends any chunks of `value`, and then its first row with `program`.
  bool SubmitValue(CapsuleSink& sink, const Program& program, const RowHeader& header,
                   std::string_view value, Word salt, uint32_t placement, uint64_t tag) const;

  CacheLayout layout_;
  size_t key_word_count_;
  std::array<const Program*, 18> read_programs_{};
  const Program* write_program_;
  const Program* part_program_;
  const Program* invalidation_program_;
  const Program* registration_program_;
  const Program* admission_program_;
  const Program* fill_program_;
  const Program* lookup_program_;
  const Program* store_program_;
};

}  // namespace capsule::services
