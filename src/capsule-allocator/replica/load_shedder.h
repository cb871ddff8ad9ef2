// Refuses new changes while the replica has a standing backlog of them, so that the admitted ones
// stay fast and the backlog ends with the burst. This file does no I/O.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "base/timing.h"

namespace capsule::replica {

// The backlog is the changes in progress, with two exceptions, so that no tenant and no dead switch
// gets the others refused: those older than kMaxBacklogAge, which wait for something else than the
// leader, and those of one credential beyond kMaxTenantBacklogCount.
class LoadShedder {
 public:
  using Ticket = uint64_t;

  // RESOURCE_EXHAUSTED while the backlog has kMaxBacklogCount changes, once it has reached that
  // number kMaxBurstDuration ago and not halved since.
  absl::Status CheckCapacity(TimePoint now) {
    DropOldChanges(now);
    if (backlog_.size() < kMaxBacklogCount || now - *full_time_ < kMaxBurstDuration) {
      return absl::OkStatus();
    }
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "the allocator is overloaded, with {} changes in progress; repeat the call "
                     "later, or set a queue timeout to wait",
                     backlog_.size());
  }

  // For a call that can be shed, whose header rpc::kPreviousAttemptsKey is `previous_attempts`.
  // Fails as CheckCapacity does, or returns LedgerRequest.overload_refusal.
  absl::StatusOr<std::string> CheckAttempt(std::optional<std::string_view> previous_attempts,
                                           TimePoint now) {
    // With 0, it is the first attempt of a call whose request ID an earlier call may have used.
    if (previous_attempts.value_or("0") != "0") return "";
    absl::Status status = CheckCapacity(now);
    if (!status.ok() && !previous_attempts) return status;
    return GetMessage(status);
  }

  // `tenant_key` is absent for the operator.
  Ticket BeginChange(std::optional<uint64_t> tenant_key, TimePoint now) {
    DropOldChanges(now);
    const Ticket ticket = ++last_ticket_;
    if (tenant_key) {
      uint32_t& count = tenant_counts_[*tenant_key];
      if (count == kMaxTenantBacklogCount) return ticket;
      ++count;
    }
    backlog_[ticket] = {now, tenant_key};
    if (backlog_.size() >= kMaxBacklogCount && !full_time_) full_time_ = now;
    return ticket;
  }

  void EndChange(Ticket ticket) {
    const auto change = backlog_.find(ticket);
    if (change == backlog_.end()) return;
    const std::optional<uint64_t> tenant_key = change->second.tenant_key;
    if (tenant_key && --tenant_counts_[*tenant_key] == 0) tenant_counts_.erase(*tenant_key);
    backlog_.erase(change);
    if (backlog_.size() < kMaxBacklogCount / 2) full_time_.reset();
  }

 private:
  struct Change {
    TimePoint start_time;
    std::optional<uint64_t> tenant_key;
  };

  void DropOldChanges(TimePoint now) {
    while (!backlog_.empty() && now - backlog_.begin()->second.start_time >= kMaxBacklogAge) {
      EndChange(backlog_.begin()->first);
    }
  }

  Ticket last_ticket_ = 0;
  absl::btree_map<Ticket, Change> backlog_;
  // Of the changes in backlog_.
  absl::flat_hash_map<uint64_t, uint32_t> tenant_counts_;
  // Present whenever backlog_ has kMaxBacklogCount changes.
  std::optional<TimePoint> full_time_;
};

}  // namespace capsule::replica
