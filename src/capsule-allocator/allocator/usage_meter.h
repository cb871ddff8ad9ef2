// Each tenant's totals of executed capsules and of memory held over time in this cell.
//
// A switch reports a tenant's capsules since its own start. The ledger stores each total together
// with the counts that it includes, so a new leader adds exactly the capsules that are missing.
// Those pages are large and wait for seconds, so a small record for each switch has the newer
// counts.
//
// An allocation that changes cells is billed by the source cell until MoveRecord.commit_time_us,
// and by the destination cell from then on. That cell adds the time that passed before it learned
// of it.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <set>

#include "allocator/cell_state.h"
#include "allocator_limits/limits.h"

namespace capsule::allocator {

class UsageMeter {
 public:
  UsageMeter(Context& context, Ledger& ledger, CellState& state)
      : context_(context), ledger_(ledger), state_(state) {}

  void Load(const LedgerSnapshot& snapshot);
  void HandleReport(const proto::Report& report);
  // Call it before each transaction, so that a change of memory is stored with its time.
  void StoreChanges();
  // Stores at most one page.
  void Tick();

  // Call it once the record that exports an allocation of the tenant is stored.
  void StopBillingExport(uint32_t tenant_id) { AccrueMemory(tenant_id, GetTotals(tenant_id)); }
  // Bills the import of `move_version` from `commit_time_us`. Does nothing if that is 0, or if the
  // import is billed already or has ended. Returns whether it has changed the totals.
  bool StartBillingImport(AllocationId id, uint32_t move_version, int64_t commit_time_us);

  // Answers with stored totals only, so that no later answer has lower ones. Those of one tenant
  // are first brought up to date. Without `is_active` the ledger may be outdated, and the
  // unconfirmed exports are ignored.
  void Respond(RequestHandle handle, const proto::CellRequest& request, bool is_active);

 private:
  struct SwitchCount {
    void AddTo(proto::UsagePage::Entry& entry, SwitchId switch_id) const;

    uint64_t incarnation = 0;
    uint64_t executed_count = 0;
    bool is_in_page = true;
  };
  // See UsagePage.
  struct PageTime {
    explicit PageTime(const proto::UsagePage& page)
        : unix_time_ms(page.unix_time_ms()), steady_time_ms(page.steady_time_ms()) {}

    int64_t unix_time_ms;
    int64_t steady_time_ms;
  };
  struct Totals {
    uint64_t capsule_count = 0;
    // Up to `accrual_time`, since when the tenant has held `word_count`.
    double word_hours = 0;
    uint64_t word_count = 0;
    TimePoint accrual_time;
    absl::btree_map<SwitchId, SwitchCount> switches;
    proto::TenantUsage stored;
    // Replaces `accrual_time` at the first accrual. The SteadyClock may have no time at the load.
    std::optional<PageTime> loaded_time;
    // UsagePage.unix_time_ms of the tenant's latest page. 0 while no page has the tenant.
    int64_t page_unix_time_ms = 0;
  };
  struct Page {
    std::map<uint32_t, Totals> tenants;
    bool is_scheduled = false;
  };

  struct SwitchRecord {
    uint64_t incarnation = 0;
    // Includes every tenant whose count of this switch is not in its page.
    std::set<uint32_t> tenant_ids;
  };

  Totals& GetTotals(uint32_t tenant_id);
  void AddCount(uint32_t tenant_id, SwitchId switch_id, uint64_t incarnation,
                uint64_t executed_count);
  void ListOverdueExports(uint32_t tenant_id, proto::CellResponse& response) const;
  void WriteSwitchRecord(SwitchId switch_id);
  // After a restore or a rollback, nothing is known about the time since the pages were written.
  void RestartAccrualAfterRecovery();
  void AccrueMemory(uint32_t tenant_id, Totals& totals, double added_word_hours = 0);
  void ScheduleWrite(uint32_t page_number);
  void WritePage(uint32_t page_number);
  // Returns the unix_time_ms that it gives the page.
  int64_t AppendPage(std::string key, proto::UsagePage page);
  TimePoint GetWriteTime(const PageTime& time) const;

  Context& context_;
  Ledger& ledger_;
  CellState& state_;
  std::map<uint32_t, Page> pages_;
  std::map<SwitchId, SwitchRecord> switch_records_;
  std::set<SwitchId> changed_switch_ids_;
  bool has_loaded_stale_pages_ = false;
  bool was_recovering_ = false;
  // With new counts of a draining switch, or counts of an incarnation that has been replaced.
  std::set<uint32_t> urgent_page_numbers_;
  // The due times and numbers of the pages with `is_scheduled`, earliest first.
  std::deque<std::pair<TimePoint, uint32_t>> scheduled_writes_;
};

}  // namespace capsule::allocator
