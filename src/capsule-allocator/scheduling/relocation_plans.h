// The plans that make room for lost allocations and for those on draining switches.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "scheduling/active_plan.h"

namespace capsule::allocator {

class RelocationPlans {
 public:
  enum class Result : uint8_t {
    kStarted,
    // Another plan or a change in progress must end first.
    kPostponed,
    kNoRoom,
  };

  RelocationPlans(Context& context, LedgerState& state) : context_(context), state_(state) {}

  // For the `record` without a plan that `demand` describes. With `may_wait`, a change in progress
  // that makes room postpones it.
  Result Start(const Record& record, const placement::Demand& demand, bool may_wait);
  // kBroken if `record` has no plan, or none any longer.
  PlanProgress Advance(const Record& record, const placement::Demand& demand);
  // Does nothing for an allocation without a plan.
  void Erase(AllocationId id) { entries_.erase(id); }

  // The allocations whose plans wait for `blocker_id`.
  std::vector<AllocationId> ListWaitingIds(AllocationId blocker_id) const;
  // Those whose plans have not been advanced or returned here for some time.
  std::vector<AllocationId> TakeDueIds();

 private:
  struct Entry {
    std::unique_ptr<ActivePlan> plan;
    // The draining switch, or 0.
    SwitchId source = 0;
    uint32_t tenant_id = 0;
    proto::RackConstraints racks;
    std::optional<AllocationId> blocker_id = std::nullopt;
    TimePoint check_time = {};
  };

  // Whether the plans in progress leave `record` none for now.
  bool MustWait(const Record& record) const;

  Context& context_;
  LedgerState& state_;
  std::map<AllocationId, Entry> entries_;
};

}  // namespace capsule::allocator
