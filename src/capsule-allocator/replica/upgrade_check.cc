#include "replica/upgrade_check.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "allocator_limits/limits.h"

namespace capsule::replica {
namespace {

// By tenant ID and group name.
using RackGroups =
    std::map<std::pair<uint32_t, std::string>, std::vector<const proto::AllocationRecord*>>;

// As one move group, whose source must be a single switch.
bool CanChangeRack(const std::vector<const proto::AllocationRecord*>& affinity_group) {
  const uint32_t switch_id = affinity_group.front()->primary().host().switch_id();
  return affinity_group.size() <= allocator::kMaxMoveGroupSize &&
         std::ranges::all_of(affinity_group, [switch_id](const proto::AllocationRecord* member) {
           return member->primary().host().switch_id() == switch_id;
         });
}

class RackRules {
 public:
  void AddAllocation(const proto::AllocationRecord& record) {
    const proto::RackConstraints& racks = record.spec().racks();
    if (!racks.affinity_group().empty()) {
      affinity_groups_[{record.tenant().id(), racks.affinity_group()}].push_back(&record);
    }
    if (!racks.anti_affinity_group().empty()) {
      anti_affinity_groups_[{record.tenant().id(), racks.anti_affinity_group()}].push_back(&record);
    }
  }

  bool CanMoveToRack(const proto::AllocationRecord& record, uint32_t rack) const {
    const std::string& name = record.spec().racks().affinity_group();
    if (name.empty()) return AllowsRack(record, rack);
    const std::vector<const proto::AllocationRecord*>& group =
        affinity_groups_.at({record.tenant().id(), name});
    return CanChangeRack(group) &&
           std::ranges::all_of(group, [&](const proto::AllocationRecord* member) {
             return AllowsRack(*member, rack);
           });
  }

 private:
  bool AllowsRack(const proto::AllocationRecord& record, uint32_t rack) const {
    const proto::RackConstraints& racks = record.spec().racks();
    if (!racks.allowed_racks().empty() && std::ranges::count(racks.allowed_racks(), rack) == 0) {
      return false;
    }
    return racks.anti_affinity_group().empty() ||
           std::ranges::none_of(
               anti_affinity_groups_.at({record.tenant().id(), racks.anti_affinity_group()}),
               [rack](const proto::AllocationRecord* member) {
                 return member->primary().rack() == rack;
               });
  }

  RackGroups affinity_groups_;
  RackGroups anti_affinity_groups_;
};

}  // namespace

std::set<uint32_t> FindUndrainableRacks(const std::map<uint32_t, UpgradeSwitch>& switches,
                                        std::span<const proto::AllocationRecord> allocations) {
  RackRules rules;
  std::map<uint32_t, std::vector<const proto::AllocationRecord*>> residents;
  for (const proto::AllocationRecord& record : allocations) {
    if (!record.has_primary()) continue;
    rules.AddAllocation(record);
    residents[record.primary().host().switch_id()].push_back(&record);
    // The move may commit.
    if (record.has_move()) {
      residents[record.move().destination().host().switch_id()].push_back(&record);
    }
  }
  std::set<uint32_t> undrainable_racks;
  for (const auto& [switch_id, entry] : switches) undrainable_racks.insert(entry.rack);
  std::set<uint32_t> upgraded_racks;
  const auto has_destination = [&](const proto::AllocationRecord* record) {
    return std::ranges::any_of(upgraded_racks,
                               [&](uint32_t rack) { return rules.CanMoveToRack(*record, rack); });
  };
  for (bool has_progressed = true; std::exchange(has_progressed, false);) {
    for (const auto& [switch_id, entry] : switches) {
      if (undrainable_racks.contains(entry.rack) &&
          (entry.has_no_contents_to_drain ||
           std::ranges::all_of(residents[switch_id], has_destination))) {
        undrainable_racks.erase(entry.rack);
        upgraded_racks.insert(entry.rack);
        has_progressed = true;
      }
    }
  }
  return undrainable_racks;
}

}  // namespace capsule::replica
