#include "allocator/usage_meter.h"

#include <algorithm>
#include <utility>

namespace capsule::allocator {
namespace {

// A tenant takes about 20 bytes for each switch that it has used.
constexpr uint32_t kTenantsPerPage = 16;

double ComputeWordHours(uint64_t word_count,
                        std::chrono::duration<double, std::ratio<3600>> hours) {
  return static_cast<double>(word_count) * hours.count();
}

}  // namespace

void UsageMeter::Load(const LedgerSnapshot& snapshot) {
  for (const proto::UsagePage& page : snapshot.usage_pages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      const proto::TenantUsage& usage = entry.usage();
      Totals& totals = GetTotals(usage.tenant_id());
      totals = {.capsule_count = usage.capsule_count(),
                .word_hours = usage.word_hours(),
                .word_count = usage.word_count(),
                .accrual_time = std::chrono::nanoseconds(page.billing_time_ns()),
                .gap_count = usage.gap_count(),
                .switches = {},
                .stored = usage,
                .page_unix_time_ms = page.unix_time_ms()};
      for (const proto::UsagePage::SwitchCount& count : entry.switches()) {
        totals.switches[count.switch_id()] = {count.incarnation(), count.executed_count()};
      }
      if (usage.word_count() > 0) ScheduleWrite(usage.tenant_id() / kTenantsPerPage);
    }
  }
  for (const proto::UsagePage& page : snapshot.memory_usages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      Totals& totals = GetTotals(entry.usage().tenant_id());
      if (entry.usage().word_hours() < totals.word_hours) continue;
      if (entry.usage().word_hours() > totals.word_hours ||
          entry.usage().gap_count() > totals.gap_count) {
        ScheduleWrite(entry.usage().tenant_id() / kTenantsPerPage);
      }
      totals.word_hours = entry.usage().word_hours();
      totals.gap_count = std::max(totals.gap_count, entry.usage().gap_count());
      // A later page can have the same word-hours.
      if (page.base_page_unix_time_ms() != totals.page_unix_time_ms) continue;
      totals.word_count = entry.usage().word_count();
      totals.accrual_time = std::chrono::nanoseconds(page.billing_time_ns());
    }
  }
  for (const proto::UsagePage& page : snapshot.switch_usages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      const uint32_t tenant_id = entry.usage().tenant_id();
      if (entry.usage().capsule_count() != GetTotals(tenant_id).stored.capsule_count()) continue;
      for (const proto::UsagePage::SwitchCount& count : entry.switches()) {
        AddCount(tenant_id, count.switch_id(), count.incarnation(), count.executed_count());
      }
    }
  }
  RecordElectionGaps();
}

void UsageMeter::RecordElectionGaps() {
  for (const uint32_t tenant_id : state_.TakeChangedTenantIds()) GetTotals(tenant_id);
  for (auto& [page_number, page] : pages_) {
    for (auto& [tenant_id, totals] : page.tenants) {
      const uint64_t word_count = state_.allocations().GetTenantUsage(tenant_id).billed_word_count;
      if (word_count == 0 && totals.word_count == 0) continue;
      // This needs no write at once: the next leader finds the same gap.
      ++totals.gap_count;
      ScheduleWrite(page_number);
      if (word_count == totals.word_count) continue;
      // A change was committed without its memory record, so its time is unknown.
      totals.accrual_time = ledger_.GetBillingTime();
      totals.word_count = word_count;
    }
  }
}

void UsageMeter::HandleReport(const proto::Report& report) {
  for (const proto::TenantTraffic& traffic : report.tenant_traffic()) {
    AddCount(traffic.tenant_id(), report.switch_id(), report.incarnation(),
             traffic.executed_count());
  }
}

void UsageMeter::AddCount(uint32_t tenant_id, SwitchId switch_id, uint64_t incarnation,
                          uint64_t executed_count) {
  Totals& totals = GetTotals(tenant_id);
  SwitchCount& included = totals.switches[switch_id];
  if (included.incarnation != incarnation) included = {incarnation, 0};
  if (executed_count <= included.executed_count) return;
  totals.capsule_count += executed_count - included.executed_count;
  included = {incarnation, executed_count, /*is_in_page=*/false};
  ScheduleWrite(tenant_id / kTenantsPerPage);
  if (state_.draining_switch_ids().contains(switch_id)) {
    urgent_page_numbers_.insert(tenant_id / kTenantsPerPage);
  }
  SwitchRecord& record = switch_records_[switch_id];
  if (std::exchange(record.incarnation, incarnation) != incarnation) {
    for (const uint32_t id : record.tenant_ids) urgent_page_numbers_.insert(id / kTenantsPerPage);
  }
  record.tenant_ids.insert(tenant_id);
  changed_switch_ids_.insert(switch_id);
}

void UsageMeter::WriteSwitchRecord(SwitchId switch_id) {
  std::set<uint32_t>& tenant_ids = switch_records_.at(switch_id).tenant_ids;
  std::erase_if(tenant_ids,
                [&](uint32_t id) { return GetTotals(id).switches.at(switch_id).is_in_page; });
  proto::UsagePage page;
  for (const uint32_t tenant_id : tenant_ids) {
    const Totals& totals = GetTotals(tenant_id);
    proto::UsagePage::Entry& entry = *page.add_entries();
    entry.mutable_usage()->set_tenant_id(tenant_id);
    entry.mutable_usage()->set_capsule_count(totals.stored.capsule_count());
    totals.switches.at(switch_id).AddTo(entry, switch_id);
  }
  AppendPage(GetSwitchUsageKey(switch_id), std::move(page));
}

