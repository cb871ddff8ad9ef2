// Lets an origin see the writes of the other origins of its cache in this process.
#pragma once

#include <atomic>

#include "base/allocation_id.h"
#include "base/fork.h"

namespace capsule::services {

// An entry in a table of the process, for its lifetime. Thread-safe.
class LocalOrigin {
 public:
  explicit LocalOrigin(AllocationId id);
  LocalOrigin(const LocalOrigin&) = delete;
  LocalOrigin& operator=(const LocalOrigin&) = delete;
  ~LocalOrigin();

  void set_has_writes(bool has_writes) { has_writes_.store(has_writes, std::memory_order_release); }
  // Whether another origin of the allocation has a write that is in its store or may still reach
  // it.
  bool HasPeerWithWrites() const;

 private:
  const AllocationId id_;
  const ProcessOwner owner_;
  std::atomic<bool> has_writes_ = false;
};

}  // namespace capsule::services
