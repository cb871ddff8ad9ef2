// Finds the cell of a switch, and keeps its ID and addresses out of every other cell.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "capsule/store.pb.h"
#include "replica/cell_router.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

inline proto::CellRequest MakeStatusRequest() {
  proto::CellRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  return request;
}

// A new cell registers its switches of `fleet` by itself. Fails if another cell has one of them, or
// is adding it. Returns once the store has answered, however long it has no quorum.
Task<absl::Status> CheckSwitchesOfNewCells(store::StoreClient& store, const Fleet& fleet);

// Front-end thread only.
class SwitchDirectory {
 public:
  SwitchDirectory(const Fleet& fleet, CellRouter& router, store::StoreClient& store);

  // The cell in which the switch was last seen, even if it has been removed since. It asks that
  // cell, and the others if the switch has left it. NOT_FOUND for a switch that it has never seen.
  // A retired switch precedes a registered one with its ID. See allocator/retired_switches.h.
  ResultTask<uint32_t> FindCell(SwitchId id, TimePoint deadline);

  // Reads the fleet file again, because switches change without a restart of the allocators.
  absl::StatusOr<Fleet> ReloadFleet() const;

  // Asks every cell for its switches.
  ResultTask<std::vector<proto::SwitchSpec>> Refresh(TimePoint deadline);

  // Must precede a registration. After success no other cell registers the ID or an address before
  // the cell of `claim` has decided its request. ALREADY_EXISTS if another cell has one of them.
  Task<absl::Status> ClaimSwitch(proto::SwitchClaims::Claim claim, TimePoint deadline);
  // Call it once the cell has decided the request. A claim that stays only delays a conflicting
  // one.
  Task<absl::Status> ReleaseClaim(proto::SwitchClaims::Claim claim, TimePoint deadline);

 private:
  // After success the request of `claim` has run, or never will.
  Task<absl::Status> CancelClaimedRequest(proto::SwitchClaims::Claim claim, TimePoint deadline);

  const std::filesystem::path fleet_path_;
  CellRouter& router_;
  store::StoreClient& store_;
  // Concurrent claims would make each other repeat their Refresh.
  Semaphore claim_lock_{1};
  absl::flat_hash_map<SwitchId, uint32_t> cells_;
};

}  // namespace capsule::replica
