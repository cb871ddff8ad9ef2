// One connection's access to the memcached items in the switch cache.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "capsule/channel.h"
#include "memcached/coherence.h"
#include "services/admission_policy.h"
#include "services/cache_protocol.h"

namespace capsule::memcached {

// Precedes the data of an item in its cached value.
struct [[gnu::packed]] ItemHeader {
  uint64_t cas = 0;
  uint32_t flags = 0;
  uint32_t generation = 0;
  // In seconds of the front end's steady clock. The item is served only before it.
  uint32_t deadline_s : 31 = 0;
  uint32_t exists : 1 = 0;
};
static_assert(sizeof(ItemHeader) == 20);

inline constexpr uint32_t kMaxCachedDataBytes = services::kMaxCacheValueBytes - sizeof(ItemHeader);

// What the connections of a front end share.
struct SharedCache {
  Allocation allocation;
  const services::CachePrograms& programs;
  const std::chrono::seconds max_age;
  services::AdmissionPolicy admission_policy;
  Coherence coherence{};
  std::atomic<uint64_t> hit_count = 0;
  std::atomic<uint64_t> miss_count = 0;
  std::atomic<uint64_t> fill_count = 0;
};

// One key of a read. The caller sets `key`.
struct Lookup {
  std::string_view GetData() const { return {data.data(), data_size}; }

  std::string_view key{};
  // The switch had the item, or knew that it does not exist. `header` and `data` are valid.
  bool hit = false;
  ItemHeader header{};
  std::array<char, kMaxCachedDataBytes> data{};
  uint8_t data_size = 0;

  services::CacheKey cache_key{};
  // Not 0: Fill may store an item that the origin returns to a request sent after LookUp returned.
  Word lease = 0;
};

// Not thread-safe. When the switch does not answer, reads miss and writes discard their items.
class ItemCache {
 public:
  static absl::StatusOr<std::unique_ptr<ItemCache>> Open(SharedCache& shared);

  void LookUp(std::span<Lookup> lookups);
  // Caches an origin's answer, if it may be cached. `lookup.header` has its cas, flags and exists.
  // `ttl_s` is negative for an item that never expires.
  void Fill(const Lookup& lookup, std::string_view data, int64_t ttl_s);
  // Sends the queued fills.
  void Flush();

  // After this the switch serves none of `keys` until EndWrites, so the origin may change them.
  void BeginWrites(std::span<const std::string_view> keys);
  void EndWrites();

 private:
  ItemCache(SharedCache& shared, std::unique_ptr<Channel> channel);

  bool IsSwitchAvailable() const;
  bool FitsSwitch(std::string_view key) const;
  // Returns false for an item that has expired or was discarded.
  bool AcceptHit(std::string_view value, TimePoint now, Lookup& lookup) const;
  // Waits for every capsule, and calls `handle` with each completion that is not a fill's.
  template <typename Handler>
  void AwaitCompletions(Handler handle);

  SharedCache& shared_;
  std::unique_ptr<Channel> channel_;
  uint64_t random_state_;
  // The registered writes.
  std::vector<Word> written_hashes_;
};

}  // namespace capsule::memcached
