// Finds the cell of a switch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/cell_router.h"

namespace capsule::replica {

inline proto::CellRequest MakeStatusRequest() {
  proto::CellRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  return request;
}

// Front-end thread only.
class SwitchDirectory {
 public:
  SwitchDirectory(const Fleet& fleet, CellRouter& router);

  // The cell in which the switch was last seen, even if it has been removed since. It asks that
  // cell, and the others if the switch has left it. NOT_FOUND for a switch that it has never seen.
  ResultTask<uint32_t> FindCell(SwitchId id, TimePoint deadline);

  // Asks every cell for its switches.
  ResultTask<std::vector<proto::SwitchSpec>> Refresh(TimePoint deadline);

 private:
  CellRouter& router_;
  absl::flat_hash_map<SwitchId, uint32_t> cells_;
};

}  // namespace capsule::replica
