#include "authority/switch_jobs.h"

namespace capsule::allocator {
namespace {

using Step = JobQueue::Step;

// These keep the notices ahead of the rewrites, which take one record in each step.
constexpr size_t kQueuedIdsPerStep = 64;
constexpr size_t kNoticesPerStep = 32;
// The event that ends the rewrites also starts to place the lost allocations, so it must not have
// many others to advance.
constexpr size_t kMaxWokenIdsBeforePlacement = 128;

}  // namespace

void SwitchJobs::TenantQueue::Push(uint32_t tenant_id, AllocationId id) {
  std::vector<AllocationId>& ids = ids_[tenant_id];
  if (ids.empty()) tenant_order_.push_back(tenant_id);
  ids.push_back(id);
}

void SwitchJobs::TenantQueue::Pop() {
  const auto entry = ids_.find(tenant_order_.front());
  tenant_order_.pop_front();
  entry->second.pop_back();
  if (entry->second.empty()) {
    ids_.erase(entry);
  } else {
    tenant_order_.push_back(entry->first);
  }
}

void SwitchJobs::StartJobs() {
  for (const SwitchId switch_id : state_.TakeFailedSwitchIds()) {
    failed_cursors_[switch_id] = 0;
    if (!std::exchange(is_announcing_, true))
      jobs_.StartWithoutWrites([this] { return AnnounceLosses(); });
    if (!std::exchange(is_recording_, true)) jobs_.Start([this] { return RecordLosses(); });
  }
  for (const SwitchId switch_id : state_.TakeBacklogSwitchIds()) {
    const auto [scan, is_new] = waiter_scans_.try_emplace(switch_id);
    scan->second.repeats = !is_new;
    if (is_new) jobs_.Start([this, switch_id] { return AdvanceWaiters(switch_id); });
  }
}

void SwitchJobs::RepeatLossNotices(AllocationIdSet ids) {
  jobs_.StartWithoutWrites([this, ids = std::move(ids), id = AllocationId{0}]() mutable {
    for (size_t count = 0; count < kNoticesPerStep; ++count) {
      if (!AdvanceCursor(ids, id)) return Step::kDone;
      state_.RepeatLossNotice(id);
    }
    return Step::kContinue;
  });
}

Step SwitchJobs::AnnounceLosses() {
  if (state_.IsHalted()) return Step::kWait;
  for (size_t count = 0; !failed_cursors_.empty(); ++count) {
    if (count == kQueuedIdsPerStep) return Step::kContinue;
    auto& [switch_id, id] = *failed_cursors_.begin();
    if (!AdvanceCursor(state_.allocations().GetSwitchUsage(switch_id).ids, id)) {
      failed_cursors_.erase(failed_cursors_.begin());
      continue;
    }
    const uint32_t tenant_id = state_.allocations().Find(id)->tenant().id();
    unannounced_ids_.Push(tenant_id, id);
    unrecorded_ids_.Push(tenant_id, id);
  }
  for (size_t count = 0; !unannounced_ids_.empty(); ++count, unannounced_ids_.Pop()) {
    if (count == kNoticesPerStep) return Step::kContinue;
    if (!state_.AnnounceLoss(unannounced_ids_.GetFront())) return Step::kWait;
  }
  is_announcing_ = false;
  return Step::kDone;
}

Step SwitchJobs::RecordLosses() {
  if (state_.IsHalted()) return Step::kWait;
  // AnnounceLosses() empties it without waiting.
  if (!failed_cursors_.empty()) return Step::kContinue;
  if (unrecorded_ids_.empty()) {
    if (state_.CountWokenIds() > kMaxWokenIdsBeforePlacement) return Step::kWait;
    state_.FinishLosses();
    is_recording_ = false;
    return Step::kDone;
  }
  const AllocationId id = unrecorded_ids_.GetFront();
  unrecorded_ids_.Pop();
  advance_(id);
  return Step::kContinue;
}

Step SwitchJobs::AdvanceWaiters(SwitchId switch_id) {
  if (state_.IsHalted()) return Step::kWait;
  WaiterScan& scan = waiter_scans_.at(switch_id);
  if (AdvanceCursor(state_.allocations().GetSwitchUsage(switch_id).waiting_ids, scan.cursor)) {
    if (state_.IsCommitted(scan.cursor)) advance_(scan.cursor);
  } else if (!std::exchange(scan, {}).repeats) {
    waiter_scans_.erase(switch_id);
    return Step::kDone;
  }
  return Step::kContinue;
}

}  // namespace capsule::allocator
