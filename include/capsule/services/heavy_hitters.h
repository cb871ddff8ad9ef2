// Heavy hitters: a count-min sketch and a table of the keys with the highest counts. An estimate is
// never below the key's count since the last reset, across resizes and moves. See docs/services.md.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/channel.h"
#include "capsule/client.h"

namespace capsule::services {

struct SketchShape;

// The secret on which the fingerprints of string keys depend.
using FingerprintKey = std::array<unsigned char, 16>;

inline constexpr uint32_t kDefaultSketchDepth = 3;
inline constexpr uint32_t kMaxSketchDepth = 8;

// Both values include the capsule that returned them.
struct KeyCount {
  uint64_t estimate = 0;
  // The exact sum of all weights since the last reset.
  uint64_t total = 0;
};

struct HeavyHitter {
  // For a string key, its fingerprint.
  uint64_t key = 0;
  uint64_t estimate = 0;
  std::optional<std::string> string_key{};

  bool operator==(const HeavyHitter&) const = default;
};

// The counts at one point of the allocation's capsule order.
class HeavyHitterReport {
 public:
  // For a snapshot from Client::AccessMemory or AccessMemoryAsync.
  static absl::StatusOr<HeavyHitterReport> FromSnapshot(MemorySnapshot snapshot);

  // At most `limit` keys, highest estimate first. Of the keys that share a row of the top-key
  // table, or shared one since the last reset, only the two whose Add returned the highest
  // estimates are certain to be listed, or one if there is no table "runner_up".
  std::vector<HeavyHitter> GetTopKeys(size_t limit) const;
  // A key with a higher count is in GetTopKeys(SIZE_MAX), unless a shrink has evicted it.
  uint64_t GetOmittedCountBound() const;
  uint64_t GetEstimate(uint64_t key) const;
  uint64_t GetEstimate(std::string_view key) const;
  uint64_t GetTotal() const;

 private:
  HeavyHitterReport(MemorySnapshot snapshot, std::optional<FingerprintKey> fingerprint_key)
      : snapshot_(std::move(snapshot)), fingerprint_key_(fingerprint_key) {}

  MemorySnapshot snapshot_;
  std::optional<FingerprintKey> fingerprint_key_;
};

// Thread-safe and copyable. Submit and Parse methods do not allocate.
class HeavyHitters {
 public:
  // The largest tables within `word_count` words, with at least one row each. `depth` is the number
  // of counters for each key. `key_bytes` is the length limit of string keys: at most
  // 8 * (16 - depth), or 0 for integer keys only. A top-key row gets a second key, in the table
  // "runner_up", unless the stages for that would limit the growth of the sketch.
  // With string keys, each call puts a new random FingerprintKey into a table's name.
  static absl::StatusOr<std::vector<TableSpec>> MakeTables(uint64_t word_count,
                                                           uint32_t depth = kDefaultSketchDepth,
                                                           uint32_t key_bytes = 0);
  // The word count at which an estimate exceeds its key's count by more than `error_fraction` of
  // the total with a probability of at most about e^-depth.
  static absl::StatusOr<uint64_t> GetWordCount(double error_fraction,
                                               uint32_t depth = kDefaultSketchDepth,
                                               uint32_t key_bytes = 0);
  // Fails unless the tables of `allocation` came from MakeTables.
  static absl::StatusOr<HeavyHitters> Open(const Allocation& allocation);

  // Weight 0 only reads the estimate. After a timeout the weight may or may not have been added.
  absl::StatusOr<KeyCount> Add(Channel& channel, uint64_t key, uint32_t weight = 1) const;
  // Returns false when the channel is full.
  [[nodiscard]] bool SubmitAdd(Channel& channel, uint64_t key, uint32_t weight, uint64_t tag) const;
  // The same for a string key, which is counted by its 64-bit fingerprint.
  absl::StatusOr<KeyCount> Add(Channel& channel, std::string_view key, uint32_t weight = 1) const;
  absl::Status SubmitAdd(Channel& channel, std::string_view key, uint32_t weight,
                         uint64_t tag) const;
  // Fails if `key` is too long for the tables.
  absl::Status ValidateKey(std::string_view key) const;
  static absl::StatusOr<KeyCount> ParseReply(const Completion& completion);

  // With `reset`, every capsule is counted either in this report or after it, never in both. The
  // next such call on this object or a copy repeats one that ended with kUnavailable, and returns
  // its report. The switch keeps that for at least 60 s. `epoch` defaults to the adopted one.
  absl::StatusOr<HeavyHitterReport> Read(Client& client, bool reset = false,
                                         std::optional<uint32_t> epoch = {}) const;

  const Allocation& GetAllocation() const { return allocation_; }

 private:
  struct UnansweredResets;

  HeavyHitters(Allocation allocation, const SketchShape& shape);

  absl::StatusOr<MemorySnapshot> TakeSnapshotAndClear(Client& client, uint32_t epoch) const;
  const Program& GetProgram(uint32_t weight) const {
    return weight == 0 ? *read_program_ : *add_program_;
  }

  Allocation allocation_;
  uint32_t key_word_count_;
  std::optional<FingerprintKey> fingerprint_key_;
  Word row_tag_;
  const Program* add_program_;
  // Leaves the top keys alone.
  const Program* read_program_;
  std::shared_ptr<UnansweredResets> unanswered_resets_;
};

}  // namespace capsule::services
