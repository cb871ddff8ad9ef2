// The origin of a key cache: answers misses, fills the switch and applies writes.
//
// A cache has exactly one origin, and the store changes only through it.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "capsule/allocation.h"
#include "capsule/channel.h"
#include "capsule/endpoint.h"

namespace capsule::services {

// The authoritative data. The origin makes one call at a time.
class CacheStore {
 public:
  virtual ~CacheStore() = default;

  // Returns nothing when the key does not exist. The view must stay valid until the next call.
  virtual absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) = 0;
  // An absent `value` deletes the key. The write must not take effect after the call has returned,
  // even with an error. Concurrent writes to one key arrive in any order.
  virtual absl::Status Write(std::string_view key, std::optional<std::string_view> value) = 0;
};

class MemoryStore : public CacheStore {
 public:
  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override;
  absl::Status Write(std::string_view key, std::optional<std::string_view> value) override;

 private:
  std::map<std::string, std::string, std::less<>> values_;
};

struct CacheOriginCounters {
  uint64_t reads = 0;
  uint64_t fills = 0;
  uint64_t applied_writes = 0;
  // Not applied, because the switch did not acknowledge the invalidation.
  uint64_t aborted_writes = 0;
  uint64_t duplicate_writes = 0;
  uint64_t malformed_forwards = 0;
};

// The origin of one allocation, for a caller that owns the sockets and may share them among many
// origins. Not thread-safe. It does not allocate in the steady state.
//
// After a loss notice writes abort until the caller adopts the new epoch, which is always safe.
class CacheOrigin {
 public:
  // The origin uses these bits of the tags of its capsules. The rest are those of `tag_prefix`.
  static constexpr uint64_t kTagMask = 0xffff;

  // `store` must outlive the origin.
  static absl::StatusOr<std::unique_ptr<CacheOrigin>> Open(const Allocation& allocation,
                                                           CacheStore& store, uint64_t tag_prefix);
  ~CacheOrigin();

  // Replies through `endpoint` and submits fills and invalidations to `channel`.
  void HandleForward(const Forward& forward, Endpoint& endpoint, Channel& channel);
  // Must receive every completion whose tag has the origin's prefix.
  void HandleCompletion(const Completion& completion, Endpoint& endpoint, Channel& channel);

  const CacheOriginCounters& GetCounters() const;

 private:
  class Impl;
  explicit CacheOrigin(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

// Runs origins on a thread and sockets of its own. Thread-safe.
class CacheServer {
 public:
  // Port 0 selects a free port. Register GetAddress() as endpoint 0 of each cache.
  static absl::StatusOr<std::unique_ptr<CacheServer>> Start(Address local_address);
  // Joins the thread.
  ~CacheServer();

  // Becomes the origin of `allocation`. The server's thread calls `store`.
  absl::Status Serve(const Allocation& allocation, std::shared_ptr<CacheStore> store);

  Address GetAddress() const;
  // All zero for an allocation that is not served.
  CacheOriginCounters GetCounters(AllocationId id) const;

 private:
  class Impl;
  explicit CacheServer(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule::services
