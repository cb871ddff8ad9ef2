// What a channel keeps for each allocation that it has sent to.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/hot_memory.h"
#include "client/credits.h"
#include "client/route.h"

namespace capsule::client {

struct ChannelLane;

// The capsules of one epoch of one allocation.
struct alignas(64) Flow : HotObject {
  Flow(Route& route, const RouteState& state, TimePoint now)
      : route(route), generation(state.generation), credits(now) {
    target.epoch = state.adopted_epoch;
  }

  uint32_t epoch() const { return target.epoch; }
  // Whether the route still has this allocation, and the epoch is not lost.
  bool IsCurrent() const { return route.IsCurrent(generation, epoch()); }
  uint32_t CountInFlight() const { return pending_count - held_count; }

  Credits::Usage GetUsage(Duration timeout) const {
    return {pending_count, CountInFlight(), timeout, route.GetPathDelay(),
            route.IsSwitchAvailable()};
  }

  void ForgetLane() {
    lane = nullptr;
    lane_request_countdown = lane_request_interval = 0;
  }

  Route& route;
  // `target` and `switch_address` are from the route as of this sequence number.
  uint64_t route_sequence = 0;
  wire::Target target;
  // To the switch. Null if there is none, or if the route has changed since it was found.
  ChannelLane* lane = nullptr;
  // Submitted and not delivered.
  uint32_t pending_count = 0;
  // Of the route.
  const uint32_t generation;

  bool is_switch_silent = false;
  // Until `udp_end_time`, because an endpoint has no lane.
  bool forwards_need_udp = false;
  // The pending capsules that wait for a credit.
  uint32_t held_count = 0;
  Credits credits;

  // Packed. 0 if no capsule can be sent now.
  Word switch_address = 0;
  // Without `lane`: the capsules until the channel looks for one again, and their last number.
  int32_t lane_request_countdown = 0;
  int32_t lane_request_interval = 0;
  TimePoint lane_request_time;
  // Of the last lane that it has had while `switch_address` was the same.
  std::optional<uint64_t> last_lane_id;
  TimePoint udp_end_time;
  Duration udp_duration{};
  // When a capsule last got no reply within its timeout.
  TimePoint timeout_time;
};

// Flows never move.
class FlowTable {
 public:
  // Returns the flow of the adopted epoch, with the present state of `route`.
  Flow& GetFlow(Route& route) {
    if (last_ == nullptr || &last_->route != &route) [[unlikely]] {
      last_ = &FindOrAdd(route);
    }
    if (last_->route_sequence != route.GetSequence()) [[unlikely]] {
      last_ = &Refresh(route);
    }
    return *last_;
  }

  // Of the last GetFlow. May be null.
  const Flow* last_flow() const { return last_; }

  void UnbindLane(const ChannelLane& lane);
  // Tells the routes of the flows of `lane` that their switch has answered after `time`.
  void RecordLaneAnswer(const ChannelLane& lane, TimePoint time) const;
  // A lane to the switch with this packed address has been added.
  void RepeatLaneSearch(Word switch_address);
  // Of all flows whose switch has this packed address.
  uint32_t CountPendingCapsules(Word switch_address) const;

 private:
  Flow& FindOrAdd(Route& route);
  Flow& Refresh(Route& route);

  // Saves a channel with one allocation the lookup.
  Flow* last_ = nullptr;
  absl::flat_hash_map<const Route*, std::unique_ptr<Flow>> flows_;
  // Of an earlier epoch or allocation. Slots may still point to them.
  std::vector<std::unique_ptr<Flow>> retired_flows_;
};

}  // namespace capsule::client
