#include "liveness/policy_barrier.h"

#include "allocator_limits/limits.h"
#include "base/forwarding_lease.h"
#include "base/status.h"

namespace capsule::allocator {

void PolicyBarrier::ApplyPolicy(RequestHandle handle, uint32_t tenant_id,
                                bool awaits_confirmations) {
  jobs_.Start(
      [this, waiter = std::make_shared<Waiter>(Waiter{handle, tenant_id, awaits_confirmations})] {
        if (RewriteNextRecord(*waiter)) return JobQueue::Step::kContinue;
        ledger_.RunAfterCommit([this, waiter] { StartConfirmations(waiter); });
        return JobQueue::Step::kDone;
      });
}

bool PolicyBarrier::RewriteNextRecord(Waiter& waiter) {
  const AllocationIndex& index = state_.allocations();
  if (!AdvanceCursor(index.GetTenantUsage(waiter.tenant_id).ids, waiter.cursor)) return false;
  const RecordPointer record = index.Find(waiter.cursor);
  // The record of a loss gets the policy too.
  if (state_.policies().IsOutdated(*record) && !state_.HasUnrecordedLoss(*record))
    state_.StoreAllocation(*record);
  if (!waiter.awaits_confirmations) return true;
  const bool has_endpoints = !record->spec().endpoints().empty();
  if (has_endpoints && !record->has_primary())
    waiter.forwarding_deadline = context_.now + kForwardingFenceDelay;
  for (const proto::Residency* residency : ListResidencies(*record)) {
    const SwitchId switch_id = residency->host().switch_id();
    waiter.missing_confirmations.push_back(
        {record->id(), switch_id, residency->generation(), has_endpoints});
    waiter.sequences.try_emplace(switch_id);
  }
  return true;
}

void PolicyBarrier::StartConfirmations(const std::shared_ptr<Waiter>& waiter) {
  waiter->deadline = context_.now + kPolicyConfirmationTimeout;
  for (auto& [switch_id, sequence] : waiter->sequences) {
    if (const SwitchSession* session = publisher_.FindSession(switch_id))
      sequence = session->last_change_sequence();
  }
  jobs_.StartWithoutWrites([this, waiter] { return CheckNextConfirmation(*waiter); });
}

JobQueue::Step PolicyBarrier::CheckNextConfirmation(Waiter& waiter) {
  if (waiter.missing_confirmations.empty()) {
    if (context_.now < waiter.forwarding_deadline) return JobQueue::Step::kWait;
    context_.Respond(waiter.handle, {});
    return JobQueue::Step::kDone;
  }
  context_.work.AddLookups(1);
  const auto [id, switch_id, generation, has_endpoints] = waiter.missing_confirmations.front();
  proto::Residency residency;
  residency.mutable_host()->set_switch_id(switch_id);
  residency.set_generation(generation);
  const bool is_live = state_.IsLive(residency);
  const SwitchSession* session = publisher_.FindSession(switch_id);
  const bool is_confirmed =
      is_live ? session != nullptr && !session->IsAccessPending(id) &&
                    (session->FindStatus(id) != nullptr ||
                     session->confirmed_sequence() >= waiter.sequences.at(switch_id))
              : state_.IsFenced(residency);
  if (is_confirmed) {
    if (has_endpoints && !is_live)
      waiter.forwarding_deadline = context_.now + kForwardingFenceDelay;
    waiter.missing_confirmations.pop_front();
    return JobQueue::Step::kContinue;
  }
  if (context_.now < waiter.deadline) return JobQueue::Step::kWait;
  context_.Respond(
      waiter.handle,
      MakeResponse(MakeError(absl::StatusCode::kUnavailable,
                             "the change is stored, but switch {} has not confirmed it and may "
                             "still follow the tenant's earlier policy",
                             switch_id)));
  return JobQueue::Step::kDone;
}

}  // namespace capsule::allocator
