// The client of a key cache. A read is answered by the switch or, on a miss, by the origin. A write
// always goes to the origin. Reads and writes of one key are linearizable. See docs/services.md.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/channel.h"

namespace capsule::services {

inline constexpr uint32_t kMaxCacheKeyBytes = 250;
// The widest value that a switch holds.
inline constexpr uint32_t kMaxCacheValueBytes = 1024;
// The widest value that fits one row, and so one capsule to the switch. The rows of a cache with a
// larger CacheShape::value_bytes hold 8 bytes less.
inline constexpr uint32_t kMaxCacheRowBytes = 128;
// The widest value that fits one capsule to or from the origin.
inline constexpr uint32_t kMaxCapsuleValueBytes = 1024;
// The widest value that passes through the origin.
inline constexpr uint32_t kMaxOriginValueBytes = 1 << 20;
inline constexpr std::chrono::days kMaxCacheTtl{3650};

// The largest keys and values. Smaller ones give more rows in the same memory.
struct CacheShape {
  // Rounded up to 8 or to kMaxCacheKeyBytes. 8 saves one word of each row, if value_bytes is at
  // most kMaxCacheRowBytes.
  uint32_t key_bytes = kMaxCacheKeyBytes;
  // Rounded up to a multiple of 8, or beyond kMaxCacheRowBytes to kMaxCacheValueBytes. Wider values
  // are served by the origin every time.
  uint32_t value_bytes = kMaxCacheValueBytes;

  bool operator==(const CacheShape&) const = default;
};

// On a miss, a read that is admitted takes the row from its current key. If value_bytes exceeds
// kMaxCacheRowBytes and neither option is set, the origin admits keys instead, by their reads and
// sizes.
struct CacheOptions {
  // Also admits this fraction of all reads. It warms a cold cache sooner, but is off because it
  // costs fills and lowers the final hit ratio. Raise it for a short-lived client, or when keys are
  // rarely read twice by one client. See journal/cache-admission.md.
  double admission_probability = 0;
  // A read is admitted when its key is among about this many that were read last. One byte each, at
  // most 2^24. 0 disables it. The default is 4,096, or one for each 64 words of a larger cache.
  std::optional<uint32_t> repeat_window{};
  // Reports each read to the origin, for Cache::EstimateHitRatios. It is off because it costs a
  // socket, a capsule for every 128 reads, and time and memory at the origin. Turn it on to choose
  // a size. It is always on for an elastic allocation. See journal/cache-hit-ratios.md.
  bool sample_reads = false;
};

struct HitRatioEstimate {
  // As for Cache::MakeTables.
  uint64_t word_count = 0;
  // The share of recent reads that a cache of that size would have answered.
  double hit_ratio = 0;
};

// `value` is valid as long as the Completion or CacheOperation that it came from.
struct CacheRead {
  // Absent when the key does not exist.
  std::optional<std::string_view> value{};
  // The switch answered.
  bool hit = false;
};

enum class Admission : uint8_t;
class AdmissionPolicy;
class CachePrograms;
class CacheSteps;
class ReadSampler;

// A read or write of any size, for a caller with an event loop. It runs in steps: submit each
// capsule of the current step, pass their completions to HandleCompletion, and repeat until no
// capsule is left. A small item needs one step of one capsule. Not thread-safe.
class CacheOperation {
 public:
  CacheOperation(CacheOperation&&) noexcept;
  CacheOperation& operator=(CacheOperation&&) noexcept;
  ~CacheOperation();

  // Of the current step. 0 when the operation has ended.
  uint32_t GetCapsuleCount() const;
  // Requires index < GetCapsuleCount(). kResourceExhausted, with no completion, for a full channel.
  absl::Status SubmitCapsule(Channel& channel, uint32_t index, uint64_t tag) const;
  // Returns true when this completion ends the step.
  bool HandleCompletion(const Completion& completion);
  // Runs the remaining steps and waits for them. It sends throttled capsules again, until none has
  // passed for the channel's timeout.
  void Run(Channel& channel);

  // Requires that the operation has ended. A write has no value, and the errors of ParseWrite.
  absl::StatusOr<CacheRead> GetResult() const;

 private:
  friend class Cache;
  friend class CacheJob;
  CacheOperation(Allocation allocation, std::unique_ptr<CacheSteps> steps);

