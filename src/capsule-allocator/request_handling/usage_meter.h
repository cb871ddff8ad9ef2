// Each tenant's totals of executed capsules and of memory held over time in the fleet.
//
// A switch reports a tenant's capsules since its own start. The ledger stores each total together
// with the counts that it includes, so a new leader adds exactly the capsules that are missing.
// Those pages are large and wait for seconds. The newer counts are in one record for each group of
// switches, and the newer word counts in a log, to which a transaction adds at most one record.
//
// Word-hours follow Ledger::GetBillingTime, which only monotonic clocks advance. So both totals are
// lower bounds. TenantUsage.gap_count rises with each event that may have left use uncounted.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "allocator_limits/limits.h"
#include "ledger/follower.h"

namespace capsule::allocator {

class UsageMeter {
 public:
  UsageMeter(Context& context, Ledger& ledger, LedgerState& state)
      : context_(context), ledger_(ledger), state_(state) {}

  // Call it after LedgerState::BeginTerm. The changes, reports and requests wait until the load has
  // ended. These two are in usage_load.cc.
  void BeginLoad();
  // Takes one step, and returns whether it was the last. DATA_LOSS if a record is damaged.
  absl::StatusOr<bool> ContinueLoad(Follower& follower);

  void HandleReport(const proto::Report& report);
  // Call it before each transaction, so that a change of memory is stored with its time.
  void StoreChanges();
  // Stores the pages and switch groups that are due.
  void Tick();

  // Answers with stored totals only, so that no later answer has lower ones. Those of one tenant
  // are first brought up to date.
  void Respond(RequestHandle handle, const proto::LedgerRequest& request);

 private:
  // A tenant takes about 20 bytes for each switch that it has used.
  static constexpr uint32_t kTenantsPerPage = 16;

  struct SwitchCount {
    uint64_t incarnation = 0;
    uint64_t executed_count = 0;
    bool is_in_page = true;
  };
  struct Totals {
    uint64_t capsule_count = 0;
    // Up to the billing time `accrual_time`, since when the tenant has held `word_count`.
    double word_hours = 0;
    uint64_t word_count = 0;
    Duration accrual_time{};
    uint64_t gap_count = 0;
    absl::btree_map<SwitchId, SwitchCount> switches;
    proto::TenantUsage stored;
    // UsagePage.unix_time_ms of the tenant's latest page. 0 while no page has the tenant.
    int64_t page_unix_time_ms = 0;
  };
  // By tenant ID.
  using Page = absl::btree_map<uint32_t, Totals*>;

  struct UnpagedCount {
    uint64_t executed_count = 0;
    // The tenant's total in its page.
    uint64_t base_capsule_count = 0;
  };
  struct SwitchRecord {
    uint64_t incarnation = 0;
    // The tenants whose count of this switch is not in their page.
    absl::btree_map<uint32_t, UnpagedCount> tenants;
  };
  struct SwitchGroup {
    absl::btree_map<SwitchId, SwitchRecord> switches;
    bool is_changed = false;
    TimePoint next_write_time;
  };
  struct ScheduledWrite {
    TimePoint time;
    uint32_t page_number = 0;
    // The page lacks nothing of the log's earlier records.
    uint64_t log_number = 0;
  };

  struct WordSample {
    uint32_t tenant_id = 0;
    Duration billing_time{};
    uint64_t word_count = 0;
  };
  struct Load {
    // The billing time at the start of the term, and the word counts then of the tenants from
    // `next_page_number` on.
    Duration start_time{};
    TakeoverIndex::WordCounts word_counts;
    uint32_t next_page_number = 0;
    // Of the memory records so far. 0: none.
    uint64_t last_log_number = 0;
    // What has happened since that start, oldest first.
    std::deque<WordSample> word_samples = {};
    std::deque<proto::Report> reports = {};
    std::vector<std::pair<RequestHandle, proto::LedgerRequest>> requests = {};
  };

  Totals& GetTotals(uint32_t tenant_id);
  void AddCounts(const proto::Report& report);
  void AddCount(uint32_t tenant_id, SwitchId switch_id, uint64_t incarnation,
                uint64_t executed_count);
  size_t CountSwitchEntries(uint32_t page_number) const;
  // For one page. Returns false if none is left.
  bool RecordNextElectionGaps(Load& load);
  void LoadPage(const proto::UsagePage& page);
  void LoadMemoryRecord(const proto::UsagePage& page);
  void LoadSwitchCounts(const proto::UsagePage& page);
  void WriteSwitchGroup(uint32_t group_number, SwitchGroup& group);
  void WriteMemoryRecord();
  void TrimLog();
  WordSample SampleWords(uint32_t tenant_id) const;
  // Puts the tenant into the next memory record if its word count has changed.
  void AccrueMemory(const WordSample& sample, Totals& totals);
  void ScheduleWrite(uint32_t page_number);
  void WritePage(uint32_t page_number);
  // Returns the unix_time_ms that it gives the page.
  int64_t AppendPage(std::string key, proto::UsagePage page, bool is_deferrable = true);

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  std::optional<Load> load_;
  std::map<uint32_t, Page> pages_;
  // By tenant ID. Never iterated, and never erased from.
  absl::node_hash_map<uint32_t, Totals> totals_;
  std::map<uint32_t, SwitchGroup> switch_groups_;
  // For the next memory records.
  absl::btree_set<uint32_t> unlogged_tenant_ids_;
  // The log has the records from the first number up to the second, which is the next to be
  // written.
  uint64_t first_log_number_ = 1;
  uint64_t next_log_number_ = 1;
  // With new counts of a draining switch, or counts of an incarnation that has been replaced.
  std::set<uint32_t> urgent_page_numbers_;
  // Earliest first, with at most one for each page.
  std::deque<ScheduledWrite> scheduled_writes_;
  // Those of `scheduled_writes_`. Never iterated.
  absl::flat_hash_set<uint32_t> scheduled_page_numbers_;
};

}  // namespace capsule::allocator
