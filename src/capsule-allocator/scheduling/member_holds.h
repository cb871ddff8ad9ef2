// Holds back the next changes of a member of a rack group that must move before another can be
// relocated. A member that always has a change waiting would otherwise never be idle.
#pragma once

#include <map>
#include <vector>

#include "scheduling/scheduler.h"

namespace capsule::allocator {

// The longest that the change of a member waits for a relocation in its group.
inline constexpr Duration kMemberHoldTimeout = std::chrono::milliseconds(500);

class MemberHolds {
 public:
  MemberHolds(const Context& context, Scheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  // Replaces a hold of another member for `relocated_id`.
  void HoldMember(AllocationId relocated_id, AllocationId member_id) {
    const auto hold = holds_.find(relocated_id);
    if (hold != holds_.end() && hold->second.member_id != member_id) ReleaseMember(relocated_id);
    holds_.try_emplace(relocated_id, Hold{member_id, context_.now + kMemberHoldTimeout});
    scheduler_.Hold(member_id);
  }

  void ReleaseMember(AllocationId relocated_id) {
    if (const auto hold = holds_.extract(relocated_id)) scheduler_.Release(hold.mapped().member_id);
  }

  // Ends the holds that have expired. Returns the allocations whose held member is idle.
  std::vector<AllocationId> PollHolds(const AllocationIndex& allocations) {
    std::vector<AllocationId> relocated_ids;
    for (auto next = holds_.begin(); next != holds_.end();) {
      const auto [relocated_id, hold] = *next++;
      const RecordPointer member = allocations.Find(hold.member_id);
      if (!member || context_.now >= hold.deadline) {
        ReleaseMember(relocated_id);
      } else if (!IsBusy(*member)) {
        relocated_ids.push_back(relocated_id);
      }
    }
    return relocated_ids;
  }

 private:
  struct Hold {
    AllocationId member_id = 0;
    TimePoint deadline;
  };

  const Context& context_;
  Scheduler& scheduler_;
  // By the allocation that is being relocated.
  std::map<AllocationId, Hold> holds_;
};

}  // namespace capsule::allocator
