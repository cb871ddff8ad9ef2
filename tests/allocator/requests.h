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
proto::CellRequest MakeCreate(uint32_t row_count, uint32_t array_count = 1, uint32_t tenant_id = 1);

// These come from the allocation's tenant.
proto::CellRequest MakeResize(const proto::Allocation& allocation,
                              const std::vector<uint32_t>& row_counts);
proto::CellRequest MakeMove(const proto::Allocation& allocation,
                            std::optional<SwitchId> switch_id = std::nullopt);
proto::CellRequest MakeUpdate(const proto::Allocation& allocation);
proto::CellRequest MakeDelete(const proto::Allocation& allocation);
proto::CellRequest MakeGet(const proto::Allocation& allocation);

proto::CellRequest MakeCancel(const proto::CellRequest& create);

// Without a body.
proto::CellRequest MakeOperatorRequest();
proto::CellRequest MakeSwitchChange(proto::ChangeSwitchRequest::Action action, SwitchId switch_id);
proto::CellRequest MakeRecover();

}  // namespace capsule::allocator
