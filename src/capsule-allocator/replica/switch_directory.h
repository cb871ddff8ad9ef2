// Finds the cell of a switch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/cell_router.h"

namespace capsule::replica {

// Front-end thread only.
class SwitchDirectory {
 public:
  SwitchDirectory(const Fleet& fleet, CellRouter& router);

  // The cell in which the switch was last seen, even if it has been removed since. It asks the
  // cells only about a switch that it has never seen. NOT_FOUND when no cell has it either.
  ResultTask<uint32_t> FindCell(SwitchId id, TimePoint deadline);

  // Asks every cell for its switches.
  ResultTask<std::vector<proto::SwitchSpec>> Refresh(TimePoint deadline);

 private:
  CellRouter& router_;
  absl::flat_hash_map<SwitchId, uint32_t> cells_;
};

}  // namespace capsule::replica
