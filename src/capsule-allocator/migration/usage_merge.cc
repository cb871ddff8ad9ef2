// A tenant's usage is the sum over the cells. Each cell stored pages of totals, and newer figures
// for single tenants and switches. The merged ledger has only pages.
#include <algorithm>

#include "migration/merge_parts.h"

namespace capsule::migration {
namespace {

using SwitchCount = proto::UsagePage::SwitchCount;

constexpr uint32_t kTenantsPerUsagePage = 16;

struct CellUsage {
  proto::TenantUsage usage;
  // As in the tenant's page.
  uint64_t page_capsule_count = 0;
  // The latest reports that `usage` includes.
  std::map<SwitchId, SwitchCount> switches;
};

void AddSwitchCount(CellUsage& totals, const SwitchCount& count) {
  SwitchCount& included = totals.switches[count.switch_id()];
  const uint64_t included_count =
      included.incarnation() == count.incarnation() ? included.executed_count() : 0;
  if (count.executed_count() <= included_count) return;
  totals.usage.set_capsule_count(totals.usage.capsule_count() + count.executed_count() -
                                 included_count);
  included = count;
}

// By tenant ID.
std::map<uint32_t, CellUsage> SumCellUsage(const allocator::LedgerSnapshot& cell) {
  std::map<uint32_t, CellUsage> tenants;
  for (const proto::UsagePage& page : cell.usage_pages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      CellUsage& totals = tenants[entry.usage().tenant_id()];
      totals.usage = entry.usage();
      totals.page_capsule_count = entry.usage().capsule_count();
      for (const SwitchCount& count : entry.switches()) totals.switches[count.switch_id()] = count;
    }
  }
  for (const proto::UsagePage& page : cell.memory_usages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      proto::TenantUsage& usage = tenants[entry.usage().tenant_id()].usage;
      if (entry.usage().word_hours() < usage.word_hours()) continue;
      usage.set_word_hours(entry.usage().word_hours());
      usage.set_word_count(entry.usage().word_count());
    }
  }
  for (const proto::UsagePage& page : cell.switch_usages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      CellUsage& totals = tenants[entry.usage().tenant_id()];
      if (entry.usage().capsule_count() != totals.page_capsule_count) continue;
      for (const SwitchCount& count : entry.switches()) AddSwitchCount(totals, count);
    }
  }
  return tenants;
}

}  // namespace

void MergeUsage(const CellSnapshots& cells, StoreContents& merged) {
  std::map<uint32_t, proto::UsagePage::Entry> entries;
  for (const allocator::LedgerSnapshot& cell : cells) {
    std::set<SwitchId> switch_ids;
    for (const proto::SwitchRecord& host : cell.switches) switch_ids.insert(host.spec().id());
    for (const auto& [tenant_id, totals] : SumCellUsage(cell)) {
      proto::UsagePage::Entry& entry = entries[tenant_id];
      proto::TenantUsage& sum = *entry.mutable_usage();
      sum.set_tenant_id(tenant_id);
      sum.set_capsule_count(sum.capsule_count() + totals.usage.capsule_count());
      sum.set_word_hours(sum.word_hours() + totals.usage.word_hours());
      sum.set_word_count(sum.word_count() + totals.usage.word_count());
      for (const auto& [switch_id, count] : totals.switches) {
        // A switch keeps counters for each cell, and reports only those of its last one.
        const auto known =
            std::ranges::find(*entry.mutable_switches(), switch_id, &SwitchCount::switch_id);
        if (known == entry.mutable_switches()->end()) {
          *entry.add_switches() = count;
        } else if (switch_ids.contains(switch_id)) {
          *known = count;
        }
      }
    }
  }
  std::map<uint32_t, proto::UsagePage> pages;
  for (auto& [tenant_id, entry] : entries) {
    *pages[tenant_id / kTenantsPerUsagePage].add_entries() = std::move(entry);
  }
  for (const auto& [number, page] : pages) {
    merged[allocator::GetUsagePageKey(number)] = page.SerializeAsString();
  }
}

}  // namespace capsule::migration
