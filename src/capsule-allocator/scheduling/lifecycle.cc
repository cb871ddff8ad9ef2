#include "scheduling/lifecycle.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/forwarding_lease.h"
#include "base/status.h"
#include "scheduling/placer.h"
#include "scheduling/shard_sets.h"

namespace capsule::allocator {
namespace {

// A growth that has moved keeps its new size after a loss, so it succeeds like one in place.
bool IsCommittedMove(const proto::Operation& operation) {
  return operation.result().moved() && operation.row_counts().empty();
}

}  // namespace

void FinishInLedger(const Context& context, LedgerState& state, RequestLog& requests,
                    Record record) {
  AnnounceToken(record, context.GetSteadyTimeMs());
  record.set_revision(LedgerState::GetNextRevision(record));
  Mutation mutation;
  requests.Finish(record.operation().request_key(), DescribeResult(record.operation(), record),
                  mutation);
  record.clear_operation();
  state.RecordActivity(record.id());
  state.StoreRevision(std::move(record), std::move(mutation));
}

void Lifecycle::AdvanceAllocation(const Record& record) {
  if (record.has_primary()) {
    AdvancePrimary(record);
    return;
  }
  if (!state_.IsCommitted(record.id()) || !state_.AreRevocationsComplete(record)) return;
  if (IsVisible(record) && record.has_operation() && !IsCreate(record.operation())) {
    // The loss has interrupted an update, and a former switch may follow the earlier access.
    if (!WaitForForwardingLeases(record.id())) FinishInLedger(context_, state_, requests_, record);
  } else if (!IsVisible(record)) {
    if (AwaitsOtherShards(state_, record)) return;
    Mutation mutation;
    const bool is_reported =
        std::ranges::any_of(record.revoked(), std::bind_front(&LedgerState::IsLive, &state_));
    // Without a switch that confirms the deletion, a former switch may still repeat forwards.
    if (!is_reported && !record.spec().endpoints().empty() &&
        WaitForForwardingLeases(record.id())) {
      return;
    }
    // The erasure of the other shards may be uncommitted.
    const bool is_derived = is_reported && record.spec().shard_count() == 0;
    std::invoke(is_derived ? &RequestLog::FinishImmediately : &RequestLog::Finish, requests_,
                record.operation().request_key(), DescribeResult(record.operation(), record),
                mutation);
    requests_.RecordErasure(record, mutation);
    state_.EraseAllocation(record.id(), std::move(mutation));
  } else if (!record.revoked().empty()) {
    Record next = record;
    next.set_former_layout(GetFormerLayout(record));
    next.clear_revoked();
    state_.StoreAllocation(std::move(next));
  }
}

bool Lifecycle::WaitForForwardingLeases(AllocationId id) {
  const auto deadline =
      forwarding_deadlines_.try_emplace(id, context_.now + kForwardingFenceDelay).first;
  if (context_.now < deadline->second) return true;
  forwarding_deadlines_.erase(deadline);
  return false;
}

void Lifecycle::Tick() {
  std::erase_if(forwarding_deadlines_, [this](const auto& entry) {
    const RecordPointer record = state_.allocations().Find(entry.first);
    return !record || !IsBusy(*record) || record->has_primary();
  });
  for (const auto& [id, deadline] : forwarding_deadlines_) {
    if (context_.now >= deadline) state_.Wake(id);
  }
}

void Lifecycle::DeclareLost(Record record, std::string reason) {
  // An update of the access is the only request that leaves the state as it is.
  const bool is_updating = record.state() == proto::ALLOCATION_STATE_SERVING &&
                           !record.operation().request_key().empty() && !record.has_move();
  forwarding_deadlines_.erase(record.id());
  ClearPendingGrowth(record);
  if (record.has_move() || IsCommittedMove(record.operation())) {
    FailOperation(record, MakeError(absl::StatusCode::kAborted,
                                    "the allocation lost its contents while moving: {}", reason));
  }
  MarkLost(record, std::move(reason), context_.options.get_unix_time_ms());
  AnnounceToken(record, context_.GetSteadyTimeMs());

  Mutation mutation;
  if (const proto::Operation& operation = record.operation();
      !IsCreate(operation) && !is_updating) {
    if (!operation.row_counts().empty()) {
      // The ResizeMerger gives the skipped revisions to the resizes that were merged into this one.
      record.set_revision(record.revision() + kMaxMergedChangeCount);
      *record.mutable_spec()->mutable_tables() =
          ReplaceRowCounts(record.spec().tables(), operation.row_counts());
    }
    requests_.Finish(operation.request_key(), DescribeResult(operation, record), mutation);
    record.clear_operation();
  }
  state_.StoreRevision(std::move(record), std::move(mutation));
}

void Lifecycle::AdvancePrimary(const Record& record) {
  const proto::Residency& primary = record.primary();
  if (state_.HasUnrecordedLoss(record)) return state_.RecordLoss(record.id());
  if (!state_.IsLive(primary)) return DeclareLost(record, state_.DescribeFailure(primary));
  const proto::PlacementStatus* status = state_.FindStatus(record.id(), primary);
  if (!IsBusy(record) || status == nullptr) return;
  if (status->phase() == proto::PlacementStatus::PHASE_REJECTED) {
    HandleRejection(record, status->error());
    return;
  }
  // An update is in force without a lease. Any other change is answered once the switch serves.
  const bool needs_lease = record.state() != proto::ALLOCATION_STATE_SERVING;
  if (status->phase() == proto::PlacementStatus::PHASE_SERVING &&
      (!needs_lease || state_.HoldsLease(primary.host().switch_id())) &&
      state_.AreRevocationsComplete(record) && !AwaitsOtherShards(state_, record)) {
    Complete(record, *status);
  }
}

void Lifecycle::HandleRejection(Record record, const std::string& error) {
  std::string reason = fmt::format("switch {} rejected allocation {:016x}: {}",
                                   record.primary().host().switch_id(), record.id(), error);
  context_.AppendEvent("placement_rejected", reason);
  if (state_.IsUnansweredCreate(record.operation())) {
    FailOperation(record, absl::InternalError(reason));
    BeginDeletion(record);
    state_.StoreAllocation(std::move(record));
  } else {
    BeginRejection(std::move(record), std::move(reason));
  }
}

void Lifecycle::BeginRejection(Record record, std::string reason) {
  record.mutable_primary()->set_rejection(std::move(reason));
  state_.StoreAllocation(std::move(record));
}

void Lifecycle::AdvanceRejection(const Record& record) {
  const proto::PlacementStatus* status = state_.FindStatus(record.id(), record.primary());
  if (!state_.IsLive(record.primary()) || (status != nullptr && status->allocation_id() == 0)) {
    DeclareLost(record, record.primary().rejection());
  }
}

void Lifecycle::Complete(Record record, const proto::PlacementStatus& status) {
  record.clear_revoked();
  const auto held_blocks = std::exchange(*record.mutable_primary()->mutable_retired_blocks(), {});
  proto::Operation& operation = *record.mutable_operation();
  if (operation.evicts()) *operation.mutable_result()->mutable_evictions() = status.evictions();
  operation.clear_evicts();

  // A move cannot shrink a table, so a resize that moved may have a shrink left to do.
  if (!operation.row_counts().empty()) {
    const Tables target = ReplaceRowCounts(record.spec().tables(), operation.row_counts());
    if (HasMoreRows(record.spec().tables(), target)) {
      BeginShrink(state_, record, target);
      state_.StoreAllocation(std::move(record));
      return;
    }
    if (operation.has_pending_growth()) {
      BeginPendingGrowth(record, target,
                         {held_blocks.data(), static_cast<size_t>(held_blocks.size())});
      state_.StoreAllocation(std::move(record));
      return;
    }
  }

  const bool has_new_token = AnnounceToken(record, context_.GetSteadyTimeMs());
  if (has_new_token && operation.previous_token_ttl_ms() > 0) {
    // The answer waits until the switch has the deadline, which it then enforces by itself.
    return state_.StoreAllocation(std::move(record));
  }
  record.set_state(proto::ALLOCATION_STATE_SERVING);
  record.set_revision(record.revision() + 1);
  Mutation mutation;
  // The answer waits for the commit, because a later leader may never hear the switch.
  requests_.Finish(operation.request_key(), DescribeResult(operation, record), mutation);
  record.clear_operation();
  state_.StoreRevision(std::move(record), std::move(mutation));
}

}  // namespace capsule::allocator
