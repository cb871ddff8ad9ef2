// Follows the leaders' change batches as a replica's mirror does, and loses some of them.
#pragma once

#include <map>

#include "ledger/revision_digest.h"
#include "replica/change_feed.h"
#include "simulation/world.h"

namespace capsule::simulation {

// Reports a violation if the mirror counts as complete although its digest keeps differing.
class MirrorChecker {
 public:
  MirrorChecker(World& world, uint64_t seed);
  ~MirrorChecker() { world_.fleet.on_change_batch = nullptr; }

  // Requires a settled fleet. A complete mirror must equal the store.
  void CompareWithStore();

 private:
  struct Entry {
    uint64_t revision = 0;
    bool is_deleted = false;
  };

  void HandleBatch(const proto::ChangeBatch& batch);
  void ApplyRevision(AllocationId id, Entry entry);
  void ListAllocations();

  World& world_;
  // Its own, so that the lost batches change no fault of a seed.
  Random random_;
  TimePoint outage_end_time_;
  replica::ChangeFeed feed_;
  std::map<AllocationId, Entry> entries_;
  allocator::RevisionDigest digest_;
};

}  // namespace capsule::simulation
