// Keeps the ledger's records and their indexes current on a replica that does not lead, so that its
// takeover reads nothing. It applies the leader's writes, and makes no decision itself.
//
// It reads the ledger once, which two members of the store confirm, and then follows a watch of one
// member. Each head has a checksum of the previous head and of the writes in between. So a damaged,
// missing or foreign transaction is never applied, and causes another read.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

class Follower {
 public:
  // The first read starts after `read_delay`.
  Follower(Context& context, Duration read_delay)
      : context_(context), deadline_(context.now + read_delay) {}

  void Tick();
  // Returns false for the result of another call.
  bool HandleStoreResult(const StoreResult& result);

  // This replica has won the election with `head`. Unless that follows the last transaction that
  // was applied, the watch has a short time to catch up, and then the ledger is read again.
  void BeginTerm(const proto::LedgerHead& head);
  // Whether every transaction from before that election has been applied.
  bool IsCurrent() const;
  // Why the last read has found no valid ledger. OK if it has, or has not finished.
  const absl::Status& status() const { return status_; }
  // Requires IsCurrent(). Stops following, and returns the records that neither state(),
  // result_page_numbers() nor TakeUsageRecord() has.
  absl::StatusOr<LedgerSnapshot> Finish();
  // After Finish(): the next usage record, by kind and then by key. Absent after the last.
  std::optional<std::pair<UsageRecordKind, KeyValue>> TakeUsageRecord();
  // Repeats the last leader's newest changes in the first batch for the watchers. That leader may
  // not have sent them, and their digests would make every replica list all allocations.
  void AnnounceRecentChanges();

  const absl::btree_set<uint64_t>& result_page_numbers() const { return result_page_numbers_; }
  const std::string& GetResultPage(uint64_t number) const {
    return records_.at(GetResultPageKey(number));
  }
  // The lowest number of a result page that was written since the last call, or UINT64_MAX.
  uint64_t TakeMinWrittenPageNumber() {
    return std::exchange(min_written_page_number_, UINT64_MAX);
  }

  // The Leader continues with these.
  Ledger& ledger() { return ledger_; }
  Publisher& publisher() { return publisher_; }
  LedgerState& state() { return state_; }

 private:
  enum class Phase {
    // Reads at `deadline_`.
    kOutdated,
    kReading,
    // Starts another watch at `deadline_`, which each transaction moves.
    kWatching,
    kFinished,
  };
  struct RecentChange {
    TimePoint time;
    uint64_t sequence = 0;
    RecordPointer record;
  };
  using Writes = std::vector<Mutation::Write>;

  void StartRead();
  void StartWatch();
  // Takes the next read after `delay`, or at once during a term.
  void SetOutdated(Duration delay);
  void HandleRecords(const StoreResult& result);
  void HandleTransaction(const StoreResult& result);
  // Returns false, and changes nothing, unless `puts` are a whole transaction after `records_`.
  bool ApplyTransaction(const std::vector<KeyValue>& puts);
  void ApplyCampaign();
  void RecordChanges(const std::vector<KeyValue>& puts);
  // Changes nothing if a record is damaged.
  absl::Status ApplyWrites(Writes writes);

  Context& context_;
  Ledger ledger_{context_};
  Publisher publisher_{context_, ledger_};
  LedgerState state_{context_, ledger_, publisher_};

  Phase phase_ = Phase::kOutdated;
  TimePoint deadline_;
  // Of the read or the watch.
  uint64_t call_id_ = 0;
  absl::Status status_;
  // By key, as of `revision_`. Finish() keeps them, because freeing them would delay the takeover.
  absl::flat_hash_map<std::string, std::string> records_;
  // The keys of `records_` that Finish() returns.
  absl::btree_set<std::string> snapshot_keys_;
  absl::btree_set<std::pair<UsageRecordKind, std::string>> usage_keys_;
  absl::btree_set<uint64_t> result_page_numbers_;
  uint64_t min_written_page_number_ = UINT64_MAX;
  int64_t revision_ = 0;
  // Among `records_`.
  proto::LedgerHead head_;
  // Every record that has been written after `recent_base_sequence_`, in order.
  std::deque<RecentChange> recent_changes_;
  uint64_t recent_base_sequence_ = 0;
  // From BeginTerm() on: when a watch that has not caught up is replaced by a read.
  std::optional<TimePoint> catch_up_deadline_;
};

}  // namespace capsule::allocator
