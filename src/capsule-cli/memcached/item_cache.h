// One worker's access to the memcached items in the switch cache.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/random/random.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "capsule/channel.h"
#include "memcached/client_table.h"
#include "memcached/coherence.h"
#include "memcached/origin_monitor.h"
#include "memcached/shared_planner.h"
#include "memcached/statistics.h"
#include "services/admission_policy.h"
#include "services/cache_chunks.h"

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

inline constexpr uint32_t kMaxCachedDataBytes = services::kMaxCacheValueBytes;

// The allocation of a front end, which is null until it has one. Thread-safe.
class AllocationSlot {
 public:
  Allocation Get() const {
    const std::scoped_lock lock(mutex_);
    return allocation_;
  }
  void Set(Allocation allocation) {
    const std::scoped_lock lock(mutex_);
    allocation_ = std::move(allocation);
  }

 private:
  mutable std::mutex mutex_;
  Allocation allocation_;
};

// What the workers of a front end share.
struct SharedCache {
  const services::CachePrograms& programs;
  const services::CacheOptions options;
  const std::chrono::seconds max_age;
  const Address listen_address;
  const Address origin_address;
  const Word salt = absl::BitGen()();
  AllocationSlot allocation{};
  Coherence coherence{};
  OriginMonitor monitor{origin_address, coherence};
  // By row: a fingerprint of the key and generation that were last stored there. A read that does
  // not match skips the switch. A wrong entry costs time, never a wrong answer.
  std::array<std::atomic<uint16_t>, kStageWords> directory{};
  Statistics statistics{};
  ClientTable clients{};
  alignas(64) SharedPlanner planner{};
};

// One key of a read command.
struct Lookup {
  Session* session = nullptr;
  // The start of the command in the session's input, which identifies it.
  const char* command = nullptr;
  std::string_view key{};
  bool with_cas = false;
  // The command's last key.
  bool is_last = false;
  // The origin's answer is to be cached.
  bool is_admitted = false;
  // The origin answered with an error.
  bool is_refused = false;
  // The session had no room for the data, and reads the item again in a later batch.
  bool is_deferred = false;
  // The fill reads the lifetime with `me`, because a meta get might take a recache token.
  bool may_be_stale = false;
  // ExpiryDetector::GetTickCount before that read.
  uint32_t tick_count = 0;
  ItemHeader header{};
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
  // and exists. `ttl_s` is negative for an item that never expires. `data` is not used if
  // `lookup.data_size` is too large to cache.
  void Fill(const Lookup& lookup, std::string_view data, int64_t ttl_s);
  // ExpiryDetector::ConfirmNoExpiry for the item of an admitted `lookup`.
  bool ConfirmNoExpiry(const Lookup& lookup);
  // Makes a later Fill of `lookup` store nothing.
  void CancelFill(Lookup& lookup);

  // Call when the descriptor of the channel is readable, and at its deadline.
  void Poll();
  // Sends the queued capsules.
  void Flush() { channel_->Flush(); }
  // Call before clients get their replies, so that a later `stats` on any worker counts them.
  void PublishCounts();

  services::CacheKey EncodeKey(std::string_view key) const {
    return shared_.programs.EncodeKey(key, shared_.salt);
  }
  // As of the last Refresh or Poll.
  TimePoint now() const { return now_; }
  const Channel& channel() const { return *channel_; }

 private:
  struct WideLookup {
    services::ChunkAssembler assembler;
    uint32_t pending_count = 0;
  };

  std::atomic<uint16_t>& GetDirectoryEntry(Word key_hash) const;
  void HandleCompletion(const Completion& completion, Lookup& lookup);
  void StartChunkLookups(Lookup& lookup, const services::CacheRow& head);
  // Passes `lookup` to its session. `value` is the header and data, or empty if the switch lacks
  // them.
  void FinishLookup(Lookup& lookup, std::string_view value);
  // Returns the counter of the miss.
  Counter SubmitFill(const Lookup& lookup, std::string_view data, int64_t ttl_s);
  void RecordMiss(Lookup& lookup);

  SharedCache& shared_;
  const OriginLock& lock_;
  const std::unique_ptr<Channel> channel_;
  services::AdmissionPolicy admission_policy_;
  uint64_t random_state_;
  const bool uses_planner_;

  absl::flat_hash_map<Lookup*, WideLookup> wide_lookups_;

  // Keys whose last item was too large to cache, by their low bits. They need no lifetime.
  std::array<Word, 1024> oversized_hashes_{};

  Allocation allocation_;
  TimePoint now_;
  TimePoint next_allocation_check_;
  uint32_t row_count_ = 0;
  bool is_switch_available_ = false;
  // Not yet added to the statistics of shared_.
  std::array<uint64_t, kCounterCount> counts_{};
};

}  // namespace capsule::memcached