void UsageMeter::SwitchCount::AddTo(proto::UsagePage::Entry& entry, SwitchId switch_id) const {
  proto::UsagePage::SwitchCount& count = *entry.add_switches();
  count.set_switch_id(switch_id);
  count.set_incarnation(incarnation);
  count.set_executed_count(executed_count);
}

void UsageMeter::StoreChanges() {
  for (const uint32_t tenant_id : state_.TakeInterruptedTenantIds()) RecordGap(tenant_id);
  for (const uint32_t tenant_id : state_.TakeChangedTenantIds()) {
    AccrueMemory(tenant_id, GetTotals(tenant_id));
    ScheduleWrite(tenant_id / kTenantsPerPage);
  }
  for (const uint32_t page_number : std::exchange(urgent_page_numbers_, {})) WritePage(page_number);
  for (const SwitchId switch_id : std::exchange(changed_switch_ids_, {}))
    WriteSwitchRecord(switch_id);
}

void UsageMeter::Tick() {
  if (scheduled_writes_.empty() || context_.now < scheduled_writes_.front().first) return;
  const uint32_t page_number = scheduled_writes_.front().second;
  scheduled_writes_.pop_front();
  pages_.at(page_number).is_scheduled = false;
  WritePage(page_number);
}

void UsageMeter::RecordGap(uint32_t tenant_id) {
  Totals& totals = GetTotals(tenant_id);
  ++totals.gap_count;
  AccrueMemory(tenant_id, totals, /*has_gap=*/true);
  ScheduleWrite(tenant_id / kTenantsPerPage);
}

void UsageMeter::Respond(RequestHandle handle, const proto::CellRequest& request) {
  const uint32_t tenant_id = request.tenant().id();
  proto::CellResponse response;
  if (tenant_id != 0) {
    const Totals& totals = GetTotals(tenant_id);
    WritePage(tenant_id / kTenantsPerPage);
    *response.add_tenant_usage() = totals.stored;
  } else {
    for (const auto& [page_number, page] : pages_) {
      for (const auto& [id, totals] : page.tenants) {
        proto::TenantUsage& usage = *response.add_tenant_usage() = totals.stored;
        usage.set_tenant_id(id);
        usage.set_word_count(totals.word_count);
      }
    }
  }
  ledger_.RespondAfterCommit(handle, std::move(response));
}

UsageMeter::Totals& UsageMeter::GetTotals(uint32_t tenant_id) {
  return pages_[tenant_id / kTenantsPerPage].tenants[tenant_id];
}

void UsageMeter::AccrueMemory(uint32_t tenant_id, Totals& totals, bool has_gap) {
  const Duration time = ledger_.GetBillingTime();
  totals.word_hours +=
      ComputeWordHours(totals.word_count, time - std::exchange(totals.accrual_time, time));
  const uint64_t word_count = state_.allocations().GetTenantUsage(tenant_id).billed_word_count;
  if (std::exchange(totals.word_count, word_count) == word_count && !has_gap) return;
  proto::UsagePage page;
  proto::TenantUsage& usage = *page.add_entries()->mutable_usage();
  usage.set_tenant_id(tenant_id);
  usage.set_word_hours(totals.word_hours);
  usage.set_word_count(word_count);
  usage.set_gap_count(totals.gap_count);
  page.set_base_page_unix_time_ms(totals.page_unix_time_ms);
  AppendPage(GetMemoryUsageKey(tenant_id), std::move(page));
}

void UsageMeter::ScheduleWrite(uint32_t page_number) {
  if (std::exchange(pages_.at(page_number).is_scheduled, true)) return;
  scheduled_writes_.emplace_back(context_.now + kUsageWriteDelay, page_number);
}

void UsageMeter::WritePage(uint32_t page_number) {
  proto::UsagePage page;
  for (auto& [tenant_id, totals] : pages_.at(page_number).tenants) {
    AccrueMemory(tenant_id, totals);
    if (totals.word_count > 0) ScheduleWrite(page_number);
    totals.stored.set_tenant_id(tenant_id);
    totals.stored.set_capsule_count(totals.capsule_count);
    totals.stored.set_word_hours(totals.word_hours);
    totals.stored.set_word_count(totals.word_count);
    totals.stored.set_gap_count(totals.gap_count);
    proto::UsagePage::Entry& entry = *page.add_entries();
    *entry.mutable_usage() = totals.stored;
    for (auto& [switch_id, included] : totals.switches) {
      included.AddTo(entry, switch_id);
      included.is_in_page = true;
    }
  }
  const int64_t unix_time_ms = AppendPage(GetUsagePageKey(page_number), std::move(page));
  for (auto& [id, totals] : pages_.at(page_number).tenants) totals.page_unix_time_ms = unix_time_ms;
}

int64_t UsageMeter::AppendPage(std::string key, proto::UsagePage page) {
  page.set_unix_time_ms(context_.options.get_unix_time_ms());
  page.set_billing_time_ns(ledger_.GetBillingTime() / std::chrono::nanoseconds(1));
  Mutation mutation;
  mutation.writes.push_back({std::move(key), page.SerializeAsString()});
  mutation.is_deferrable = true;
  ledger_.Append(std::move(mutation));
  return page.unix_time_ms();
}

}  // namespace capsule::allocator
