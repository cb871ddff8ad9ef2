// What a new leader must know about the allocations, which a follower keeps current so that its
// takeover visits only those with a change in progress.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <utility>
#include <vector>

#include "ledger/allocation_index.h"

namespace capsule::allocator {

class TakeoverIndex {
 public:
  struct Policy {
    size_t record_count = 0;
    proto::Tenant tenant;
  };
  // By tenant ID and revision.
  using Policies = absl::btree_map<std::pair<uint32_t, uint64_t>, Policy>;
  // By tenant ID. No count is 0.
  using WordCounts = absl::btree_map<uint32_t, uint64_t>;
  // By switch and generation.
  using ResidencyCounts = absl::btree_map<std::pair<SwitchId, uint64_t>, size_t>;

  // Either may be null.
  void Replace(const Record* previous, const Record* record);

  absl::flat_hash_set<AllocationId> TakeIds() { return std::exchange(ids_, {}); }
  // Of the records that are lost and not busy.
  AllocationIdSet TakeLostIds() { return std::exchange(lost_ids_, {}); }
  const AllocationIdSet& busy_ids() const { return busy_ids_; }
  // Of all shards of the sets that lack a visible one. Some may have no record.
  std::vector<AllocationId> ListIncompleteShardIds() const;
  // Those that the records have.
  Policies TakePolicies() { return std::exchange(policies_, {}); }
  WordCounts TakeBilledWordCounts() { return std::exchange(billed_word_counts_, {}); }
  const ResidencyCounts& primary_counts() const { return primary_counts_; }
  // Of the records that are not busy.
  const ResidencyCounts& revoked_counts() const { return revoked_counts_; }

 private:
  struct ShardSet {
    size_t record_count = 0;
    size_t visible_count = 0;
  };

  void Update(const Record& record, bool is_added);
  void UpdateShardSet(const Record& record, bool is_added);

  absl::flat_hash_set<AllocationId> ids_;
  AllocationIdSet lost_ids_;
  AllocationIdSet busy_ids_;
  // By ID.
  absl::flat_hash_map<AllocationId, ShardSet> shard_sets_;
  // The shard count of each of them that lacks a visible shard.
  absl::btree_map<AllocationId, uint32_t> incomplete_shard_counts_;
  Policies policies_;
  WordCounts billed_word_counts_;
  ResidencyCounts primary_counts_;
  ResidencyCounts revoked_counts_;
};

}  // namespace capsule::allocator
