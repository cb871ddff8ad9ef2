// Builds requests to the leader. Each change gets a new request ID.
#pragma once

#include <optional>
#include <vector>

#include "capsule/ledger.pb.h"
#include "capsule/limits.h"

namespace capsule::allocator {

// Its allowed network is 10.0.0.0/8.
proto::Tenant MakeTenant(uint32_t tenant_id);

// One direct table.
proto::LedgerRequest MakeCreate(uint32_t row_count, uint32_t array_count = 1,
                                uint32_t tenant_id = 1);

// These come from the allocation's tenant.
proto::LedgerRequest MakeResize(const proto::Allocation& allocation,
                                const std::vector<uint32_t>& row_counts);
proto::LedgerRequest MakeMove(const proto::Allocation& allocation,
                              std::optional<SwitchId> switch_id = std::nullopt);
proto::LedgerRequest MakeUpdate(const proto::Allocation& allocation);
proto::LedgerRequest MakeDelete(const proto::Allocation& allocation);
proto::LedgerRequest MakeGet(const proto::Allocation& allocation);

proto::LedgerRequest MakeCancel(const proto::LedgerRequest& create);

// Without a body.
proto::LedgerRequest MakeOperatorRequest();
proto::LedgerRequest MakeSwitchChange(proto::ChangeSwitchRequest::Action action,
                                      SwitchId switch_id);
proto::LedgerRequest MakeRecover();

}  // namespace capsule::allocator
