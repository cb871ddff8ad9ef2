#include "replica/operator_api.h"

#include <absl/container/btree_map.h>

#include "replica/credentials.h"
#include "replica/ledger_list.h"
#include "replica/orphan_collector.h"
#include "requests/request_id.h"

namespace capsule::replica {
namespace {

template <typename Request>
TenantChange MakeTenantChange(TenantChange::Kind kind, std::string name, const Caller& caller,
                              const Request& request) {
  const uint64_t digest =
      requests::ComputeDigest(request.GetTypeName() + request.SerializeAsString());
  TenantChange change{
      kind, std::move(name),
      requests::MakeHistoryEntry(request.request_id(), caller.request_time_ms, digest)};
  if constexpr (requires { request.limits(); }) change.limits = request.limits();
  if constexpr (requires { request.rotate_credential(); }) {
    change.rotate_credential = request.rotate_credential();
  }
  return change;
}

// By tenant ID. A hash table would stall the main thread whenever it grows.
using UsageTotals = absl::btree_map<uint32_t, proto::TenantUsage>;

ResultTask<UsageTotals> CollectUsage(LedgerRouter& router, const Caller& caller,
                                     Duration page_timeout, uint32_t& cell_count) {
  proto::LedgerRequest request = MakeLedgerRequest(caller);
  request.mutable_usage();
  UsageTotals totals;
  do {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto page,
                                co_await router.Call(request, Clock::now() + page_timeout));
    for (const proto::TenantUsage& usage : page.tenant_usage()) totals[usage.tenant_id()] = usage;
    if (page.cell_count() != 0) cell_count = page.cell_count();
    request.set_first_usage_page(page.next_usage_page());
  } while (request.first_usage_page() != 0);
  co_return totals;
}

proto::Tenant DescribeTenant(const proto::TenantRecord& record, uint32_t cell_count) {
  proto::Tenant tenant = record.tenant();
  if (tenant.is_quota_per_cell())
    tenant.set_effective_quota_words(tenant.quota_words() * cell_count);
  return tenant;
}

proto::Tenant DescribeTenantWithUsage(const proto::TenantRecord& record, uint32_t cell_count,
                                      UsageTotals& totals) {
  proto::Tenant tenant = DescribeTenant(record, cell_count);
  proto::TenantUsage& usage = *tenant.mutable_usage() = totals[tenant.id()];
  usage.set_gap_count(usage.gap_count() + record.recovery_count());
  return tenant;
}

}  // namespace

ResultTask<proto::TenantCredential> OperatorApi::CreateTenant(Caller caller,
                                                              proto::CreateTenantRequest request) {
  const auto change =
      MakeTenantChange(TenantChange::Kind::kCreate, request.name(), caller, request);
  co_return co_await ChangeTenant(caller, change);
}

ResultTask<proto::TenantCredential> OperatorApi::UpdateTenant(Caller caller,
                                                              proto::UpdateTenantRequest request) {
  auto change = MakeTenantChange(TenantChange::Kind::kUpdate, request.name(), caller, request);
  if (request.has_suspended()) change.suspended = request.suspended();
  co_return co_await ChangeTenant(caller, change);
}

ResultTask<proto::TenantCredential> OperatorApi::PutTenant(Caller caller,
                                                           proto::PutTenantRequest request) {
  const proto::Tenant& tenant = request.tenant();
  auto change =
      MakeTenantChange(TenantChange::Kind::kCreateOrReplace, tenant.name(), caller, request);
  change.limits.set_quota_words(tenant.quota_words());
  if (tenant.max_packets_per_s() > 0)
    change.limits.set_max_packets_per_s(tenant.max_packets_per_s());
  *change.limits.mutable_allowed_networks() = tenant.allowed_networks();
  co_return co_await ChangeTenant(caller, change);
}

ResultTask<proto::TenantCredential> OperatorApi::ChangeTenant(Caller caller, TenantChange change) {
  // It only fetches the credential, so no switch has anything to confirm.
  const bool is_empty_update = change.kind == TenantChange::Kind::kUpdate &&
                               change.limits.ByteSizeLong() == 0 && !change.rotate_credential &&
                               !change.suspended.has_value();
  change.is_implicit = is_empty_update;
  // The error names the switches that have not confirmed, and must arrive before the deadline.
  caller.deadline -= (caller.deadline - Clock::now()) / 20;
  CAPSULE_CO_ASSIGN_OR_RETURN(const proto::TenantRecord record,
                              co_await tenants_.Apply(std::move(change), caller.deadline));
  if (!is_empty_update) {
    CAPSULE_CO_RETURN_IF_ERROR(co_await ApplyTenantPolicy(caller, record));
  }
  proto::TenantCredential result;
  *result.mutable_tenant() = DescribeTenant(record, cell_count_);
  result.set_credential(
      MakeTenantCredential(secrets_, record.tenant().name(), record.credential_nonce()));
  co_return result;
}

Task<absl::Status> OperatorApi::ApplyTenantPolicy(Caller caller, proto::TenantRecord record) {
  if (!record.has_tenant() || record.revision() == 1) co_return absl::OkStatus();
  caller.tenant = std::make_shared<const proto::TenantRecord>(std::move(record));
  proto::LedgerRequest request = MakeLedgerRequest(caller);
  request.mutable_apply_tenant();
  const auto response = co_await router_.Call(request, caller.deadline);
  co_return response.status();
}

