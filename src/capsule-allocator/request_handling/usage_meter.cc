#include "request_handling/usage_meter.h"

#include <algorithm>
#include <utility>

namespace capsule::allocator {
namespace {

// These keep each record within a transaction: its entries take at most 28, 25 and 50 bytes.
constexpr size_t kMaxSwitchCountsPerPage = 48'000;
constexpr size_t kMaxCountsPerSwitchGroup = 30'000;
constexpr size_t kMaxTenantsPerMemoryRecord = 4096;

constexpr uint32_t kSwitchesPerGroup = 64;
// With the next tick, a count is stored within 100 ms.
constexpr Duration kSwitchGroupWriteInterval = std::chrono::milliseconds(90);
// More would delay the changes behind them.
constexpr size_t kMaxLogDeletionsPerTransaction = 4;

// The groups take turns among the ticks. Together they would make one large transaction, which
// delays the changes in it and behind it.
TimePoint GetNextGroupWriteTime(uint32_t group_number, TimePoint now) {
  const Duration shifted_time = now.time_since_epoch() + group_number * kTickInterval;
  return now + kSwitchGroupWriteInterval - shifted_time % kSwitchGroupWriteInterval;
}

double ComputeWordHours(uint64_t word_count,
                        std::chrono::duration<double, std::ratio<3600>> hours) {
  return static_cast<double>(word_count) * hours.count();
}

}  // namespace

void UsageMeter::HandleReport(const proto::Report& report) {
  if (!load_) return AddCounts(report);
  if (report.tenant_traffic().empty()) return;
  proto::Report& counts = load_->reports.emplace_back();
  counts.set_switch_id(report.switch_id());
  counts.set_incarnation(report.incarnation());
  *counts.mutable_tenant_traffic() = report.tenant_traffic();
}

void UsageMeter::AddCounts(const proto::Report& report) {
  // Each tenant costs three dependent cache misses. In separate passes, those of all overlap.
  for (const auto& traffic : report.tenant_traffic()) totals_.prefetch(traffic.tenant_id());
  for (const auto& traffic : report.tenant_traffic()) {
    const Totals& totals = GetTotals(traffic.tenant_id());
    __builtin_prefetch(&totals.stored);
    if (!totals.switches.empty()) __builtin_prefetch(&*totals.switches.begin());
  }
  for (const proto::TenantTraffic& traffic : report.tenant_traffic()) {
    AddCount(traffic.tenant_id(), report.switch_id(), report.incarnation(),
             traffic.executed_count());
  }
}

void UsageMeter::AddCount(uint32_t tenant_id, SwitchId switch_id, uint64_t incarnation,
                          uint64_t executed_count) {
  Totals& totals = GetTotals(tenant_id);
  if (!totals.switches.contains(switch_id) &&
      CountSwitchEntries(tenant_id / kTenantsPerPage) >= kMaxSwitchCountsPerPage) {
    ++totals.gap_count;
    return ScheduleWrite(tenant_id / kTenantsPerPage);
  }
  SwitchCount& included = totals.switches[switch_id];
  if (included.incarnation != incarnation) included = {incarnation, 0};
  if (executed_count <= included.executed_count) return;
  totals.capsule_count += executed_count - included.executed_count;
  const bool was_in_page = included.is_in_page;
  included = {incarnation, executed_count, /*is_in_page=*/false};
  if (was_in_page) ScheduleWrite(tenant_id / kTenantsPerPage);
  if (state_.draining_switch_ids().contains(switch_id)) {
    urgent_page_numbers_.insert(tenant_id / kTenantsPerPage);
  }
  SwitchGroup& group = switch_groups_[switch_id / kSwitchesPerGroup];
  group.is_changed = true;
  SwitchRecord& record = group.switches[switch_id];
  if (std::exchange(record.incarnation, incarnation) != incarnation) {
    for (const auto& entry : record.tenants)
      urgent_page_numbers_.insert(entry.first / kTenantsPerPage);
    record.tenants.clear();
  }
  record.tenants[tenant_id] = {executed_count, totals.stored.capsule_count()};
}

size_t UsageMeter::CountSwitchEntries(uint32_t page_number) const {
  size_t count = 0;
  for (const auto& [tenant_id, totals] : pages_.at(page_number)) count += totals->switches.size();
  return count;
}

void UsageMeter::WriteSwitchGroup(uint32_t group_number, SwitchGroup& group) {
  proto::UsagePage page;
  // The counts beyond the limit wait for their pages. Their switches repeat them to a new leader.
  size_t remaining_count = kMaxCountsPerSwitchGroup;
  for (auto& [switch_id, record] : group.switches) {
    proto::UsagePage::SwitchCounts& counts = *page.add_switch_counts();
    const auto tenant_count = static_cast<int>(record.tenants.size());
    counts.mutable_tenant_ids()->Reserve(tenant_count);
    counts.mutable_executed_counts()->Reserve(tenant_count);
    counts.mutable_base_capsule_counts()->Reserve(tenant_count);
    counts.set_switch_id(switch_id);
    counts.set_incarnation(record.incarnation);
    for (const auto& [tenant_id, count] : record.tenants) {
      if (remaining_count == 0) break;
      --remaining_count;
      counts.add_tenant_ids(tenant_id);
      counts.add_executed_counts(count.executed_count);
      counts.add_base_capsule_counts(count.base_capsule_count);
    }
  }
  group.is_changed = false;
  group.next_write_time = GetNextGroupWriteTime(group_number, context_.now);
  AppendPage(GetSwitchUsageKey(group_number), std::move(page), /*is_deferrable=*/false);
}

void UsageMeter::StoreChanges() {
  if (load_) {
    for (const uint32_t tenant_id : state_.TakeChangedTenantIds())
      load_->word_samples.push_back(SampleWords(tenant_id));
    return;
  }
  for (const uint32_t tenant_id : state_.TakeInterruptedTenantIds()) {
    ++GetTotals(tenant_id).gap_count;
    unlogged_tenant_ids_.insert(tenant_id);
    ScheduleWrite(tenant_id / kTenantsPerPage);
  }
  for (const uint32_t tenant_id : state_.TakeChangedTenantIds())
    AccrueMemory(SampleWords(tenant_id), GetTotals(tenant_id));
  for (const uint32_t page_number : std::exchange(urgent_page_numbers_, {})) WritePage(page_number);
  if (!ledger_.IsTransactionDue()) return;
  if (!unlogged_tenant_ids_.empty()) WriteMemoryRecord();
  TrimLog();
}

void UsageMeter::WriteMemoryRecord() {
  proto::UsagePage page;
  while (!unlogged_tenant_ids_.empty() &&
         std::cmp_less(page.entries_size(), kMaxTenantsPerMemoryRecord)) {
    const uint32_t tenant_id = *unlogged_tenant_ids_.begin();
    Totals& totals = GetTotals(tenant_id);
    AccrueMemory(SampleWords(tenant_id), totals);
    unlogged_tenant_ids_.erase(tenant_id);
    ScheduleWrite(tenant_id / kTenantsPerPage);
    proto::UsagePage::Entry& entry = *page.add_entries();
    entry.set_base_page_unix_time_ms(totals.page_unix_time_ms);
    proto::TenantUsage& usage = *entry.mutable_usage();
    usage.set_tenant_id(tenant_id);
    usage.set_word_hours(totals.word_hours);
    usage.set_word_count(totals.word_count);
    usage.set_gap_count(totals.gap_count);
  }
  page.set_log_number(next_log_number_);
  AppendPage(GetMemoryUsageKey(next_log_number_++), std::move(page));
}

void UsageMeter::Tick() {
  if (load_) return;
  // Enough for a pass over all pages within kUsageWriteDelay.
  for (size_t count = 1 + pages_.size() / (kUsageWriteDelay / kTickInterval);
       count > 0 && !scheduled_writes_.empty() && context_.now >= scheduled_writes_.front().time;
       --count) {
    const uint32_t page_number = scheduled_writes_.front().page_number;
    scheduled_writes_.pop_front();
    scheduled_page_numbers_.erase(page_number);
    WritePage(page_number);
  }
  // The counts of a replaced incarnation must reach their pages before their group is rewritten.
  StoreChanges();
  for (auto& [group_number, group] : switch_groups_) {
    if (group.is_changed && context_.now >= group.next_write_time)
      WriteSwitchGroup(group_number, group);
  }
}

void UsageMeter::TrimLog() {
  const uint64_t end_number =
      scheduled_writes_.empty() ? next_log_number_ : scheduled_writes_.front().log_number;
  Mutation mutation;
  mutation.is_deferrable = true;
  while (first_log_number_ < end_number &&
         mutation.writes.size() < kMaxLogDeletionsPerTransaction) {
    mutation.writes.push_back({GetMemoryUsageKey(first_log_number_++), std::nullopt});
  }
  if (!mutation.writes.empty()) ledger_.Append(std::move(mutation));
}

void UsageMeter::Respond(RequestHandle handle, const proto::LedgerRequest& request) {
  if (load_) return load_->requests.push_back({handle, request});
  const uint32_t tenant_id = request.tenant().id();
  proto::LedgerResponse response;
  response.set_cell_count(state_.CountCells());
  if (tenant_id != 0) {
    const Totals& totals = GetTotals(tenant_id);
    WritePage(tenant_id / kTenantsPerPage);
    *response.add_tenant_usage() = totals.stored;
  } else {
    for (auto page = pages_.lower_bound(request.first_usage_page()); page != pages_.end(); ++page) {
      if (std::cmp_greater_equal(response.tenant_usage_size(), kMaxUsageResponseTenantCount)) {
        response.set_next_usage_page(page->first);
        break;
      }
      for (const auto& [id, totals] : page->second) {
        proto::TenantUsage& usage = *response.add_tenant_usage() = totals->stored;
        usage.set_tenant_id(id);
        usage.set_word_count(totals->word_count);
      }
    }
  }
  ledger_.RespondAfterCommit(handle, std::move(response));
}

UsageMeter::Totals& UsageMeter::GetTotals(uint32_t tenant_id) {
  const auto [entry, is_new] = totals_.try_emplace(tenant_id);
  if (is_new) pages_[tenant_id / kTenantsPerPage][tenant_id] = &entry->second;
  return entry->second;
}

UsageMeter::WordSample UsageMeter::SampleWords(uint32_t tenant_id) const {
  return {tenant_id, ledger_.GetBillingTime(),
          state_.allocations().GetTenantUsage(tenant_id).billed_word_count};
}

void UsageMeter::AccrueMemory(const WordSample& sample, Totals& totals) {
  const auto& [tenant_id, time, word_count] = sample;
  totals.word_hours +=
      ComputeWordHours(totals.word_count, time - std::exchange(totals.accrual_time, time));
  if (std::exchange(totals.word_count, word_count) != word_count)
    unlogged_tenant_ids_.insert(tenant_id);
}

void UsageMeter::ScheduleWrite(uint32_t page_number) {
  if (!scheduled_page_numbers_.insert(page_number).second) return;
  scheduled_writes_.push_back({context_.now + kUsageWriteDelay, page_number, next_log_number_});
}

void UsageMeter::WritePage(uint32_t page_number) {
  // Only when room is short, because a removed switch that is added again repeats its counts.
  const bool drops_removed_switches = CountSwitchEntries(page_number) > kMaxSwitchCountsPerPage / 2;
  proto::UsagePage page;
  for (const auto& [tenant_id, pointer] : pages_.at(page_number)) {
    Totals& totals = *pointer;
    if (drops_removed_switches) {
      absl::erase_if(totals.switches, [this](const auto& entry) {
        return entry.second.is_in_page && state_.FindSwitch(entry.first) == nullptr;
      });
    }
    AccrueMemory(SampleWords(tenant_id), totals);
    if (totals.word_count > 0) ScheduleWrite(page_number);
    totals.stored.set_tenant_id(tenant_id);
    totals.stored.set_capsule_count(totals.capsule_count);
    totals.stored.set_word_hours(totals.word_hours);
    totals.stored.set_word_count(totals.word_count);
    totals.stored.set_gap_count(totals.gap_count);
    proto::UsagePage::Entry& entry = *page.add_entries();
    *entry.mutable_usage() = totals.stored;
    for (auto& [switch_id, included] : totals.switches) {
      proto::UsagePage::SwitchCount& count = *entry.add_switches();
      count.set_switch_id(switch_id);
      count.set_incarnation(included.incarnation);
      count.set_executed_count(included.executed_count);
      if (std::exchange(included.is_in_page, true)) continue;
      switch_groups_[switch_id / kSwitchesPerGroup].switches[switch_id].tenants.erase(tenant_id);
    }
  }
  const int64_t unix_time_ms = AppendPage(GetUsagePageKey(page_number), std::move(page));
  for (auto& [id, totals] : pages_.at(page_number)) totals->page_unix_time_ms = unix_time_ms;
}

int64_t UsageMeter::AppendPage(std::string key, proto::UsagePage page, bool is_deferrable) {
  page.set_unix_time_ms(context_.options.get_unix_time_ms());
  page.set_billing_time_ns(ledger_.GetBillingTime() / std::chrono::nanoseconds(1));
  Mutation mutation;
  mutation.writes.push_back({std::move(key), page.SerializeAsString()});
  mutation.is_deferrable = is_deferrable;
  ledger_.Append(std::move(mutation));
  return page.unix_time_ms();
}

}  // namespace capsule::allocator
