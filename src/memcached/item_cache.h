// One worker's access to the memcached items in the switch cache.
#pragma once

#include <absl/random/random.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string_view>

#include "capsule/channel.h"
#include "memcached/coherence.h"
#include "services/admission_policy.h"
#include "services/cache_protocol.h"

namespace capsule::memcached {

class OriginLock;
class Session;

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

inline constexpr uint32_t kMaxCachedDataBytes = services::kMaxCacheRowBytes - sizeof(ItemHeader);

// What the workers of a front end share.
struct SharedCache {
  Allocation allocation;
  const services::CachePrograms& programs;
  const services::CacheOptions options;
  const std::chrono::seconds max_age;
  const Word salt = absl::BitGen()();
  Coherence coherence{};
  // By row: a fingerprint of the key and generation that were last stored there. A read that does
  // not match skips the switch. A wrong entry costs time, never a wrong answer.
  std::array<std::atomic<uint16_t>, kStageWords> directory{};
  std::atomic<uint64_t> hit_count = 0;
  std::atomic<uint64_t> miss_count = 0;
  std::atomic<uint64_t> fill_count = 0;
};

// One key of a read command.
struct Lookup {
  Session* session = nullptr;
  std::string_view key{};
  bool with_cas = false;
  // The command's last key.
  bool is_last = false;
  // The origin's answer is to be cached.
  bool is_admitted = false;
  ItemHeader header{};
  // Its hash is 0 when the key bypasses the switch.
  services::CacheKey cache_key{};
  // The item's data, in a buffer of the session.
  uint32_t data_size = 0;
  size_t data_offset = 0;
};

// Not thread-safe. When the switch does not answer, reads miss.
class ItemCache {
 public:
  // `shared` and `lock` must outlive the cache.
  ItemCache(SharedCache& shared, const OriginLock& lock, std::unique_ptr<Channel> channel);
  static absl::StatusOr<std::unique_ptr<Channel>> OpenChannel();

  // Call after each wait, before any other method.
  void Refresh();

  // Precedes StartLookup. Preparing a whole batch first overlaps its CPU cache misses.
  void PrepareLookup(Lookup& lookup) const;
  // Returns false for a miss, which the caller reads from the origin. Otherwise Poll passes
  // `lookup` to its session, and it must keep its address until then.
  bool StartLookup(Lookup& lookup);
  // Caches the origin's answer to a miss, if it may be cached. `lookup.header` has its cas, flags
  // and exists. `ttl_s` is negative for an item that never expires.
  void Fill(const Lookup& lookup, std::string_view data, int64_t ttl_s);

  // Call when the descriptor of the channel is readable, and at its deadline.
  void Poll();
  // Sends the queued capsules.
  void Flush();

  // Absent for a key that is never cached.
  std::optional<services::CacheKey> EncodeKey(std::string_view key) const;
  const Channel& channel() const { return *channel_; }

 private:
  std::atomic<uint16_t>& GetDirectoryEntry(Word key_hash) const;
  // Returns the item's data, or nothing for an item that is missing, expired or discarded.
  std::optional<std::string_view> AcceptHit(const Completion& completion, Lookup& lookup) const;
  void RecordMiss(Lookup& lookup);

  SharedCache& shared_;
  const OriginLock& lock_;
  const std::unique_ptr<Channel> channel_;
  services::AdmissionPolicy admission_policy_;
  uint64_t random_state_;

  TimePoint now_;
  TimePoint next_allocation_check_;
  uint32_t row_count_ = 1;
  bool is_switch_available_ = false;
  // Not yet added to the counts of shared_.
  uint64_t hit_count_ = 0;
  uint64_t miss_count_ = 0;
};

}  // namespace capsule::memcached
