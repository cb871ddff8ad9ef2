#include "replica/default_tenant.h"

namespace capsule::replica {

ResultTask<proto::ChangeResult> CreateForDefaultTenant(TenantDirectory& tenants, Caller caller,
                                                       std::string request_id,
                                                       SendCreate send_create) {
  TenantChange change{
      TenantChange::Kind::kCreate, kDefaultTenantName,
      requests::MakeHistoryEntry("create/" + request_id, caller.request_time_ms, 0)};
  change.is_implicit = true;
  auto tenant = co_await tenants.Find(change.name, caller.deadline);
  if (absl::IsNotFound(tenant.status())) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto record,
                                co_await tenants.ReadRecord(change.name, caller.deadline));
    if (!record.has_tenant() && record.revision() > 0) {
      caller.tenant = std::make_shared<const proto::TenantRecord>(record);
      auto earlier_result = co_await send_create(caller);
      if (!absl::IsNotFound(earlier_result.status())) co_return earlier_result;
    }
    if (!record.has_tenant()) {
      TenantChange creation = change;
      creation.limits.set_quota_words(0);
      // With another revision, a copy may have used a newer tenant since the leader answered.
      creation.expected_revision = record.revision();
      const auto created = co_await tenants.Apply(creation, caller.deadline);
      if (!absl::IsAborted(created.status())) CAPSULE_CO_RETURN_IF_ERROR(created.status());
    }
    tenant = co_await tenants.Find(change.name, caller.deadline);
  }
  CAPSULE_CO_ASSIGN_OR_RETURN(caller.tenant, tenant);
  auto result = co_await send_create(caller);

  // If the tenant was deleted meanwhile, another copy may have asked the leader before this one
  // reached it. An empty update enters the request in the record, where that copy finds it.
  tenant = co_await tenants.Find(change.name, caller.deadline);
  if (tenant.ok()) co_return result;
  change.kind = TenantChange::Kind::kUpdate;
  const auto updated = co_await tenants.Apply(change, caller.deadline);
  if (updated.ok() || absl::IsNotFound(updated.status())) co_return result;
  co_return absl::UnavailableError(updated.status().message());
}

}  // namespace capsule::replica
