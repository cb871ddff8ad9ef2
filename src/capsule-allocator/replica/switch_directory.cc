#include "replica/switch_directory.h"

namespace capsule::replica {

SwitchDirectory::SwitchDirectory(const Fleet& fleet, CellRouter& router) : router_(router) {
  for (const SwitchConfig& config : fleet.switches) cells_[config.id] = config.cell;
}

ResultTask<uint32_t> SwitchDirectory::FindCell(SwitchId id, TimePoint deadline) {
  if (router_.cell_count() == 1) co_return 0;
  if (!cells_.contains(id)) {
    const auto switches = co_await Refresh(deadline);
    if (!switches.ok()) co_return switches.status();
  }
  if (const auto found = cells_.find(id); found != cells_.end()) co_return found->second;
  co_return MakeError(absl::StatusCode::kNotFound, "switch {} is not registered in any cell", id);
}

ResultTask<std::vector<proto::SwitchSpec>> SwitchDirectory::Refresh(TimePoint deadline) {
  proto::CellRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto responses,
                              co_await router_.CollectFromEveryCell(request, deadline));
  std::vector<proto::SwitchSpec> switches;
  for (const proto::CellResponse& response : responses) {
    for (const proto::SwitchStatus& status : response.cell_status().switches()) {
      cells_[status.spec().id()] = response.cell_status().cell();
      switches.push_back(status.spec());
    }
  }
  co_return switches;
}

}  // namespace capsule::replica
