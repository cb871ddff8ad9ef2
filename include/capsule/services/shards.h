// Routes keys to the shards of an allocation with AllocationSpec::shard_count. Each shard is an
// ordinary allocation with its own epoch, token and notices. See docs/shards.md.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "capsule/client.h"
#include "capsule/services/cache_origin.h"
#include "capsule/services/heavy_hitters.h"

namespace capsule::services {

// Below `shard_count`, or 0. It is the same in every release and language, and independent of the
// hashes that select rows. An integer is routed as its 8 little-endian bytes.
uint32_t GetShardIndex(std::string_view key, uint32_t shard_count);
uint32_t GetShardIndex(uint64_t key, uint32_t shard_count);

// One object for each shard, in index order: an Allocation, a Cache or HeavyHitters.
template <typename Shard>
class Sharded {
 public:
  // `shards` must not be empty.
  explicit Sharded(std::vector<Shard> shards) : shards_(std::move(shards)) {}

  // Calls Shard::Open(allocation, options...) for each shard.
  template <typename... Options>
  static absl::StatusOr<Sharded> Open(const Sharded<Allocation>& allocations,
                                      const Options&... options);

  // `key` is a string or an integer.
  template <typename Key>
  Shard& GetShard(const Key& key) {
    return shards_[GetShardIndex(key, shards_.size())];
  }
  template <typename Key>
  const Shard& GetShard(const Key& key) const {
    return shards_[GetShardIndex(key, shards_.size())];
  }
  std::span<const Shard> GetShards() const { return shards_; }

 private:
  std::vector<Shard> shards_;
};

// Opens every shard of the set of `allocation`, lost ones too, with one list call. An allocation
// that is not sharded is its own only shard. If `client` has opened `allocation`, its shard is a
// copy of it, so that both adopt epochs together.
absl::StatusOr<Sharded<Allocation>> OpenShards(Client& client, const Allocation& allocation);

// CacheServer::Serve for all `shards` at once. Returns the first error. The other shards are served
// nevertheless.
absl::Status ServeShards(CacheServer& server, std::span<const Allocation> shards,
                         const std::shared_ptr<CacheStore>& store,
                         const CacheOriginOptions& options = {});

// HeavyHitterReport::GetTopKeys over one report of each shard.
std::vector<HeavyHitter> MergeTopKeys(std::span<const HeavyHitterReport> reports, size_t limit);

template <typename Shard>
template <typename... Options>
absl::StatusOr<Sharded<Shard>> Sharded<Shard>::Open(const Sharded<Allocation>& allocations,
                                                    const Options&... options) {
  std::vector<Shard> shards;
  for (const Allocation& allocation : allocations.GetShards()) {
    absl::StatusOr<Shard> shard = Shard::Open(allocation, options...);
    if (!shard.ok()) return shard.status();
    shards.push_back(*std::move(shard));
  }
  return Sharded(std::move(shards));
}

}  // namespace capsule::services
