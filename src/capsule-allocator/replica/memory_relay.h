// Relays an authorized AccessMemory call to the switch that holds the allocation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "base/backoff.h"
#include "replica/call_slots.h"
#include "replica/ledger_router.h"
#include "replica/silent_switches.h"

namespace capsule::replica {

// Main thread only.
class MemoryRelay {
 public:
  MemoryRelay(LedgerRouter& router, const ReplicaBus& bus) : router_(router), bus_(bus) {}

  // `lookup` is the caller's `get` request for the allocation, which authorizes the access and
  // names the switch. It is repeated until a switch gives a definite answer. `call_slot` is free
  // while the call waits for a switch.
  ResultTask<proto::AccessMemoryResult> Access(proto::LedgerRequest lookup,
                                               proto::AccessMemoryRequest request,
                                               TimePoint deadline, CallSlot& call_slot);

  void HandleResult(proto::MemoryResult result);

 private:
  struct PendingCommand {
    asio::steady_timer timer;
    // Of the switch.
    uint64_t incarnation = 0;
    // The parts so far.
    std::optional<proto::MemoryResult> result;
    uint32_t part_count = 0;
    // When the command was sent, or its last part arrived.
    TimePoint progress_time = Clock::now();
  };

  // What a command holds while its bytes move.
  struct Turn {
    // Both are null unless the command is large.
    std::shared_ptr<CallSlot> tenant_slot;
    Semaphore::Permit large_permit;
    // Held until the command ends, because it only orders the commands of one allocation.
    Semaphore::Permit operator_permit;
  };

  // As Access, once the call has its turn among those of its allocation.
  ResultTask<proto::AccessMemoryResult> RepeatCommand(proto::LedgerRequest lookup,
                                                      proto::AccessMemoryRequest request,
                                                      TimePoint deadline, CallSlot& call_slot);
  // One attempt, with the errors of SendCommand.
  ResultTask<proto::AccessMemoryResult> RunCommand(const proto::LedgerRequest& lookup,
                                                   const proto::LedgerResponse& authorization,
                                                   const proto::AccessMemoryRequest& request,
                                                   bool is_expired, TimePoint deadline,
                                                   CallSlot& call_slot);
  Task<Turn> WaitForTurn(const proto::LedgerRequest& lookup, bool is_large);
  // Returns false if no retry is possible before `deadline`.
  Task<bool> WaitForRetry(std::optional<uint64_t> tenant_id, Backoff& backoff, TimePoint deadline);
  // The clear of a managed allocation, which is a change of its record.
  ResultTask<proto::AccessMemoryResult> StartNewEpoch(proto::LedgerRequest lookup,
                                                      const proto::AccessMemoryRequest& request,
                                                      TimePoint deadline);
  // `authorization` answers the lookup. UNAVAILABLE when the switch has done nothing and asks for a
  // repeat, and DEADLINE_EXCEEDED when the outcome is unknown. A request that `is_expired` does not
  // run, but gets the snapshot that the switch has stored for it. `on_stall` runs once, when the
  // switch has been silent for kMemoryCommandStallTime.
  ResultTask<proto::AccessMemoryResult> SendCommand(const proto::LedgerResponse& authorization,
                                                    const proto::AccessMemoryRequest& request,
                                                    int64_t request_time_ms, bool is_large,
                                                    bool is_expired,
                                                    std::function<void()> on_stall);

  LedgerRouter& router_;
  const ReplicaBus& bus_;
  absl::flat_hash_map<uint64_t, PendingCommand*> commands_;
  requests::RetryBudget retry_budget_;
  // The operator's small commands, by the remainder of the allocation's ID. Beyond the switch's
  // queue they would be repeated in random order, and one that 1,024 others overtake gets UNKNOWN.
  std::map<uint64_t, Semaphore> operator_slots_;
  // Each command or result can take 10 MiB of the bus's queue. A tenant has at most
  // one command here, so tenants take turns.
  Semaphore large_command_slots_{4};
  CallSlots tenant_slots_;
  TimePoint next_prune_time_;
  // The tenant and switch of each large command that has given up its turn. That tenant sends that
  // switch no other meanwhile, which bounds the bytes that are under way.
  std::multiset<std::pair<std::optional<uint64_t>, SwitchId>> stalled_commands_;
  SilentSwitches silent_switches_;
};

}  // namespace capsule::replica
