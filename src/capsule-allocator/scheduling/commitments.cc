#include "scheduling/commitments.h"

#include <algorithm>

namespace capsule::allocator {

Commitments::Entry::Entry(Commitments& table, const Record& record, uint64_t added_word_count)
    : table_(table),
      tenant_id_(record.tenant().id()),
      added_word_count_(added_word_count),
      groups_(ListGroups(record)) {
  if (added_word_count_ > 0) table_.word_counts_[tenant_id_] += added_word_count_;
  table_.groups_.insert(groups_.begin(), groups_.end());
}

Commitments::Entry::~Entry() {
  table_.word_counts_[tenant_id_] -= added_word_count_;
  if (table_.CountWords(tenant_id_) == 0) table_.word_counts_.erase(tenant_id_);
  for (const Group& group : groups_) table_.groups_.extract(group);
}

uint64_t Commitments::CountWords(uint32_t tenant_id) const {
  const auto found = word_counts_.find(tenant_id);
  return found == word_counts_.end() ? 0 : found->second;
}

bool Commitments::HasGroupOf(const Record& record) const {
  return !groups_.empty() && std::ranges::any_of(ListGroups(record), [this](const Group& group) {
    return groups_.contains(group);
  });
}

std::vector<Commitments::Group> Commitments::ListGroups(const Record& record) {
  using Kind = AllocationIndex::GroupKind;
  const proto::RackConstraints& racks = record.spec().racks();
  std::vector<Group> groups;
  if (!racks.affinity_group().empty())
    groups.emplace_back(record.tenant().id(), Kind::kAffinity, racks.affinity_group());
  if (!racks.anti_affinity_group().empty())
    groups.emplace_back(record.tenant().id(), Kind::kAntiAffinity, racks.anti_affinity_group());
  return groups;
}

}  // namespace capsule::allocator
