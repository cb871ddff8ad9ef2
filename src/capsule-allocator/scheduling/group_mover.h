// Starts the proto::MoveGroups that take affinity groups to other racks. For each group it makes
// room, avoids the destinations that a move has failed to reach, and holds back the changes of busy
// members.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "scheduling/scheduler.h"

namespace capsule::allocator {

class GroupMover {
 public:
  GroupMover(Context& context, LedgerState& state, Scheduler& scheduler)
      : context_(context), state_(state), scheduler_(scheduler) {}

  void Tick();

  // `record` is in an affinity group. OK: the moves have started, or a later call will start them
  // once the members' changes in progress have ended, or a neighbor has moved to make room. The
  // errors are those of StartMoveGroup.
  absl::Status MoveGroup(const Record& record);

 private:
  struct Group {
    std::set<SwitchId> tried_switch_ids;
    // Until then MoveGroup returns `error`.
    TimePoint retry_time;
    absl::Status error;
    std::vector<AllocationId> held_ids;
    TimePoint hold_deadline;
    // The moves of other allocations that make room.
    std::unique_ptr<ActivePlan> plan;
    // Of the last call.
    TimePoint use_time;
  };

  // Returns false if there is no plan, or none any longer.
  bool AdvancePlan(Group& group, const Record& record);
  bool StartPlan(Group& group, const Record& record);
  void ReleaseMembers(Group& group);
  void Postpone(Group& group);

  Context& context_;
  LedgerState& state_;
  Scheduler& scheduler_;
  // By tenant ID and name.
  std::map<std::pair<uint32_t, std::string>, Group> groups_;
};

}  // namespace capsule::allocator
