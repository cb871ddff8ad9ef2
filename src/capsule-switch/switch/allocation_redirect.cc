// The part of AllocationDriver that keeps a former switch's redirect up to date.
#include <algorithm>
#include <utility>

#include "switch/allocation_driver.h"
#include "switch_limits/limits.h"

namespace capsule::control {

using pipeline::ServingState;

void ConfirmRedirectUpdate(SwitchContext& context, Address recipient, proto::TransferAck request) {
  request.set_confirms_redirect_update(true);
  request.set_lease_request_ns(context.now.time_since_epoch() / std::chrono::nanoseconds(1));
  request.mutable_redirect_update()->clear_access();
  *context.effects.AddMessage(recipient).mutable_transfer_ack() = std::move(request);
}

void AllocationDriver::HandleRedirectUpdate(Address sender, const proto::TransferAck& request) {
  const proto::RedirectUpdate& update = request.redirect_update();
  if (std::pair(update.epoch(), update.version()) <= std::pair(bounds_.epoch, bounds_.version)) {
    // The allocation has since returned to this switch.
    return ConfirmRedirectUpdate(context_, sender, request);
  }
  const std::tuple order(update.epoch(), update.version(), update.number());
  // The end of a redirect may come from a predecessor of a failed switch.
  if (update.has_access() && order < redirect_update_order_) return;
  if (is_installed_ && bounds_.state != ServingState::kMoved) return;
  if (update.has_access() && update.epoch() == bounds_.epoch) {
    absl::StatusOr<pipeline::Access> access =
        ParseAccess(update.access(), context_.EstimateUnixOrigin(update.unix_time_ms()));
    if (!access.ok()) return;
    const bool is_desired_access =
        desired_.ok() &&
        update.access().SerializeAsString() == desired_->message.access().SerializeAsString();
    redirect_access_ = is_desired_access
                           ? desired_->access
                           : std::make_shared<const pipeline::Access>(*std::move(access));
  } else if (redirect_expiry_) {
    redirect_access_ = nullptr;
    redirect_expiry_ = context_.now;
  } else if (is_installed_) {
    return;
  }
  redirect_update_order_ = std::max(redirect_update_order_, order);
  redirect_request_.emplace(sender, request);
}

void AllocationDriver::ApplyRedirectUpdate() {
  // Until its removal, a sealed source takes its access from its own placement.
  if (!redirect_request_ || (is_installed_ && bounds_.access != redirect_access_)) return;
  auto& [sender, request] = *redirect_request_;
  if (redirect_access_ && (is_installed_ || redirect_expiry_)) {
    pipeline::Bounds bounds = bounds_;
    bounds.access = redirect_access_;
    if (request.has_lease_request_ns()) {
      const TimePoint request_time(std::chrono::nanoseconds(request.lease_request_ns()));
      bounds.forwarding_expiry =
          std::max(bounds.forwarding_expiry, request_time + kForwardingLeaseDuration);
    }
    if (bounds.access != bounds_.access || bounds.forwarding_expiry != bounds_.forwarding_expiry)
      return StartPublication(std::move(bounds));
  }
  ConfirmRedirectUpdate(context_, sender, std::move(request));
  redirect_request_.reset();
}

void AllocationDriver::HandlePeerFailure(SwitchId switch_id) {
  if (!redirect_expiry_ || switch_id != successor_id_) return;
  redirect_expiry_ = context_.now;
  former_switches_.ResumeUpdates();
}

}  // namespace capsule::control
