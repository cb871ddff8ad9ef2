// The recent events of every cell. Each replica has a copy, so they outlive the leader that
// recorded them, and can be read without a quorum.
//
// A copy is the newest events of each kind among all that it has been given, so two copies that
// exchange their contents become equal.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <tuple>

#include "allocator_limits/limits.h"
#include "capsule/health.pb.h"

namespace capsule::replica {

// Thread-safe.
class EventLog {
 public:
  // Ignores the events that it already has.
  void AddEvents(const proto::EventList& list);

  // Oldest first.
  proto::EventList ListEvents() const;

  // Equal for logs with equal contents.
  uint64_t GetDigest() const;

 private:
  // The time, the cell and the description.
  using Entry = std::tuple<int64_t, uint32_t, std::string>;

  mutable std::mutex mutex_;
  std::map<std::string, std::set<Entry>> entries_by_kind_;  // Guarded by mutex_.
  uint64_t digest_ = 0;                                     // Guarded by mutex_.
};

}  // namespace capsule::replica
