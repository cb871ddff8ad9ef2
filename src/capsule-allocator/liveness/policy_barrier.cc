#include "liveness/policy_barrier.h"

#include <functional>
#include <utility>

#include "allocator_limits/limits.h"
#include "base/forwarding_lease.h"
#include "base/status.h"

namespace capsule::allocator {

void PolicyBarrier::RespondAfterConfirmations(RequestHandle handle, uint32_t tenant_id) {
  const AllocationIndex::Usage& usage = state_.allocations().GetTenantUsage(tenant_id);
  Waiter waiter;
  waiter.handle = handle;
  for (const AllocationId id : usage.ids) {
    const RecordPointer record = state_.allocations().Find(id);
    const bool has_endpoints = !record->spec().endpoints().empty();
    if (has_endpoints && !record->has_primary())
      waiter.forwarding_deadline = context_.now + kForwardingFenceDelay;
    for (const proto::Residency* residency : ListResidencies(*record)) {
      Confirmation& confirmation = waiter.missing_confirmations.emplace_back();
      confirmation.allocation_id = id;
      confirmation.has_endpoints = has_endpoints;
      confirmation.residency.mutable_host()->set_switch_id(residency->host().switch_id());
      confirmation.residency.set_generation(residency->generation());
    }
  }
  ledger_.RunAfterCommit([this, waiter = std::move(waiter)]() mutable {
    waiter.deadline = context_.now + kPolicyConfirmationTimeout;
    for (Confirmation& confirmation : waiter.missing_confirmations) {
      if (const auto* session = publisher_.FindSession(confirmation.residency.host().switch_id())) {
        confirmation.sequence = session->last_change_sequence();
      }
    }
    if (!RespondIfDue(waiter)) waiters_.push_back(std::move(waiter));
  });
}

void PolicyBarrier::Tick() {
  waiters_.remove_if(std::bind_front(&PolicyBarrier::RespondIfDue, this));
}

bool PolicyBarrier::IsConfirmed(const Confirmation& confirmation) const {
  const auto& [id, residency, sequence, has_endpoints] = confirmation;
  if (!state_.IsLive(residency)) return state_.IsFenced(residency);
  const SwitchSession* session = publisher_.FindSession(residency.host().switch_id());
  return session != nullptr && !session->IsAccessPending(id) &&
         (session->FindStatus(id) != nullptr || session->confirmed_sequence() >= sequence);
}

bool PolicyBarrier::RespondIfDue(Waiter& waiter) {
  std::erase_if(waiter.missing_confirmations, [&](const Confirmation& confirmation) {
    if (!IsConfirmed(confirmation)) return false;
    if (confirmation.has_endpoints && !state_.IsLive(confirmation.residency))
      waiter.forwarding_deadline = context_.now + kForwardingFenceDelay;
    return true;
  });
  if (waiter.missing_confirmations.empty()) {
    if (context_.now < waiter.forwarding_deadline) return false;
    context_.Respond(waiter.handle, {});
    return true;
  }
  if (context_.now < waiter.deadline) return false;
  context_.Respond(
      waiter.handle,
      MakeResponse(MakeError(absl::StatusCode::kUnavailable,
                             "the change is stored, but switch {} has not confirmed it and may "
                             "still follow the tenant's earlier policy",
                             waiter.missing_confirmations.front().residency.host().switch_id())));
  return true;
}

}  // namespace capsule::allocator
