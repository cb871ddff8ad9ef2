// The part of UsageMeter that reads the stored totals at the start of a term.
#include <algorithm>
#include <utility>

#include "base/status.h"
#include "request_handling/usage_meter.h"

namespace capsule::allocator {
namespace {

// In the units of a WorkMeter.
constexpr size_t kLoadedBytesPerLookup = 8;

}  // namespace

void UsageMeter::BeginLoad() {
  load_ = Load{.start_time = ledger_.GetBillingTime(),
               .word_counts = state_.takeover_index().TakeBilledWordCounts()};
}

absl::StatusOr<bool> UsageMeter::ContinueLoad(Follower& follower) {
  Load& load = load_.value();
  if (const auto record = follower.TakeUsageRecord()) {
    const auto& [kind, entry] = *record;
    context_.work.AddLookups(1 + entry.value.size() / kLoadedBytesPerLookup);
    proto::UsagePage page;
    CAPSULE_RETURN_IF_ERROR(ParseRecord(entry.key, entry.value, page));
    if (kind == UsageRecordKind::kPage) LoadPage(page);
    if (kind == UsageRecordKind::kMemory) LoadMemoryRecord(page);
    if (kind == UsageRecordKind::kSwitches) LoadSwitchCounts(page);
    return false;
  }
  if (RecordNextElectionGaps(load)) return false;
  if (load.last_log_number != 0) next_log_number_ = load.last_log_number + 1;
  if (!load.word_samples.empty()) {
    context_.work.AddLookups(2);
    AccrueMemory(load.word_samples.front(), GetTotals(load.word_samples.front().tenant_id));
    load.word_samples.pop_front();
    return false;
  }
  if (!load.reports.empty()) {
    context_.work.AddLookups(1 + 2 * load.reports.front().tenant_traffic_size());
    AddCounts(load.reports.front());
    load.reports.pop_front();
    return false;
  }
  const auto requests = std::move(load.requests);
  load_.reset();
  for (const auto& [handle, request] : requests) Respond(handle, request);
  return true;
}

void UsageMeter::LoadPage(const proto::UsagePage& page) {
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

void UsageMeter::LoadMemoryRecord(const proto::UsagePage& page) {
  // The pages that are scheduled during the load keep the whole log.
  if (page.log_number() != 0 && std::exchange(load_->last_log_number, page.log_number()) == 0)
    first_log_number_ = next_log_number_ = page.log_number();
  for (const proto::UsagePage::Entry& entry : page.entries()) {
    const proto::TenantUsage& usage = entry.usage();
    Totals& totals = GetTotals(usage.tenant_id());
    if (usage.word_hours() < totals.word_hours) continue;
    ScheduleWrite(usage.tenant_id() / kTenantsPerPage);
    totals.word_hours = usage.word_hours();
    totals.gap_count = std::max(totals.gap_count, usage.gap_count());
    // A later page can have the same word-hours.
    const int64_t base_time_ms =
        page.log_number() == 0 ? page.base_page_unix_time_ms() : entry.base_page_unix_time_ms();
    if (base_time_ms != totals.page_unix_time_ms) continue;
    totals.word_count = usage.word_count();
    totals.accrual_time = std::chrono::nanoseconds(page.billing_time_ns());
  }
}

void UsageMeter::LoadSwitchCounts(const proto::UsagePage& page) {
  const auto is_base = [this](uint32_t tenant_id, uint64_t capsule_count) {
    return GetTotals(tenant_id).stored.capsule_count() == capsule_count;
  };
  for (const proto::UsagePage::Entry& entry : page.entries()) {
    const uint32_t tenant_id = entry.usage().tenant_id();
    if (!is_base(tenant_id, entry.usage().capsule_count())) continue;
    for (const proto::UsagePage::SwitchCount& count : entry.switches()) {
      AddCount(tenant_id, count.switch_id(), count.incarnation(), count.executed_count());
    }
  }
  for (const proto::UsagePage::SwitchCounts& counts : page.switch_counts()) {
    for (int index = 0; index < counts.tenant_ids_size(); ++index) {
      if (!is_base(counts.tenant_ids(index), counts.base_capsule_counts().at(index))) continue;
      AddCount(counts.tenant_ids(index), counts.switch_id(), counts.incarnation(),
               counts.executed_counts().at(index));
    }
  }
}

bool UsageMeter::RecordNextElectionGaps(Load& load) {
  auto page = pages_.lower_bound(load.next_page_number);
  // A tenant with memory may be in no record.
  if (!load.word_counts.empty()) {
    const uint32_t number = load.word_counts.begin()->first / kTenantsPerPage;
    if (page == pages_.end() || number < page->first) page = pages_.try_emplace(number).first;
  }
  if (page == pages_.end()) return false;
  const uint32_t page_number = page->first;
  load.next_page_number = page_number + 1;
  context_.work.AddLookups(2 * kTenantsPerPage);
  for (uint32_t index = 0; index < kTenantsPerPage; ++index) {
    const uint32_t tenant_id = page_number * kTenantsPerPage + index;
    const auto words = load.word_counts.extract(tenant_id);
    if (!words && !page->second.contains(tenant_id)) continue;
    const uint64_t word_count = words ? words.mapped() : 0;
    Totals& totals = GetTotals(tenant_id);
    if (word_count == 0 && totals.word_count == 0) continue;
    // This needs no write at once: the next leader finds the same gap.
    ++totals.gap_count;
    ScheduleWrite(page_number);
    if (word_count == totals.word_count) continue;
    // A change was committed without its memory record, so its time is unknown.
    totals.accrual_time = load.start_time;
    totals.word_count = word_count;
  }
  return true;
}

}  // namespace capsule::allocator
