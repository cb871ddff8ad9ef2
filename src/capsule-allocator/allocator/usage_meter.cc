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
  has_loaded_stale_pages_ = !snapshot.cell.halt_reason().empty() || snapshot.cell.recovering();
  for (const proto::UsagePage& page : snapshot.usage_pages) {
    for (const proto::UsagePage::Entry& entry : page.entries()) {
      const proto::TenantUsage& usage = entry.usage();
      Totals& totals = GetTotals(usage.tenant_id());
      totals = {
          usage.capsule_count(), usage.word_hours(), usage.word_count(), context_.now, {}, usage,
          PageTime(page),        page.unix_time_ms()};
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
      if (entry.usage().word_hours() > totals.word_hours)
        ScheduleWrite(entry.usage().tenant_id() / kTenantsPerPage);
      totals.word_hours = entry.usage().word_hours();
      // A later page has no more word-hours if a recovery or release 0.2.0 wrote it.
      if (page.base_page_unix_time_ms() != totals.page_unix_time_ms) continue;
      totals.word_count = entry.usage().word_count();
      totals.loaded_time = PageTime(page);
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
}

TimePoint UsageMeter::GetWriteTime(const PageTime& time) const {
  const int64_t age_ms = time.steady_time_ms != 0
                             ? context_.GetSteadyTimeMs() - time.steady_time_ms
                             : context_.options.get_unix_time_ms() - time.unix_time_ms;
  return context_.now - std::chrono::milliseconds(std::max<int64_t>(age_ms, 0));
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
  AppendPage(GetSwitchUsageKey(context_.options.cell, switch_id), std::move(page));
}

void UsageMeter::SwitchCount::AddTo(proto::UsagePage::Entry& entry, SwitchId switch_id) const {
  proto::UsagePage::SwitchCount& count = *entry.add_switches();
  count.set_switch_id(switch_id);
  count.set_incarnation(incarnation);
  count.set_executed_count(executed_count);
}

void UsageMeter::StoreChanges() {
  RestartAccrualAfterRecovery();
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

bool UsageMeter::StartBillingImport(AllocationId id, uint32_t move_version,
                                    int64_t commit_time_us) {
  const RecordPointer record = state_.allocations().Find(id);
  if (commit_time_us == 0 || !record || record->ownership() != Record::OWNERSHIP_IMPORTING ||
      record->move().version() != move_version || IsBilled(*record)) {
    return false;
  }
  // The record goes first, so that no later leader adds the same time again.
  Record next = *record;
  next.mutable_move()->set_commit_time_us(commit_time_us);
  state_.StoreAllocation(std::move(next));
  const uint32_t tenant_id = record->tenant().id();
  const std::chrono::microseconds elapsed_time(
      std::max<int64_t>(context_.GetSteadyTimeUs() - commit_time_us, 0));
  AccrueMemory(tenant_id, GetTotals(tenant_id),
               ComputeWordHours(CountGrantedWords(record->spec().tables()), elapsed_time));
  return true;
}

void UsageMeter::ListOverdueExports(uint32_t tenant_id, proto::CellResponse& response) const {
  const int64_t max_commit_time_us =
      context_.GetSteadyTimeUs() - kCellResendInterval / std::chrono::microseconds(1);
  for (const AllocationId id : state_.allocations().moving_ids()) {
    const RecordPointer record = state_.allocations().Find(id);
    const int64_t commit_time_us = record->move().commit_time_us();
    if (record->ownership() != Record::OWNERSHIP_EXPORTED || commit_time_us == 0 ||
        commit_time_us > max_commit_time_us ||
        (tenant_id != 0 && record->tenant().id() != tenant_id)) {
      continue;
    }
    proto::UnconfirmedExport& entry = *response.add_unconfirmed_exports();
    entry.set_allocation_id(id);
    entry.set_move_version(record->move().version());
    entry.set_commit_time_us(commit_time_us);
  }
}

void UsageMeter::Respond(RequestHandle handle, const proto::CellRequest& request, bool is_active) {
  const uint32_t tenant_id = request.tenant().id();
  proto::CellResponse response;
  if (is_active) {
    ListOverdueExports(tenant_id, response);
    for (const proto::UnconfirmedExport& entry : request.unconfirmed_exports()) {
      const AllocationId id = entry.allocation_id();
      if (StartBillingImport(id, entry.move_version(), entry.commit_time_us()))
        WritePage(state_.allocations().Find(id)->tenant().id() / kTenantsPerPage);
    }
  }
  if (tenant_id != 0) {
    const Totals& totals = GetTotals(tenant_id);
    WritePage(tenant_id / kTenantsPerPage);
    *response.add_tenant_usage() = totals.stored;
  } else {
    for (const auto& [page_number, page] : pages_) {
      for (const auto& [id, totals] : page.tenants) *response.add_tenant_usage() = totals.stored;
    }
  }
  ledger_.RespondAfterCommit(handle, std::move(response));
}

UsageMeter::Totals& UsageMeter::GetTotals(uint32_t tenant_id) {
  return pages_[tenant_id / kTenantsPerPage].tenants[tenant_id];
}

void UsageMeter::RestartAccrualAfterRecovery() {
  const bool is_recovering = state_.cell().recovering();
  const bool has_begun = !std::exchange(was_recovering_, is_recovering) && is_recovering;
  if (!std::exchange(has_loaded_stale_pages_, false) && !has_begun) return;
  for (auto& [page_number, page] : pages_) {
    for (auto& [tenant_id, totals] : page.tenants) {
      totals.accrual_time = context_.now;
      totals.loaded_time.reset();
    }
    urgent_page_numbers_.insert(page_number);
  }
}

void UsageMeter::AccrueMemory(uint32_t tenant_id, Totals& totals, double added_word_hours) {
  RestartAccrualAfterRecovery();
  if (const auto time = std::exchange(totals.loaded_time, std::nullopt)) {
    totals.accrual_time = GetWriteTime(*time);
  }
  totals.word_hours +=
      ComputeWordHours(totals.word_count, context_.now - totals.accrual_time) + added_word_hours;
  totals.accrual_time = context_.now;
  const uint64_t word_count = state_.allocations().GetTenantUsage(tenant_id).billed_word_count;
  if (std::exchange(totals.word_count, word_count) == word_count && added_word_hours == 0) return;
  proto::UsagePage page;
  proto::TenantUsage& usage = *page.add_entries()->mutable_usage();
  usage.set_tenant_id(tenant_id);
  usage.set_word_hours(totals.word_hours);
  usage.set_word_count(word_count);
  page.set_base_page_unix_time_ms(totals.page_unix_time_ms);
  AppendPage(GetMemoryUsageKey(context_.options.cell, tenant_id), std::move(page));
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
    proto::UsagePage::Entry& entry = *page.add_entries();
    *entry.mutable_usage() = totals.stored;
    for (auto& [switch_id, included] : totals.switches) {
      included.AddTo(entry, switch_id);
      included.is_in_page = true;
    }
  }
  const int64_t unix_time_ms =
      AppendPage(GetUsagePageKey(context_.options.cell, page_number), std::move(page));
  for (auto& [id, totals] : pages_.at(page_number).tenants) totals.page_unix_time_ms = unix_time_ms;
}

int64_t UsageMeter::AppendPage(std::string key, proto::UsagePage page) {
  page.set_unix_time_ms(context_.options.get_unix_time_ms());
  page.set_steady_time_ms(context_.GetSteadyTimeMs());
  Mutation mutation;
  mutation.writes.push_back({std::move(key), page.SerializeAsString()});
  mutation.is_deferrable = true;
  ledger_.Append(std::move(mutation));
  return page.unix_time_ms();
}

}  // namespace capsule::allocator