ResultTask<size_t> OperatorApi::CountAllocations(TenantChange& change, TimePoint deadline) {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.mutable_tenant()->set_id(change.checked_tenant_id);
  request.mutable_list()->set_paged(true);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response, co_await router_.Call(request, deadline));
  change.last_allocation_id = response.last_allocation_id();
  CAPSULE_CO_RETURN_IF_ERROR(co_await AppendRemainingPages(router_, request, response, deadline));
  co_return response.allocations().allocations_size();
}

Task<absl::Status> OperatorApi::CheckNoAllocationExists(TenantChange& change, TimePoint deadline) {
  const auto count = co_await CountAllocations(change, deadline);
  // That is the answer of a halted ledger.
  if (!absl::IsFailedPrecondition(count.status())) CAPSULE_CO_RETURN_IF_ERROR(count.status());
  change.check_status = count.status();
  if (count.value_or(0) > 0) {
    change.check_status =
        MakeError(absl::StatusCode::kFailedPrecondition,
                  "tenant '{}' holds {} allocations; delete them first", change.name, *count);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> OperatorApi::CheckDeletion(TenantChange& change, TimePoint deadline) {
  const auto tenant = co_await tenants_.Find(change.name, deadline);
  change.checked_tenant_id = tenant.ok() ? (*tenant)->tenant().id() : 0;
  change.deletion_sequence.reset();
  if (absl::IsNotFound(tenant.status())) co_return absl::OkStatus();
  CAPSULE_CO_RETURN_IF_ERROR(tenant.status());
  // A refusal needs no mark.
  CAPSULE_CO_RETURN_IF_ERROR(co_await CheckNoAllocationExists(change, deadline));
  if (!change.check_status.ok()) co_return absl::OkStatus();
  const auto sequence =
      co_await tenants_.BeginDeletion(change.name, change.checked_tenant_id, deadline);
  if (absl::IsNotFound(sequence.status())) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(change.deletion_sequence, sequence);
  co_return co_await CheckNoAllocationExists(change, deadline);
}

ResultTask<proto::Empty> OperatorApi::DeleteTenant(Caller caller,
                                                   proto::DeleteTenantRequest request) {
  auto change = MakeTenantChange(TenantChange::Kind::kDelete, request.name(), caller, request);
  absl::StatusOr<proto::TenantRecord> record;
  do {
    CAPSULE_CO_RETURN_IF_ERROR(co_await CheckDeletion(change, caller.deadline));
    record = co_await tenants_.Apply(change, caller.deadline);
  } while (absl::IsAborted(record.status()));
  CAPSULE_CO_RETURN_IF_ERROR(record.status());
  const uint32_t tenant_id = record->deleted_tenant_id();
  if (tenant_id == 0) co_return proto::Empty();
  proto::LedgerRequest removal = MakeLedgerRequest(caller);
  removal.mutable_tenant()->set_id(tenant_id);
  removal.mutable_apply_tenant()->set_is_deleted(true);
  const auto response = co_await router_.Call(removal, caller.deadline);
  CAPSULE_CO_RETURN_IF_ERROR(response.status());
  // Creates that lost the race are granted but never acknowledged. The OrphanCollector deletes
  // those that start later.
  CAPSULE_CO_RETURN_IF_ERROR(co_await mirror_.Synchronize());
  const std::vector<AllocationId> ids = mirror_.ListAllocationIds(tenant_id);
  for (const AllocationId id : ids) {
    CAPSULE_CO_RETURN_IF_ERROR(co_await DeleteOrphan(router_, id, caller.deadline));
  }
  co_return proto::Empty();
}

ResultTask<proto::Tenant> OperatorApi::GetTenant(Caller caller, proto::GetTenantRequest request) {
  CAPSULE_CO_ASSIGN_OR_RETURN(caller.tenant,
                              co_await tenants_.Read(request.name(), caller.deadline));
  CAPSULE_CO_ASSIGN_OR_RETURN(
      UsageTotals totals,
      co_await CollectUsage(router_, caller, caller.deadline - Clock::now(), cell_count_));
  co_return DescribeTenantWithUsage(*caller.tenant, cell_count_, totals);
}

ResultTask<proto::TenantList> OperatorApi::ListTenants(Caller caller, proto::Empty /*request*/) {
  auto totals = co_await CollectUsage(router_, caller, kStatusTimeout, cell_count_);
  proto::TenantList list;
  const std::function add_tenant = [&](const proto::TenantRecord& record) {
    *list.add_tenants() = totals.ok() ? DescribeTenantWithUsage(record, cell_count_, *totals)
                                      : DescribeTenant(record, cell_count_);
  };
  CAPSULE_CO_RETURN_IF_ERROR(co_await tenants_.VisitRecords(add_tenant));
  co_return list;
}

ResultTask<proto::SwitchStatus> OperatorApi::ChangeSwitch(Caller caller,
                                                          proto::ChangeSwitchRequest request) {
  proto::LedgerRequest change = MakeLedgerRequest(caller);
  *change.mutable_change_switch() = std::move(request);
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response,
                              co_await router_.Call(change, caller.deadline, caller.has_left));
  co_return std::move(*response.mutable_switch_status());
}

ResultTask<proto::VerifyResult> OperatorApi::VerifyFleet(Caller caller, proto::Empty /*request*/) {
  proto::LedgerRequest request = MakeLedgerRequest(caller);
  request.mutable_verify();
  CAPSULE_CO_ASSIGN_OR_RETURN(auto response, co_await router_.Call(request, caller.deadline));
  co_return std::move(*response.mutable_verify_result());
}

}  // namespace capsule::replica
