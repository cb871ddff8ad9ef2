// The allocation records, with the indexes that keep every request and tick from scanning
// them. Each iteration is in ID order.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "ledger/records.h"
#include "ledger/work_meter.h"
#include "placement/switch_table.h"

namespace capsule::allocator {

using AllocationIdSet = absl::btree_set<AllocationId>;

template <typename Set>
void UpdateSet(Set& set, const typename Set::value_type& element, bool is_added) {
  if (is_added) {
    set.insert(element);
  } else {
    set.erase(element);
  }
}

// Round robin: up to `max_count` distinct IDs that follow `cursor`, which advances to the last one.
std::vector<AllocationId> TakeNextIds(const AllocationIdSet& ids, AllocationId& cursor,
                                      size_t max_count);

// Advances `cursor` to the next of `ids`. Returns false after the last.
bool AdvanceCursor(const AllocationIdSet& ids, AllocationId& cursor);

inline uint64_t CountBilledWords(const Record& record) {
  return IsVisible(record) ? CountGrantedWords(record.spec().tables()) : 0;
}

class AllocationIndex {
 public:
  struct Usage {
    // For a switch: every record that names it, whatever the generation.
    AllocationIdSet ids;
    // Switch only: those of `ids` that wait for the switch.
    AllocationIdSet waiting_ids;
    // Switch only: those with a TTL that it is the primary of.
    AllocationIdSet expiring_ids;
    // Switch only: those of unplaced_ids() whose former switch it is.
    AllocationIdSet unplaced_ids;
    // For a switch, these two cover the allocations that it is the primary of.
    uint32_t allocation_count = 0;
    // Requested words for a switch, and granted words for a tenant.
    uint64_t word_count = 0;
    // These four are for a tenant only. The targets of growths are not billed.
    uint64_t billed_word_count = 0;
    uint64_t spec_byte_count = 0;
    uint64_t requested_word_count = 0;
    // The sum of CountWordsBeyondTarget.
    uint64_t transient_word_count = 0;

    // What counts toward the tenant's quota, after replacing tables `removed` by tables `added`.
    uint64_t CountQuotaWords(const Tables& removed = {}, const Tables& added = {}) const;
  };
  enum class GroupKind { kAffinity, kAntiAffinity };
  struct Group {
    AllocationIdSet ids;
    // Those of `ids` that have a primary.
    AllocationIdSet placed_ids;
    // Those of `ids` that have `allowed_racks`, by that list. No set is empty.
    std::map<std::vector<uint32_t>, AllocationIdSet> ids_by_allowed_racks;
  };

  // `work` counts each record that is looked up.
  explicit AllocationIndex(WorkMeter& work) : work_(work) {}

  // Adds or replaces the record, or erases it when `record` is null. Returns the previous one.
  RecordPointer Replace(AllocationId id, RecordPointer record);

  // Null for an unknown ID.
  RecordPointer Find(AllocationId id) const;
  // Omits the unknown IDs.
  template <typename Ids>
  std::vector<RecordPointer> FindAll(const Ids& ids) const {
    std::vector<RecordPointer> records;
    for (const AllocationId id : ids) {
      if (RecordPointer record = Find(id)) records.push_back(std::move(record));
    }
    return records;
  }

  // The next Replace invalidates these references.
  const Usage& GetTenantUsage(uint32_t tenant_id) const;
  const Usage& GetSwitchUsage(SwitchId switch_id) const;
  const Group& GetGroup(uint32_t tenant_id, GroupKind kind, const std::string& name) const;

  // Of all tenants.
  uint64_t spec_byte_count() const { return spec_byte_count_; }
  const AllocationIdSet& ids() const { return ids_; }
  // Records with a move.
  const AllocationIdSet& moving_ids() const { return moving_ids_; }
  const AllocationIdSet& unplaced_ids() const { return unplaced_ids_; }
  // The same, each after its granted words.
  const absl::btree_set<std::pair<uint64_t, AllocationId>>& unplaced_sizes() const {
    return unplaced_sizes_;
  }
  uint64_t unplaced_word_count() const { return unplaced_word_count_; }
  // Those of them that have an affinity group.
  const AllocationIdSet& unplaced_member_ids() const { return unplaced_member_ids_; }
  // By the switch that each has, or is moving to. No set is empty.
  const std::map<SwitchId, AllocationIdSet>& elastic_ids() const { return elastic_ids_; }
  // By expiry of the previous token, in Unix milliseconds.
  const std::set<std::pair<int64_t, AllocationId>>& token_expiries() const {
    return token_expiries_;
  }

 private:
  // Adds `record` to every index, or removes it. With `keeps_ids`, the `ids` of its tenant and
  // switches are left alone.
  void UpdateIndexes(const Record& record, bool is_added, bool keeps_ids);

  WorkMeter& work_;
  absl::flat_hash_map<AllocationId, RecordPointer> records_;
  absl::flat_hash_map<uint32_t, Usage> tenants_;
  placement::SwitchTable<Usage> switches_;
  std::map<std::tuple<uint32_t, GroupKind, std::string>, Group> groups_;
  uint64_t spec_byte_count_ = 0;
  AllocationIdSet ids_;
  AllocationIdSet moving_ids_;
  AllocationIdSet unplaced_ids_;
  absl::btree_set<std::pair<uint64_t, AllocationId>> unplaced_sizes_;
  uint64_t unplaced_word_count_ = 0;
  AllocationIdSet unplaced_member_ids_;
  std::map<SwitchId, AllocationIdSet> elastic_ids_;
  std::set<std::pair<int64_t, AllocationId>> token_expiries_;
};

}  // namespace capsule::allocator
