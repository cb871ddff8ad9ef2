// Ends a halt. The ledger may lack anything that happened after the backup, so nothing on the
// switches can be trusted. Every allocation gets a new epoch, and terms, sequences, IDs, epochs,
// revisions and metadata versions jump to values derived from the time, which no earlier leader can
// have reached by counting.
//
// The records are rewritten a step at a time, and only the last transaction ends the halt. After a
// failover, a repeat of the request skips the allocations that are done. Any other request starts
// again with a later time: the store may have been rolled back into a recovery that has ended.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "ledger/job_queue.h"
#include "liveness/retired_switches.h"
#include "liveness/rollback_detector.h"
#include "liveness/switch_monitor.h"
#include "scheduling/lifecycle.h"

namespace capsule::allocator {

class RecoveryJob {
 public:
  // Calls `on_finish` as it ends the halt.
  RecoveryJob(Context& context, Ledger& ledger, LedgerState& state, RequestLog& requests,
              SwitchMonitor& monitor, RollbackDetector& detector, Lifecycle& lifecycle,
              RetiredSwitches& retired, JobQueue& jobs, std::function<void()> on_finish)
      : context_(context),
        ledger_(ledger),
        state_(state),
        requests_(requests),
        monitor_(monitor),
        detector_(detector),
        lifecycle_(lifecycle),
        retired_(retired),
        jobs_(jobs),
        on_finish_(std::move(on_finish)) {}

  // Finishes the request `key`, which has begun in the RequestLog. The switches of `request`
  // replace the registered ones.
  void Start(const std::string& key, const proto::RecoveryStep& request);

  // Why a recovery would be refused. Empty if it would not.
  std::string DescribeRefusal() const { return GetMessage(GetRecoveryTimeUs(0).status()); }

 private:
  struct Progress {
    std::string key;
    uint64_t unix_us = 0;
    bool is_resumed = false;
    // The switches that are left, last first.
    std::vector<proto::SwitchSpec> listed_switches{};
    std::vector<SwitchId> unlisted_switch_ids{};
    AllocationId cursor = 0;
    // Whether the rewrites have committed. Absent until the last has been stored.
    std::optional<bool> is_committed{};
    // The requests that have arrived meanwhile.
    std::vector<std::string> other_keys{};
  };

  // The time from which a recovery derives its IDs and epochs. Fails if that has passed before.
  absl::StatusOr<uint64_t> GetRecoveryTimeUs(int64_t remembered_time_ms) const;
  JobQueue::Step TakeStep();
  void RecoverSwitch(const proto::SwitchSpec& spec);
  void RecoverAllocation(Record record, uint64_t unix_us);
  void Finish(const Progress& progress);
  void WakeAllocations();

  Context& context_;
  Ledger& ledger_;
  LedgerState& state_;
  RequestLog& requests_;
  SwitchMonitor& monitor_;
  RollbackDetector& detector_;
  Lifecycle& lifecycle_;
  RetiredSwitches& retired_;
  JobQueue& jobs_;
  const std::function<void()> on_finish_;
  std::optional<Progress> progress_;
};

}  // namespace capsule::allocator
