// What the checks share: indexes of the history, and the report.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "history/checker.h"

namespace capsule::history {

// An allocation ID and an epoch.
using EpochKey = std::pair<uint64_t, uint32_t>;

struct EpochFacts {
  Micros first_seen = kNever;
  // When a record first showed the epoch installed on a switch.
  Micros first_installed = kNever;
  // Of the installed records, the one with the highest revision, or null.
  const Record* last_installed = nullptr;
  // The records that show the epoch installed, by revision.
  std::multimap<uint64_t, const Record*> installed_records;
  // Includes the destinations of moves.
  std::set<uint32_t> switch_ids;
  // Of the capsules that a switch executed.
  const Capsule* first_completed = nullptr;
  const Capsule* last_invoked = nullptr;
};

struct AllocationFacts {
  // In order, without repeats and foreign calls. The first is the acknowledged create.
  std::vector<const Call*> calls;
  // Null if there is none.
  const Call* deletion = nullptr;

  Micros GetDeletionStart() const { return deletion ? deletion->invoked : kNever; }
};

struct CheckContext {
  explicit CheckContext(const History& checked_history);

  void AddViolation(const std::string& check, std::string description);
  // Reports a missed time limit. It is inconclusive if stalls in [start, end] sum to `excess`.
  // Disk stalls count only with `depends_on_disk`. Allocator stalls are reported but never count.
  void AddLateness(const std::string& check, std::string description, Micros start, Micros end,
                   Micros excess, bool depends_on_disk);
  void Count(const std::string& statistic) { ++report.statistics[statistic]; }
  void RaiseMaximum(const std::string& statistic, int64_t value);

  // The nodes that were not known to be healthy at some time in [start, end].
  std::set<uint32_t> GetFaultyNodes(bool is_switch, Micros start, Micros end) const;
  // Whether a list call invoked after `time` shows `record` serving, with its version and switch.
  bool IsServingAfter(const Record& record, Micros time) const;

  const History& history;
  std::map<EpochKey, EpochFacts> epochs;
  std::map<uint64_t, AllocationFacts> allocations;
  // By allocation and revision: the earliest record that showed it.
  std::map<uint64_t, std::map<uint64_t, const Record*>> revisions;
  Report report;
};

// capsule_checks.cc
void CheckCapsuleResults(CheckContext& context);
void CheckAccessControl(CheckContext& context);
void CheckSupersededEpochs(CheckContext& context);
// call_checks.cc
void CheckCalls(CheckContext& context);
void CheckListings(CheckContext& context);
// tenant_checks.cc
void CheckTenantCalls(CheckContext& context);
// memory_checks.cc
void CheckMemoryOperations(CheckContext& context);
// admission_checks.cc
void CheckQuotas(CheckContext& context);
void CheckQueuedCalls(CheckContext& context);
void CheckDrains(CheckContext& context);
// latency_checks.cc
void CheckBystanderLatency(CheckContext& context);
void CheckCallIsolation(CheckContext& context);
// fault_checks.cc
void CheckLossCauses(CheckContext& context);
void CheckNotices(CheckContext& context);
void CheckAvailability(CheckContext& context);
void CheckFailover(CheckContext& context);
void CheckCellIsolation(CheckContext& context);

}  // namespace capsule::history
