// The configuration of an etcd supervisor, and what it needs from the rest of the allocator.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace capsule::store {

// What the switches have said about the contents of the store.
struct LedgerState {
  enum class Kind {
    // It has been confirmed, and may have acknowledged changes since.
    kInUse,
    // It has acknowledged nothing since its cold start.
    kUnconfirmed,
    // As kUnconfirmed, and a switch has shown that it lacks writes.
    kOutdated,
  };
  Kind kind = Kind::kInUse;
  // As LogSummary::ledger_progress. 0: the store has never been in use.
  uint64_t progress = 0;
};

// Returns no value for a key that does not exist.
using ReadStoreKey = std::function<absl::StatusOr<std::optional<std::string>>(const std::string&)>;

// The functions are called on the supervisor's thread.
struct SupervisorOptions {
  uint32_t own_id = 0;
  std::vector<AllocatorConfig> allocators;
  EtcdOptions etcd;
  // The operator accepts the loss of what only absent allocators have. The reports of a majority
  // are then enough for the first start, which may also copy a database that no quorum verifies.
  bool trust_data_directory = false;
  // The operator moves this allocator back to an address at which it was replaced.
  bool replace_successor = false;
  // Asks the other allocators for their reports.
  std::function<MemberReports(Duration timeout)> collect_reports;
  // The member follows a live leader after a peer's crash.
  std::function<void()> on_live_leader = [] {};
  // Also called by Supervisor::GetReport.
  ParseProgress parse_progress;
  std::function<absl::StatusOr<LedgerState>(const ReadStoreKey&)> read_ledger_state =
      [](const ReadStoreKey&) { return LedgerState(); };
  // The supervisor has ended, and so must the allocator. ABORTED: its data was set aside for a
  // newer disk, and it must start again without what it remembers of the store.
  std::function<void(absl::Status)> on_exit = [](const absl::Status&) {};
};

}  // namespace capsule::store
