// Keeps the committed plan of a request until that request has started or failed, also through a
// failover. The ledger has the plan before its first shrink. A new leader reserves its room, quota
// and rack groups before any other decision, and the repeat of the request then continues it.
//
// The request itself is not stored, so nothing runs that no caller waits for.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "scheduling/pending_change.h"

namespace capsule::allocator {

class CommittedPlans {
 public:
  CommittedPlans(Context& context, Ledger& ledger, LedgerState& state)
      : context_(context), ledger_(ledger), state_(state) {}

  // Suspends the stored plans of the requests that `requests` does not know.
  void Load(const LedgerSnapshot& snapshot, const RequestLog& requests);
  // For an active leader. Erases the plans that have been suspended for kRetryWindow.
  void Tick();

  // Stores the new plan of `change` once that is committed. `record` is that of `change`, and
  // `added_word_count` is at least what it adds to its tenant's usage.
  void StoreOnCommit(PendingChange& change, const Record& record, uint64_t added_word_count);
  // The plan of `change` has other steps now.
  void Update(PendingChange& change);
  // Ends the plan of `change`, if it has one.
  void Erase(PendingChange& change);

  // `change` ends without a result. If its plan is committed, that is kept for a repeat.
  void Suspend(PendingChange& change);
  bool IsSuspended(const std::string& key) const { return suspended_plans_.contains(key); }
  // Gives `change` the plan of its earlier copy, if that is suspended.
  void Resume(PendingChange& change);

  const Commitments& commitments() const { return commitments_; }

 private:
  struct SuspendedPlan {
    std::unique_ptr<ActivePlan> plan;
    std::unique_ptr<Commitments::Entry> commitment;
    // Set by the next Tick.
    std::optional<TimePoint> deadline = std::nullopt;
  };

  void Store(PendingChange& change, proto::StoredPlan stored);
  void AddSuspended(SuspendedPlan suspended);
  void EraseRecord(const std::string& key);

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  Commitments commitments_;
  // By request key.
  absl::btree_map<std::string, SuspendedPlan> suspended_plans_;
  // The keys that have been suspended since the last Tick, and the others in the order of their
  // deadlines. Both may have keys that have been resumed since.
  std::vector<std::string> new_keys_;
  std::deque<std::pair<TimePoint, std::string>> deadlines_;
};

}  // namespace capsule::allocator
