#include "scheduling/commitments.h"

#include <algorithm>
#include <utility>

namespace capsule::allocator {

Commitments::Entry::Entry(Commitments& table, proto::StoredPlan plan)
    : table_(table), plan_(std::move(plan)), groups_(ListGroups(plan_.tenant_id(), plan_.racks())) {
  if (plan_.added_word_count() > 0)
    table_.word_counts_[plan_.tenant_id()] += plan_.added_word_count();
  table_.groups_.insert(groups_.begin(), groups_.end());
}

Commitments::Entry::~Entry() {
  const uint32_t tenant_id = plan_.tenant_id();
  table_.word_counts_[tenant_id] -= plan_.added_word_count();
  if (table_.CountWords(tenant_id) == 0) table_.word_counts_.erase(tenant_id);
  for (const Group& group : groups_) table_.groups_.extract(group);
}

uint64_t Commitments::CountWords(uint32_t tenant_id) const {
  const auto found = word_counts_.find(tenant_id);
  return found == word_counts_.end() ? 0 : found->second;
}

bool Commitments::HasGroupOf(const Record& record) const {
  return !groups_.empty() &&
         std::ranges::any_of(ListGroups(record.tenant().id(), record.spec().racks()),
                             [this](const Group& group) { return groups_.contains(group); });
}

std::vector<Commitments::Group> Commitments::ListGroups(uint32_t tenant_id,
                                                        const proto::RackConstraints& racks) {
  using Kind = AllocationIndex::GroupKind;
  std::vector<Group> groups;
  if (!racks.affinity_group().empty())
    groups.emplace_back(tenant_id, Kind::kAffinity, racks.affinity_group());
  if (!racks.anti_affinity_group().empty())
    groups.emplace_back(tenant_id, Kind::kAntiAffinity, racks.anti_affinity_group());
  return groups;
}

}  // namespace capsule::allocator
