#include "replica/switch_directory.h"

#include "allocator_limits/limits.h"

namespace capsule::replica {

SwitchDirectory::SwitchDirectory(const Fleet& fleet, CellRouter& router) : router_(router) {
  for (const SwitchConfig& config : fleet.switches) cells_[config.id] = config.cell;
}

ResultTask<uint32_t> SwitchDirectory::FindCell(SwitchId id, TimePoint deadline) {
  if (router_.cell_count() == 1) co_return 0;
  bool is_current = cells_.contains(id);
  if (is_current) {
    proto::CellRequest request = MakeStatusRequest();
    request.set_cell(cells_.at(id));
    const auto response =
        co_await router_.Call(request, std::min(deadline, Clock::now() + kStatusTimeout));
    is_current = !response.ok() ||
                 std::ranges::any_of(response->cell_status().switches(),
                                     [id](const auto& entry) { return entry.spec().id() == id; });
  }
  if (!is_current) {
    const auto switches = co_await Refresh(deadline);
    if (!switches.ok()) co_return switches.status();
  }
  if (const auto found = cells_.find(id); found != cells_.end()) co_return found->second;
  co_return MakeError(absl::StatusCode::kNotFound, "switch {} is not registered in any cell", id);
}

ResultTask<std::vector<proto::SwitchSpec>> SwitchDirectory::Refresh(TimePoint deadline) {
  const proto::CellRequest request = MakeStatusRequest();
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