  Allocation allocation_;
  // Of every step: the adopted one when the operation was prepared.
  uint32_t epoch_;
  std::unique_ptr<CacheSteps> steps_;
};
using CacheReadOperation = CacheOperation;

// Not thread-safe: open one for each thread. Submit and Parse methods do not allocate. Endpoint 0
// of the allocation is the origin.
class Cache {
 public:
  // The tables of the largest cache within `word_count` words, with at least one row.
  static absl::StatusOr<std::vector<TableSpec>> MakeTables(uint64_t word_count,
                                                           const CacheShape& shape = {});
  // Fails unless the tables of `allocation` came from MakeTables. For a shard, each method refuses
  // the keys of the other shards.
  static absl::StatusOr<Cache> Open(const Allocation& allocation, const CacheOptions& options = {});

  // Returns nothing when the key does not exist.
  absl::StatusOr<std::optional<std::string>> Get(Channel& channel, std::string_view key);
  // The key expires after `ttl`; 0 means never. The errors are those of ParseWrite.
  absl::Status Put(Channel& channel, std::string_view key, std::string_view value,
                   std::chrono::milliseconds ttl = {});
  absl::Status Delete(Channel& channel, std::string_view key);
  // Call after changing `key` directly in the store. Once this has succeeded, reads return the
  // store's new value. Repeat it after an error.
  absl::Status Invalidate(Channel& channel, std::string_view key) const;

  // Asks the origin, in ascending order of size. kFailedPrecondition until a client with
  // CacheOptions::sample_reads has read from that origin.
  absl::StatusOr<std::vector<HitRatioEstimate>> EstimateHitRatios(Channel& channel) const;

  // Get without waiting. The key is copied.
  absl::StatusOr<CacheOperation> PrepareRead(std::string_view key);
  // Put or, for an absent `value`, Delete without waiting. Both are copied.
  absl::StatusOr<CacheOperation> PrepareWrite(std::string_view key,
                                              std::optional<std::string_view> value,
                                              std::chrono::milliseconds ttl = {}) const;

  // Each sends one capsule and has one completion, so the origin answers SubmitRead for a value
  // of several rows, and neither carries one over kMaxCapsuleValueBytes. They fail, with no
  // completion, for an oversized key or value (kInvalidArgument) and for a full channel
  // (kResourceExhausted). An absent `value` deletes the key.
  absl::Status SubmitRead(Channel& channel, std::string_view key, uint64_t tag);
  absl::Status SubmitWrite(Channel& channel, std::string_view key,
                           std::optional<std::string_view> value, uint64_t tag,
                           std::chrono::milliseconds ttl = {});
  // ToStatus gives the result of its completion.
  absl::Status SubmitInvalidation(Channel& channel, std::string_view key, uint64_t tag) const;

  // The errors with which the other methods refuse their arguments. Thread-safe.
  absl::Status CheckKey(std::string_view key) const;
  absl::Status CheckWrite(std::string_view key, std::optional<std::string_view> value,
                          std::chrono::milliseconds ttl) const;

  // Optional, and thread-safe. Hides the CPU cache miss of a SubmitRead that follows shortly.
  void PrefetchRead(std::string_view key) const;

  static absl::StatusOr<CacheRead> ParseRead(const Completion& completion);
  // kAborted: the origin did not apply the write. After any other error the outcome is unknown.
  static absl::Status ParseWrite(const Completion& completion);

  const Allocation& GetAllocation() const { return allocation_; }
  CacheShape GetShape() const;

 private:
  Cache(Allocation allocation, const CachePrograms& programs, const CacheOptions& options);

  // Also returns the hash of the previous key, if the origin admits keys.
  std::pair<Admission, Word> ChooseAdmission(Word key_hash);
  absl::Status SubmitCheckedRead(Channel& channel, std::string_view key, uint64_t tag);
  absl::Status Write(Channel& channel, std::string_view key, std::optional<std::string_view> value,
                     std::chrono::milliseconds ttl) const;

  Allocation allocation_;
  // Salts the digests of long keys.
  AllocationId allocation_id_;
  const CachePrograms* programs_;
  // As in AllocationSpec.
  uint16_t shard_count_ = 0;
  uint16_t shard_index_ = 0;
  // A read of a shorter key needs neither CheckKey nor a sample.
  uint32_t plain_key_limit_ = 0;
  // Null if the origin admits keys.
  std::shared_ptr<AdmissionPolicy> admission_policy_;
  // The random state of the policy, or without one the hash of the last key that was read.
  uint64_t admission_state_;
  // Null without CacheOptions::sample_reads.
  std::shared_ptr<ReadSampler> sampler_;
};

}  // namespace capsule::services
