// The operator's changes to a cell: adding, draining and removing switches, and recovery after the
// store was restored from a backup.
#pragma once

#include <string>
#include <vector>

#include "allocator/lifecycle.h"
#include "allocator/rollback_detector.h"
#include "allocator/switch_monitor.h"

namespace capsule::allocator {

class Administration {
 public:
  Administration(Context& context, Ledger& ledger, CellState& state, RequestLog& requests,
                 SwitchMonitor& monitor, RollbackDetector& detector, Lifecycle& lifecycle);

  // Registers the switches of the fleet file, unless an earlier leader has.
  void Bootstrap();

  // These finish the request `key`, which has begun in the RequestLog.
  // An operator ends a drain right after restarting the switch, when the leader may know only the
  // old process. So that addition waits until the switch answers a later probe, or is silent.
  void ChangeSwitch(const std::string& key, const proto::ChangeSwitchRequest& request);
  // The ledger may lack anything that happened after the backup, so nothing on the switches can be
  // trusted. Every allocation gets a new epoch, and terms, sequences, IDs, epochs and revisions
  // jump to values derived from the wall clock, which no earlier leader can have reached by
  // counting.
  void Recover(const std::string& key);

  // Applies the additions that waited, and ends a recovery once every switch has removed what it
  // held.
  void Tick();

 private:
  struct PendingAddition {
    std::string key;
    proto::ChangeSwitchRequest request;
    // The monitor's, when the request arrived.
    uint64_t probe_counter = 0;
  };

  void ApplySwitchChange(const std::string& key, const proto::ChangeSwitchRequest& request);
  void ApplyPendingAdditions();
  absl::StatusOr<proto::SwitchRecord> PrepareAddition(const proto::SwitchSpec& spec) const;
  absl::Status CheckRemoval(const proto::SwitchRecord& record, bool force) const;

  Context& context_;
  Ledger& ledger_;
  CellState& state_;
  RequestLog& requests_;
  SwitchMonitor& monitor_;
  RollbackDetector& detector_;
  Lifecycle& lifecycle_;
  std::vector<PendingAddition> pending_additions_;
};

}  // namespace capsule::allocator
