#include "client/flow.h"

namespace capsule::client {

[[gnu::noinline]] Flow& FlowTable::FindOrAdd(Route& route) {
  const auto entry = flows_.find(&route);
  return entry == flows_.end() ? Refresh(route) : *entry->second;
}

[[gnu::noinline]] Flow& FlowTable::Refresh(Route& route) {
  // Read first, so that a concurrent store causes another refresh.
  const uint64_t sequence = route.GetSequence();
  const RouteState state = route.Load();
  std::unique_ptr<Flow>& flow = flows_[&route];
  if (flow != nullptr) flow->ForgetLane();
  if (flow != nullptr &&
      (flow->generation != state.generation || flow->epoch() != state.adopted_epoch)) {
    std::erase_if(retired_flows_, [](const auto& retired) { return retired->pending_count == 0; });
    retired_flows_.push_back(std::exchange(flow, nullptr));
  }
  if (flow == nullptr) flow = std::make_unique<Flow>(route, state, Clock::now());
  const bool is_usable = state.IsUsable(state.adopted_epoch) && !route.owner().IsInherited();
  flow->route_sequence = sequence;
  flow->target = {state.allocation_id, state.tenant_id, state.adopted_epoch, state.GetToken()};
  const Word address = is_usable ? wire::PackAddress(state.GetSwitchAddress()) : 0;
  if (std::exchange(flow->switch_address, address) != address) flow->last_lane_id.reset();
  flow->is_switch_silent = state.is_silent;
  return *flow;
}

void FlowTable::UnbindLane(const ChannelLane& lane) {
  for (const auto& [route, flow] : flows_) {
    if (flow->lane == &lane) flow->ForgetLane();
  }
}

void FlowTable::RecordLaneAnswer(const ChannelLane& lane, TimePoint time) const {
  for (const auto& [route, flow] : flows_) {
    if (flow->lane == &lane && flow->route_sequence == route->GetSequence())
      flow->route.RecordLaneAnswer(time);
  }
}

void FlowTable::RepeatLaneSearch(Word switch_address) {
  for (const auto& [route, flow] : flows_) {
    if (flow->switch_address == switch_address) flow->ForgetLane();
  }
}

uint32_t FlowTable::CountPendingCapsules(Word switch_address) const {
  uint32_t count = 0;
  for (const auto& [route, flow] : flows_) {
    if (flow->switch_address == switch_address) count += flow->pending_count;
  }
  return count;
}

}  // namespace capsule::client
