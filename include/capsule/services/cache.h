// The client of a key cache. A read is answered by the switch or, on a miss, by the origin. A write
// always goes to the origin. Reads and writes of one key are linearizable. See docs/services.md.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/channel.h"

namespace capsule::services {

inline constexpr uint32_t kMaxCacheKeyBytes = 16;
// The widest value that a switch holds.
inline constexpr uint32_t kMaxCacheValueBytes = 128;
// The widest value that fits a capsule to or from the origin.
inline constexpr uint32_t kMaxOriginValueBytes = 1024;

// Both widths are rounded up to a multiple of 8. A row has one word more than their sum.
struct CacheShape {
  uint32_t key_bytes = kMaxCacheKeyBytes;
  // Wider values are served by the origin every time.
  uint32_t value_bytes = kMaxCacheValueBytes;

  bool operator==(const CacheShape&) const = default;
};

// On a miss, a read that is admitted takes the row from its current key.
struct CacheOptions {
  // Also admits this fraction of all reads. It warms a cold cache sooner, but is off because it
  // costs fills and lowers the final hit ratio. Raise it for a short-lived client, or when keys are
  // rarely read twice by one client. See journal/cache-admission.md.
  double admission_probability = 0;
  // A read is admitted when its key is among about this many that were read last. One byte each, at
  // most 2^24. 0 disables it.
  uint32_t repeat_window = 4096;
};

// `value` is valid as long as the Completion that it was parsed from.
struct CacheRead {
  // Absent when the key does not exist.
  std::optional<std::string_view> value{};
  // The switch answered.
  bool hit = false;
};

class AdmissionPolicy;
class CachePrograms;

// Not thread-safe: open one for each thread. Submit and Parse methods do not allocate. Endpoint 0
// of the allocation is the origin.
class Cache {
 public:
  // The tables of the largest cache within `word_count` words, with at least one row.
  static absl::StatusOr<std::vector<TableSpec>> MakeTables(uint64_t word_count,
                                                           const CacheShape& shape = {});
  // Fails unless the tables of `allocation` came from MakeTables.
  static absl::StatusOr<Cache> Open(const Allocation& allocation, const CacheOptions& options = {});

  // A copy would reuse the sequence numbers of writes.
  Cache(Cache&&) = default;
  Cache& operator=(Cache&&) = default;

  // Returns nothing when the key does not exist.
  absl::StatusOr<std::optional<std::string>> Get(Channel& channel, std::string_view key);
  // The errors are those of ParseWrite.
  absl::Status Put(Channel& channel, std::string_view key, std::string_view value);
  absl::Status Delete(Channel& channel, std::string_view key);

  // These fail, with no completion, for an oversized key or value (kInvalidArgument) and for a full
  // channel (kResourceExhausted). An absent `value` deletes the key.
  absl::Status SubmitRead(Channel& channel, std::string_view key, uint64_t tag);
  absl::Status SubmitWrite(Channel& channel, std::string_view key,
                           std::optional<std::string_view> value, uint64_t tag);

  // Optional, and thread-safe. Hides the CPU cache miss of a SubmitRead that follows shortly.
  void PrefetchRead(std::string_view key) const;

  static absl::StatusOr<CacheRead> ParseRead(const Completion& completion);
  // kAborted: the origin did not apply the write. After any other error the outcome is unknown.
  static absl::Status ParseWrite(const Completion& completion);

  const Allocation& GetAllocation() const { return allocation_; }
  CacheShape GetShape() const;

 private:
  Cache(Allocation allocation, const CachePrograms& programs, const CacheOptions& options);

  const Program& SelectReadProgram(Word key_hash);
  absl::Status Write(Channel& channel, std::string_view key, std::optional<std::string_view> value);

  Allocation allocation_;
  const CachePrograms* programs_;
  std::shared_ptr<AdmissionPolicy> admission_policy_;
  // Random. With the sequence number it lets the origin drop duplicates of a write.
  uint64_t writer_id_;
  uint64_t write_sequence_ = 0;
  uint64_t random_state_;
};

}  // namespace capsule::services
