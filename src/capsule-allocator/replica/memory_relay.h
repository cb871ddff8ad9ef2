// Relays an authorized AccessMemory call to the switch that holds the allocation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "replica/call_slots.h"
#include "replica/ledger_router.h"

namespace capsule::replica {

// Main thread only.
class MemoryRelay {
 public:
  MemoryRelay(LedgerRouter& router, const ReplicaBus& bus) : router_(router), bus_(bus) {}

  // `lookup` is the caller's `get` request for the allocation, which authorizes the access and
  // names the switch. It is repeated until a switch gives a definite answer.
  ResultTask<proto::AccessMemoryResult> Access(proto::LedgerRequest lookup,
                                               proto::AccessMemoryRequest request,
                                               TimePoint deadline);

  void HandleResult(proto::MemoryResult result);

 private:
  struct PendingCommand {
    asio::steady_timer timer;
    // The parts so far.
    std::optional<proto::MemoryResult> result;
    uint32_t part_count = 0;
  };

  // Waits for the command's turn. Sets `slot` if `byte_count` is large.
  Task<Semaphore::Permit> AcquirePermit(const proto::LedgerRequest& lookup, size_t byte_count,
                                        std::shared_ptr<CallSlot>& slot);
  // The clear of a managed allocation, which is a change of its record.
  ResultTask<proto::AccessMemoryResult> StartNewEpoch(proto::LedgerRequest lookup,
                                                      const proto::AccessMemoryRequest& request,
                                                      TimePoint deadline);
  // `authorization` answers the lookup. UNAVAILABLE when the switch has done nothing and asks for a
  // repeat, and DEADLINE_EXCEEDED when the outcome is unknown. A request that `is_expired` does not
  // run, but gets the snapshot that the switch has stored for it.
  ResultTask<proto::AccessMemoryResult> SendCommand(const proto::LedgerResponse& authorization,
                                                    const proto::AccessMemoryRequest& request,
                                                    int64_t request_time_ms, bool is_large,
                                                    bool is_expired);

  LedgerRouter& router_;
  const ReplicaBus& bus_;
  absl::flat_hash_map<uint64_t, PendingCommand*> commands_;
  requests::RetryBudget retry_budget_;
  // Each command or result can take 10 MiB of the bus's queue. A tenant has at most
  // one command here, so tenants take turns.
  // The operator's small commands, by the remainder of the allocation's ID. Beyond the switch's
  // queue they would be repeated in random order, and one that 1,024 others overtake gets UNKNOWN.
  std::map<uint64_t, Semaphore> operator_slots_;
  Semaphore large_command_slots_{4};
  CallSlots tenant_slots_;
};

}  // namespace capsule::replica
