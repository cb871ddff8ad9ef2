// Keeps the load of the generator threads even while tenants change.
#pragma once

#include "loadgen/population.h"
#include "loadgen/run_state.h"
#include "loadgen/thread_plan.h"

namespace capsule::loadgen {

class Rebalancer {
 public:
  // The references must outlive this object.
  Rebalancer(const RunState& state, const ThreadPlan& plan, Population& population)
      : state_(state), plan_(plan), population_(population) {}

  void BalanceBeforeTraffic();
  // Also selects each phase at its time. Returns at the end of the run.
  void Run();

 private:
  // For shared sockets, and for tenants with sockets of their own.
  void BalanceSwitches();
  void BalanceServers();
  // Returns false if the run ends before that.
  bool SleepFor(int64_t interval_ns) const;

  const RunState& state_;
  const ThreadPlan& plan_;
  Population& population_;
};

}  // namespace capsule::loadgen
