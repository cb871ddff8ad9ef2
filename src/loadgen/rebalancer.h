// Keeps the load of the generator threads and of the switch cores even while tenants change.
#pragma once

#include "loadgen/core_placement.h"
#include "loadgen/population.h"
#include "loadgen/run_state.h"

namespace capsule::loadgen {

class Rebalancer {
 public:
  // The references must outlive this object.
  Rebalancer(const RunState& state, const ThreadPlan& plan, Population& population,
             CorePlacement& placement)
      : state_(state), plan_(plan), population_(population), placement_(placement) {}

  void BalanceBeforeTraffic();
  // Also selects each phase at its time. Returns at the end of the run.
  void Run();

 private:
  void BalanceWorkers();
  void RepeatUntil(int64_t end_ns, const std::function<void()>& function) const;

  const RunState& state_;
  const ThreadPlan& plan_;
  Population& population_;
  CorePlacement& placement_;
};

}  // namespace capsule::loadgen
