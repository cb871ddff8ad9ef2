// The operator's own tenant, which a create call without a tenant creates if it does not exist.
//
// That creation is part of the call, so no copy of the call may do it after the call has returned.
// The tenant's record does not list the calls that only used the tenant. A copy that finds the
// tenant deleted therefore asks the cells for an earlier result first.
#pragma once

#include <functional>
#include <string>

#include "fleet/profile.h"
#include "replica/caller.h"

namespace capsule::replica {

// Sends the create to the cells. If the caller's record has no tenant, it returns the result of an
// earlier copy, or else NOT_FOUND.
using SendCreate = std::function<ResultTask<proto::ChangeResult>(Caller)>;

ResultTask<proto::ChangeResult> CreateForDefaultTenant(TenantDirectory& tenants, Caller caller,
                                                       std::string request_id,
                                                       SendCreate send_create);

}  // namespace capsule::replica
