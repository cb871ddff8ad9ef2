// The origin of a key cache: answers misses, fills the switch and applies writes.
//
// A cache has one origin: opening another replaces it. See docs/cache.md.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/allocation.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"

namespace capsule::services {

// The longest that a switch serves a value without asking the origin again.
inline constexpr std::chrono::hours kMaxCacheAge{24};

// The authoritative data. Each store gets one call at a time. Whoever changes a key in any other
// way than through the origin or by its expiry calls Cache::Invalidate afterwards. An exception
// counts as an error of that call.
class CacheStore {
 public:
  virtual ~CacheStore() = default;

  // Returns nothing when the key does not exist. The view must stay valid until the next read or
  // write.
  virtual absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) = 0;
  // An absent `value` deletes the key. After an error, such as a timeout, the write may still take
  // effect at any later time. Concurrent writes to one key arrive in any order.
  virtual absl::Status Write(std::string_view key, std::optional<std::string_view> value) = 0;
  // For how long the result of the Read of `key` that has just returned stays valid: kMaxCacheAge
  // if it does not expire. 0 keeps it out of the switch.
  virtual std::chrono::milliseconds GetTtl(std::string_view key) = 0;

  // Write for a value that expires after `ttl`, which GetTtl must then report. The default returns
  // kUnimplemented.
  virtual absl::Status WriteWithTtl(std::string_view key, std::string_view value,
                                    std::chrono::milliseconds ttl);

  // Returns true once no write of an earlier origin can take effect any more, for example after
  // revoking that origin's access and closing its database connections. After an origin has died
  // or had a failed write, its successor calls this periodically. docs/cache.md gives the cost of
  // the default, false.
  virtual bool FenceEarlierOrigins();

  // Return false if every method returns within microseconds and none uses a CacheServer. Serve
  // then calls the store on the thread of the sockets, which saves two thread switches for a miss.
  virtual bool MayBlock() const;

  // A Read of `key` may follow soon. For a store in memory, and only from
  // CacheOrigin::PrefetchForward. The default does nothing.
  virtual void Prefetch(std::string_view /*key*/) {}
};

class MemoryStore : public CacheStore {
 public:
  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override;
  absl::Status Write(std::string_view key, std::optional<std::string_view> value) override;
  std::chrono::milliseconds GetTtl(std::string_view key) override;
  absl::Status WriteWithTtl(std::string_view key, std::string_view value,
                            std::chrono::milliseconds ttl) override;
  bool FenceEarlierOrigins() override;
  bool MayBlock() const override;

 private:
  using TimePoint = std::chrono::steady_clock::time_point;
  struct Item {
    std::string value;
    TimePoint expiry_time = TimePoint::max();
  };

  void EraseExpiredItems();
  void EraseItem(std::string_view key);

  std::map<std::string, Item, std::less<>> items_;
  // The expiry time and key of each item that expires.
  std::set<std::pair<TimePoint, std::string>> expiries_;
};

struct CacheOriginOptions {
  // The switch serves a value for at most this long, which bounds the staleness after a change to
  // the store that nobody invalidates. From 10 ms to kMaxCacheAge.
  std::chrono::milliseconds max_age = kMaxCacheAge;
  // An elastic cache asks for no more memory than this hit ratio needs. From 0 to 1.
  double target_hit_ratio = 1;
};

// Each counts operations, however many capsules they take.
struct CacheOriginCounters {
  // Reads that the switch did not answer. Each is in one of the next nine counters.
  uint64_t reads = 0;
  // The value was sent to the switch.
  uint64_t filled_reads = 0;
  // The key had not been admitted. See CacheOptions.
  uint64_t unadmitted_reads = 0;
  // The value is wider than CacheShape::value_bytes.
  uint64_t oversized_reads = 0;
  // The switch holds the value in several rows, but the client used Cache::SubmitRead.
  uint64_t single_capsule_reads = 0;
  // A write of the key was in progress.
  uint64_t contended_reads = 0;
  // The value was about to expire.
  uint64_t expiring_reads = 0;
  // An earlier origin has not finished a write of the key, or the epoch had just begun.
  uint64_t takeover_reads = 0;
  // The client came directly, because the switch was silent or lost.
  uint64_t direct_reads = 0;
  // The store failed or was overloaded, the channel was full, or the origin has been replaced or
  // has no lease.
  uint64_t failed_reads = 0;

