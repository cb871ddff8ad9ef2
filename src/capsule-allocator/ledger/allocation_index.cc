#include "ledger/allocation_index.h"

#include <algorithm>

#include "allocator_limits/limits.h"
#include "ledger/elastic_tables.h"

namespace capsule::allocator {
namespace {

void UpdateCounts(AllocationIndex::Usage& usage, uint64_t word_count, bool is_added) {
  usage.allocation_count += is_added ? 1 : -1;
  usage.word_count += is_added ? word_count : -word_count;
}

void UpdateGroup(AllocationIndex::Group& group, const Record& record, bool is_added) {
  UpdateSet(group.ids, record.id(), is_added);
  if (record.has_primary()) UpdateSet(group.placed_ids, record.id(), is_added);
  const auto& racks = record.spec().racks().allowed_racks();
  if (racks.empty()) return;
  const auto entry =
      group.ids_by_allowed_racks.try_emplace(std::vector(racks.begin(), racks.end())).first;
  UpdateSet(entry->second, record.id(), is_added);
  if (entry->second.empty()) group.ids_by_allowed_racks.erase(entry);
}

template <typename Map>
const typename Map::mapped_type& FindOrEmpty(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kEmpty;
  const auto entry = map.find(key);
  return entry == map.end() ? kEmpty : entry->second;
}

bool HaveSameTenantAndSwitches(const Record& left, const Record& right) {
  const auto get_switch_id = [](const auto* residency) { return residency->host().switch_id(); };
  return left.tenant().id() == right.tenant().id() &&
         std::ranges::equal(ListResidencies(left), ListResidencies(right), {}, get_switch_id,
                            get_switch_id);
}

}  // namespace

uint64_t AllocationIndex::Usage::CountQuotaWords(const Tables& removed, const Tables& added) const {
  const uint64_t granted_word_count =
      word_count + CountGrantedWords(added) - CountGrantedWords(removed);
  return std::max(requested_word_count + CountWords(added) - CountWords(removed),
                  granted_word_count - std::min(granted_word_count, kQuotaPaddingWords));
}

std::vector<AllocationId> TakeNextIds(const AllocationIdSet& ids, AllocationId& cursor,
                                      size_t max_count) {
  std::vector<AllocationId> taken;
  for (auto next = ids.upper_bound(cursor); taken.size() < std::min(max_count, ids.size());
       ++next) {
    if (next == ids.end()) next = ids.begin();
    taken.push_back(cursor = *next);
  }
  return taken;
}

bool AdvanceCursor(const AllocationIdSet& ids, AllocationId& cursor) {
  const auto next = ids.upper_bound(cursor);
  if (next != ids.end()) cursor = *next;
  return next != ids.end();
}

RecordPointer AllocationIndex::Replace(AllocationId id, RecordPointer record) {
  RecordPointer& current = records_[id];
  RecordPointer previous = std::exchange(current, std::move(record));
  const bool keeps_ids = previous && current && HaveSameTenantAndSwitches(*previous, *current);
  if (!previous || !current) UpdateSet(ids_, id, current != nullptr);
  if (previous) UpdateIndexes(*previous, false, keeps_ids);
  if (current) {
    UpdateIndexes(*current, true, keeps_ids);
  } else {
    records_.erase(id);
  }
  return previous;
}

RecordPointer AllocationIndex::Find(AllocationId id) const {
  work_.AddLookups(1);
  return FindOrEmpty(records_, id);
}

const AllocationIndex::Usage& AllocationIndex::GetTenantUsage(uint32_t tenant_id) const {
  return FindOrEmpty(tenants_, tenant_id);
}

const AllocationIndex::Usage& AllocationIndex::GetSwitchUsage(SwitchId switch_id) const {
  static const Usage kEmpty;
  const Usage* usage = switches_.Find(switch_id);
  return usage == nullptr ? kEmpty : *usage;
}

const AllocationIndex::Group& AllocationIndex::GetGroup(uint32_t tenant_id, GroupKind kind,
                                                        const std::string& name) const {
  return FindOrEmpty(groups_, {tenant_id, kind, name});
}

void AllocationIndex::UpdateIndexes(const Record& record, bool is_added, bool keeps_ids) {
  const AllocationId id = record.id();
  const uint32_t tenant_id = record.tenant().id();
  Usage& tenant = tenants_[tenant_id];
  if (!keeps_ids) UpdateSet(tenant.ids, id, is_added);
  UpdateCounts(tenant, CountChargedWords(record, CountGrantedWords), is_added);
  const uint64_t billed_word_count = CountBilledWords(record);
  tenant.billed_word_count += is_added ? billed_word_count : -billed_word_count;
  const uint64_t requested_word_count = CountChargedWords(record, CountWords);
  tenant.requested_word_count += is_added ? requested_word_count : -requested_word_count;
  const uint64_t transient_word_count = CountWordsBeyondTarget(record);
  tenant.transient_word_count += is_added ? transient_word_count : -transient_word_count;
  const uint64_t spec_byte_count = requested_word_count == 0 ? 0 : record.spec().ByteSizeLong();
  tenant.spec_byte_count += is_added ? spec_byte_count : -spec_byte_count;
  spec_byte_count_ += is_added ? spec_byte_count : -spec_byte_count;
  if (tenant.ids.empty()) tenants_.erase(tenant_id);

  const bool is_waiting = !IsSettled(record);
  for (const proto::Residency* residency : ListResidencies(record)) {
    Usage& usage = switches_.FindOrInsert(residency->host().switch_id());
    if (!keeps_ids) UpdateSet(usage.ids, id, is_added);
    if (is_waiting) UpdateSet(usage.waiting_ids, id, is_added);
    if (residency == &record.primary()) {
      UpdateCounts(usage, CountWords(record.spec().tables()), is_added);
      if (record.spec().ttl_s() != 0) UpdateSet(usage.expiring_ids, id, is_added);
    }
  }

  const auto update_group = [&](GroupKind kind, const std::string& name) {
    if (name.empty() || !IsVisible(record)) return;
    const auto group = groups_.try_emplace({tenant_id, kind, name}).first;
    UpdateGroup(group->second, record, is_added);
    if (group->second.ids.empty()) groups_.erase(group);
  };
  update_group(GroupKind::kAffinity, record.spec().racks().affinity_group());
  update_group(GroupKind::kAntiAffinity, record.spec().racks().anti_affinity_group());

  if (IsElastic(record.spec()) && record.has_primary()) {
    const proto::Residency& target =
        record.move().has_destination() ? record.move().destination() : record.primary();
    const auto entry = elastic_ids_.try_emplace(target.host().switch_id()).first;
    UpdateSet(entry->second, id, is_added);
    if (entry->second.empty()) elastic_ids_.erase(entry);
  }
  if (record.has_move()) UpdateSet(moving_ids_, id, is_added);
  if (AwaitsPlacement(record)) {
    UpdateSet(unplaced_ids_, id, is_added);
    UpdateSet(unplaced_sizes_, {billed_word_count, id}, is_added);
    unplaced_word_count_ += is_added ? billed_word_count : -billed_word_count;
    UpdateSet(switches_.FindOrInsert(record.former_switch_id()).unplaced_ids, id, is_added);
    if (!record.spec().racks().affinity_group().empty())
      UpdateSet(unplaced_member_ids_, id, is_added);
  }
  for (const proto::ReplacedToken& replaced : ListReplacedTokens(record)) {
    if (!IsVisible(record) || replaced.expiry_unix_ms() == 0) continue;
    UpdateSet(token_expiries_, {replaced.expiry_unix_ms(), id}, is_added);
  }
}

}  // namespace capsule::allocator
