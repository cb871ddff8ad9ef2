#include "capsule/services/shards.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <algorithm>
#include <bit>

#include "base/status.h"
#include "base/thread.h"
#include "client/handle_state.h"
#include "services/store_pool.h"

namespace capsule::services {

static_assert(std::endian::native == std::endian::little);

uint32_t GetShardIndex(std::string_view key, uint32_t shard_count) {
  // A change would send the keys of existing allocations to other shards.
  static constexpr std::array<unsigned char, crypto_shorthash_siphash24_KEYBYTES> kHashKey = {
      0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  if (shard_count <= 1) return 0;
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> hash{};
  crypto_shorthash_siphash24(hash.data(), reinterpret_cast<const unsigned char*>(key.data()),
                             key.size(), kHashKey.data());
  return (std::bit_cast<uint64_t>(hash) >> 32) * shard_count >> 32;
}

uint32_t GetShardIndex(uint64_t key, uint32_t shard_count) {
  return GetShardIndex({reinterpret_cast<const char*>(&key), sizeof(key)}, shard_count);
}

absl::StatusOr<Sharded<Allocation>> OpenShards(Client& client, const Allocation& allocation) {
  const AllocationInfo own = allocation.GetInfo();
  if (own.spec.shard_count == 0) return Sharded<Allocation>({allocation});
  const AllocationId set_id = own.id - own.spec.shard_index;
  CAPSULE_ASSIGN_OR_RETURN(auto infos, client.ListAllocations({.tenant = own.tenant}));
  std::erase_if(infos, [&](const auto& info) { return info.id - info.spec.shard_index != set_id; });
  if (infos.size() != own.spec.shard_count) {
    return MakeError(absl::StatusCode::kNotFound, "sharded allocation {} has been deleted",
                     FormatAllocationId(set_id));
  }
  std::vector<Allocation> shards(infos.size());
  for (const AllocationInfo& info : infos) {
    const Allocation shard = client.OpenAllocation(info);
    const bool is_given = client::HandleState::HaveSameTracker(shard, allocation);
    shards.at(info.spec.shard_index) = is_given ? allocation : shard;
  }
  return Sharded(std::move(shards));
}

absl::Status ServeShards(CacheServer& server, std::span<const Allocation> shards,
                         const std::shared_ptr<CacheStore>& store,
                         const CacheOriginOptions& options) {
  // Serve refuses a store's own thread, which the threads below would hide from it.
  if (shards.size() == 1 || (!shards.empty() && StorePool::IsPoolThread())) {
    return server.Serve(shards[0], store, options);
  }
  // Each takeover may wait for the lease of an earlier origin.
  std::vector<absl::Status> results(shards.size());
  std::vector<Thread> threads(shards.size());
  for (size_t index = 0; index < shards.size(); ++index) {
    const auto serve_shard = [&, index] {
      results[index] = server.Serve(shards[index], store, options);
    };
    if (auto thread = Thread::Start("capsule-serve", serve_shard, Thread::Stack::kDefault);
        thread.ok()) {
      threads[index] = *std::move(thread);
    } else {
      serve_shard();
    }
  }
  threads.clear();
  absl::Status status;
  for (const absl::Status& result : results) status.Update(result);
  return status;
}

std::vector<HeavyHitter> MergeTopKeys(std::span<const HeavyHitterReport> reports, size_t limit) {
  std::vector<HeavyHitter> keys;
  for (const HeavyHitterReport& report : reports) {
    std::ranges::move(report.GetTopKeys(limit), std::back_inserter(keys));
  }
  std::ranges::stable_sort(keys, std::greater{}, &HeavyHitter::estimate);
  keys.resize(std::min(keys.size(), limit));
  return keys;
}

}  // namespace capsule::services
