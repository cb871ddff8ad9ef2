#include "allocator/home_cell.h"

#include "base/status.h"

namespace capsule::allocator {
namespace {

// Empty if the cell may release the tenant.
std::string DescribeBlockedRelease(const CellState& state, uint32_t tenant_id) {
  for (const AllocationId id : state.allocations().GetTenantUsage(tenant_id).ids) {
    const RecordPointer record = state.allocations().Find(id);
    // It would keep or get a switch of this cell, whatever the racks of members in another cell.
    if (IsVisible(*record) && IsInRackGroup(record->spec()))
      return fmt::format("delete the lost allocation {:016x}, which is in a rack group", id);
  }
  return "";
}

}  // namespace

std::optional<proto::CellResponse> CheckHomeCell(const Context& context, CellState& state,
                                                 const proto::CellRequest& request) {
  if (!request.has_tenant() || !request.has_home_cell() ||
      request.home_cell() != context.options.cell) {
    return std::nullopt;
  }
  if (!state.policies().HasReleasedHomeCell(request)) {
    const bool is_due = state.switches().size() == 0 || request.returns_home_cell();
    if (!request.may_release_home_cell() || !is_due ||
        !DescribeBlockedRelease(state, request.tenant().id()).empty()) {
      return std::nullopt;
    }
    state.policies().ReleaseHomeCell(request);
  }
  proto::CellResponse response =
      MakeResponse(MakeError(absl::StatusCode::kAborted,
                             "cell {} is no longer the tenant's home cell", context.options.cell));
  response.set_has_released_home_cell(true);
  return response;
}

absl::Status DescribeEmptyHomeCell(const Context& context, const CellState& state,
                                   const proto::Tenant& tenant) {
  const std::string action = DescribeBlockedRelease(state, tenant.id());
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "the home cell {} of tenant '{}' has no switch; add one{}{}",
                   context.options.cell, tenant.name(), action.empty() ? "" : ", or ", action);
}

}  // namespace capsule::allocator
