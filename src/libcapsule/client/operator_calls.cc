// The calls of a Client that need an operator credential.
#include "client/client_impl.h"

namespace capsule {

using client::ConvertResponse;

absl::StatusOr<TenantCredential> Client::CreateTenant(const std::string& name,
                                                      const TenantLimits& limits,
                                                      const CallOptions& options) {
  proto::CreateTenantRequest request;
  request.set_request_id(options.request_id);
  request.set_name(name);
  *request.mutable_limits() = client::ToProto(limits);
  return ConvertResponse(impl_->Call(rpc::kCreateTenant, request));
}

absl::StatusOr<TenantCredential> Client::UpdateTenant(const std::string& name,
                                                      const TenantUpdate& update,
                                                      const CallOptions& options) {
  proto::UpdateTenantRequest request;
  request.set_request_id(options.request_id);
  request.set_name(name);
  *request.mutable_limits() = client::ToProto(update.limits);
  request.set_rotate_credential(update.rotate_credential);
  if (update.suspended) request.set_suspended(*update.suspended);
  return ConvertResponse(impl_->Call(rpc::kUpdateTenant, request));
}

void Client::PutTenantAsync(const TenantInfo& tenant, bool rotate_credential,
                            Callback<TenantCredential> callback) {
  proto::PutTenantRequest request;
  *request.mutable_tenant() = client::ToProto(tenant);
  request.set_rotate_credential(rotate_credential);
  impl_->loop.Call(rpc::kPutTenant, request, {},
                   [callback = client::WrapProgramCallback(std::move(callback))](
                       const auto& result) { callback(ConvertResponse(result)); });
}

absl::StatusOr<TenantCredential> Client::PutTenant(const TenantInfo& tenant,
                                                   bool rotate_credential) {
  return impl_->Await<TenantCredential>([&](Callback<TenantCredential> callback) {
    PutTenantAsync(tenant, rotate_credential, std::move(callback));
  });
}

void Client::DeleteTenantAsync(const std::string& name,
                               std::function<void(absl::Status)> callback) {
  proto::DeleteTenantRequest request;
  request.set_name(name);
  impl_->loop.Call(rpc::kDeleteTenant, request, {},
                   [callback = client::WrapProgramCallback(std::move(callback))](
                       const auto& result) { callback(result.status()); });
}

absl::Status Client::DeleteTenant(const std::string& name) {
  const auto start = [&](const Callback<bool>& callback) {
    DeleteTenantAsync(name,
                      client::LibraryCallback<absl::Status>{[callback](const absl::Status& status) {
                        status.ok() ? callback(true) : callback(status);
                      }});
  };
  return impl_->Await<bool>(start).status();
}

absl::StatusOr<TenantInfo> Client::GetTenant(const std::string& name) {
  proto::GetTenantRequest request;
  request.set_name(name);
  return ConvertResponse(impl_->Call(rpc::kGetTenant, request));
}

absl::StatusOr<std::vector<TenantInfo>> Client::ListTenants() {
  return ConvertResponse(impl_->Call(rpc::kListTenants, proto::Empty()));
}

absl::StatusOr<SwitchInfo> Client::ChangeSwitch(SwitchAction action,
                                                const SwitchRegistration& spec) {
  proto::ChangeSwitchRequest request;
  if (action == SwitchAction::kForceRemove) {
    request.set_force(true);
    action = SwitchAction::kRemove;
  } else if (action == SwitchAction::kAddWithoutFill) {
    request.set_skip_fill(true);
    action = SwitchAction::kAdd;
  }
  request.set_action(static_cast<proto::ChangeSwitchRequest::Action>(action));
  *request.mutable_spec() = client::ToProto(spec);
  return ConvertResponse(impl_->Call(rpc::kChangeSwitch, request));
}

absl::StatusOr<FleetInfo> Client::GetFleetStatus(bool include_events) {
  proto::GetFleetStatusRequest request;
  request.set_include_events(include_events);
  return ConvertResponse(impl_->Call(rpc::kGetFleetStatus, request));
}

absl::StatusOr<FleetInfo> Client::GetFleetHealth(bool include_events) {
  proto::GetFleetStatusRequest request;
  request.set_include_events(include_events);
  request.set_include_health(true);
  CAPSULE_ASSIGN_OR_RETURN(const auto status, impl_->Call(rpc::kGetFleetStatus, request));
  if (status.has_health()) return client::FromProto(status);
  return absl::UnimplementedError("the allocator reports no health; upgrade the allocators first");
}

absl::StatusOr<VerifyReport> Client::VerifyFleet() {
  return ConvertResponse(impl_->Call(rpc::kVerifyFleet, proto::Empty()));
}

absl::StatusOr<std::vector<uint32_t>> Client::RecoverFleet(bool keep_credentials,
                                                           const RecoveryOverrides& overrides) {
  proto::RecoverFleetRequest request;
  request.set_keep_credentials(keep_credentials);
  request.set_accept_lost_tenant_changes(overrides.accept_lost_tenant_changes);
  request.set_accept_unlisted_switches(overrides.accept_unlisted_switches);
  request.set_confirm_clock(overrides.confirm_clock);
  CAPSULE_ASSIGN_OR_RETURN(const auto result, impl_->Call(rpc::kRecoverFleet, request));
  return std::vector(result.recovered_cells().begin(), result.recovered_cells().end());
}

}  // namespace capsule
