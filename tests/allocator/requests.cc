#include "allocator/requests.h"

#include <fmt/core.h>

#include <string>

#include "ledger/ledger_options.h"

namespace capsule::allocator {
namespace {

std::string GenerateRequestId() {
  static uint64_t request_count = 0;
  return fmt::format("request-{}", ++request_count);
}

proto::LedgerRequest MakeTenantRequest(const proto::Allocation& allocation) {
  proto::LedgerRequest request;
  *request.mutable_tenant() = MakeTenant(allocation.tenant_id());
  return request;
}

template <typename Body>
Body& AddressTo(const proto::Allocation& allocation, Body* body) {
  body->set_request_id(GenerateRequestId());
  body->set_allocation_id(allocation.id());
  return *body;
}

}  // namespace

proto::Tenant MakeTenant(uint32_t tenant_id) {
  proto::Tenant tenant;
  tenant.set_id(tenant_id);
  tenant.set_name(fmt::format("tenant-{}", tenant_id));
  tenant.add_allowed_networks("10.0.0.0/8");
  return tenant;
}

proto::LedgerRequest MakeCreate(uint32_t row_count, uint32_t array_count, uint32_t tenant_id) {
  proto::LedgerRequest request;
  *request.mutable_tenant() = MakeTenant(tenant_id);
  request.mutable_create()->set_request_id(GenerateRequestId());
  proto::Table& table = *request.mutable_create()->mutable_spec()->add_tables();
  table.set_row_count(row_count);
  table.set_array_count(array_count);
  return request;
}

proto::LedgerRequest MakeResize(const proto::Allocation& allocation,
                                const std::vector<uint32_t>& row_counts) {
  proto::LedgerRequest request = MakeTenantRequest(allocation);
  AddressTo(allocation, request.mutable_resize())
      .mutable_row_counts()
      ->Assign(row_counts.begin(), row_counts.end());
  return request;
}

proto::LedgerRequest MakeMove(const proto::Allocation& allocation,
                              std::optional<SwitchId> switch_id) {
  proto::LedgerRequest request = MakeTenantRequest(allocation);
  proto::MoveAllocationRequest& move = AddressTo(allocation, request.mutable_move());
  if (switch_id) move.set_switch_id(*switch_id);
  return request;
}

proto::LedgerRequest MakeUpdate(const proto::Allocation& allocation) {
  proto::LedgerRequest request = MakeTenantRequest(allocation);
  AddressTo(allocation, request.mutable_update());
  return request;
}

proto::LedgerRequest MakeDelete(const proto::Allocation& allocation) {
  proto::LedgerRequest request = MakeTenantRequest(allocation);
  AddressTo(allocation, request.mutable_remove());
  return request;
}

proto::LedgerRequest MakeGet(const proto::Allocation& allocation) {
  proto::LedgerRequest request = MakeTenantRequest(allocation);
  request.mutable_get()->set_allocation_id(allocation.id());
  return request;
}

proto::LedgerRequest MakeCancel(const proto::LedgerRequest& create) {
  proto::LedgerRequest request = create;
  request.mutable_cancel()->set_request_id(create.create().request_id());
  return request;
}

proto::LedgerRequest MakeOperatorRequest() {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  return request;
}

proto::LedgerRequest MakeSwitchChange(proto::ChangeSwitchRequest::Action action,
                                      SwitchId switch_id) {
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_change_switch()->set_request_id(GenerateRequestId());
  request.mutable_change_switch()->set_action(action);
  request.mutable_change_switch()->mutable_spec()->set_id(switch_id);
  return request;
}

proto::LedgerRequest MakeRecover() {
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_recover()->set_request_id(GenerateRequestId());
  return request;
}

}  // namespace capsule::allocator
