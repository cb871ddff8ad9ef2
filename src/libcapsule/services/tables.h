// What the services share: the names and sizes of their tables, and their assembled programs.
//
// The tables describe the service and its parameters, so a client needs only the allocation.
#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/program.h"
#include "capsule/services/cache.h"
#include "capsule/services/heavy_hitters.h"

namespace capsule::services {

// The rows of a cache's first table, which cache_control.h describes.
inline constexpr uint32_t kCacheControlWordCount = kBlockWords;

struct CacheLayout : CacheShape {
  // The value bytes of one row.
  uint32_t GetRowBytes() const {
    return std::min<uint32_t>(value_bytes, kMaxCacheRowBytes - (has_seeds ? sizeof(Word) : 0));
  }

  // With the seed.
  uint32_t CountRowWords() const;
  uint64_t CountWords(uint32_t row_count) const {
    return kCacheControlWordCount + uint64_t{row_count} * CountRowWords();
  }

  // Whether the table "seeds" lets the origin choose the rows of keys. Its stage is that of the
  // last value word. Requires value_bytes > kMaxCacheRowBytes.
  bool has_seeds = false;
};

// Cache::MakeTables, which gives every wide cache seeds.
absl::StatusOr<std::vector<TableSpec>> MakeCacheTables(uint64_t word_count,
                                                       const CacheLayout& layout);

struct SketchShape {
  uint32_t depth;
  uint32_t key_word_count;
  // Whether each top-key row has a second key.
  bool has_runner_up = false;
  // For string keys. It is part of the name of the table "sketch", so a snapshot has it too.
  std::optional<FingerprintKey> fingerprint_key{};
};

// Each returns the parameter that MakeTables was given, or nothing for other tables.
std::optional<CacheLayout> FindCacheLayout(const std::vector<TableSpec>& tables);
std::optional<SketchShape> FindSketchShape(std::vector<TableSpec> tables);
bool AreLoadBalancerTables(const std::vector<TableSpec>& tables);

// The error of an Open call on an allocation with other tables.
absl::Status MakeWrongTablesError(const Allocation& allocation, std::string_view class_name);

// The error of a Submit call on a channel that has ChannelOptions::max_pending capsules.
absl::Status MakeChannelFullError();

// Assembles `source`, which must be valid. The result lives until the process ends, and equal
// sources share it, so a datagram carries the program once for all allocations. Thread-safe.
const Program& GetSharedProgram(const std::string& source);

}  // namespace capsule::services