  // After reads and after writes.
  uint64_t fills = 0;
  uint64_t applied_writes = 0;
  // Not applied, because the switch did not acknowledge the invalidation or the store was busy.
  uint64_t aborted_writes = 0;
  // Not applied, because the switch had forwarded them to an earlier or a later origin.
  uint64_t fenced_writes = 0;
  uint64_t malformed_forwards = 0;
};

// The origin of one allocation, for a caller that owns the sockets and may share them among many
// origins. It calls the store on the caller's thread. Not thread-safe. It does not allocate in the
// steady state.
//
// After a loss notice writes abort until the caller adopts the new epoch, which is always safe.
class CacheOrigin {
 public:
  // The origin uses these bits of the tags of its capsules. The rest are those of `tag_prefix`.
  static constexpr uint64_t kTagMask = 0xffff;
  static constexpr std::chrono::milliseconds kMaintenanceInterval{250};

  // Replaces any earlier origin and discards what the switch holds. `allocation` must be from an
  // open Client. Fails if the switch or the allocators have not answered within 5 s. Waits up to
  // 5.6 s for the lease of an earlier origin, unless both have the same host and
  // `endpoint_address`, that of their Endpoint. `store` must outlive the origin.
  static absl::StatusOr<std::unique_ptr<CacheOrigin>> Open(const Allocation& allocation,
                                                           CacheStore& store, uint64_t tag_prefix,
                                                           const CacheOriginOptions& options = {},
                                                           Address endpoint_address = {});
  ~CacheOrigin();

  // Replies through `endpoint` and submits fills and invalidations to `channel`.
  void HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel);
  // For a thread with many origins, whose cache misses then overlap: call Prefetch for the origin
  // of each forward of a batch, then PrefetchForward for each, and then HandleForward.
  void Prefetch() const;
  void PrefetchForward(const Forward& forward) const;
  // Must receive every completion whose tag has the origin's prefix.
  void HandleCompletion(const Completion& completion, Endpoint& endpoint, Channel& channel);
  // Renews the lease and notices a successor. Call it at least every kMaintenanceInterval. Requests
  // call it too, so without a timer only an idle origin loses its lease.
  void Maintain(Channel& channel);
  // Lets a successor start at once. Flush `channel` afterwards, and keep passing on its
  // completions, so that throttled capsules are repeated. Every later write fails.
  void Close(Channel& channel);

  const CacheOriginCounters& GetCounters() const;

 private:
  class Impl;
  explicit CacheOrigin(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

// Runs origins on threads and sockets of its own. Thread-safe.
class CacheServer {
 public:
  // Port 0 selects a free port. Register GetAddress() as endpoint 0 of each cache.
  static absl::StatusOr<std::unique_ptr<CacheServer>> Start(Address local_address);
  // Closes the origins and waits for their stores. From a store of any server, it only starts that.
  ~CacheServer();

  // Becomes the origin of `allocation` as CacheOrigin::Open does, also if it was so before. One
  // thread calls the stores of all these calls. From a store's method, Serve fails. A replaced
  // store is released after its calls in progress, for which Serve does not wait. So is the store
  // of a deleted allocation.
  absl::Status Serve(const Allocation& allocation, std::shared_ptr<CacheStore> store,
                     const CacheOriginOptions& options = {});
  // Serve with a thread for each of up to 1,024 `stores`, which are connections to the same data.
  absl::Status ServeConcurrently(const Allocation& allocation,
                                 const std::vector<std::shared_ptr<CacheStore>>& stores,
                                 const CacheOriginOptions& options = {});

  Address GetAddress() const;
  // All zero for an allocation that is not served.
  CacheOriginCounters GetCounters(AllocationId id) const;

 private:
  class Impl;
  explicit CacheServer(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule::services
