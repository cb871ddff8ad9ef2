// The flows of the handles and operations that are in an epoch before their route's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <tuple>

#include "client/flow.h"

namespace capsule::client {

// Their capsules reach no switch: they complete as lost, or bypass it. Flows never move.
class LostFlowTable {
 public:
  // Requires that `epoch` is below the adopted epoch of `route`.
  Flow& GetFlow(Route& route, uint32_t epoch) {
    RouteState state = route.Load();
    state.adopted_epoch = epoch;
    const Key key = {&route, state.generation, epoch};
    if (!flows_.contains(key)) {
      absl::erase_if(flows_, [](const auto& entry) { return entry.second->pending_count == 0; });
      flows_[key] = std::make_unique<Flow>(route, state, Clock::now());
    }
    Flow& flow = *flows_[key];
    flow.target = {state.allocation_id, state.tenant_id, epoch, state.GetToken()};
    return flow;
  }

 private:
  // With the route's generation, and the epoch.
  using Key = std::tuple<const Route*, uint32_t, uint32_t>;

  absl::flat_hash_map<Key, std::unique_ptr<Flow>> flows_;
};

}  // namespace capsule::client
