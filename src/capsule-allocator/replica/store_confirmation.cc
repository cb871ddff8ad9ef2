#include "replica/store_confirmation.h"

#include <algorithm>

#include "rpc/grpc_format.h"

namespace capsule::replica {

std::vector<uint32_t> ListConfirmingCells(const Fleet& fleet) {
  std::vector<bool> has_switches(fleet.cell_count, fleet.switches.empty());
  for (const SwitchConfig& config : fleet.switches) has_switches[config.cell] = true;
  std::vector<uint32_t> cells;
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    if (has_switches[cell]) cells.push_back(cell);
  }
  return cells;
}

absl::StatusOr<uint32_t> FindConfirmedCell(const Fleet& fleet, const CellHost& host) {
  using Head = proto::LedgerHead;
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    if (host.GetCell(cell).GetConfirmation() == Head::CONFIRMATION_DENIED) {
      return rpc::MarkDiscarded(
          MakeError(absl::StatusCode::kFailedPrecondition,
                    "cell {} is halted: the store has lost writes; see `capsule status`", cell));
    }
  }
  std::vector<uint32_t> cells = ListConfirmingCells(fleet);
  const size_t unconfirmed_count = std::erase_if(cells, [&](uint32_t cell) {
    return host.GetCell(cell).GetConfirmation() != Head::CONFIRMATION_GIVEN;
  });
  if (cells.size() >= unconfirmed_count) return cells.front();
  return rpc::MarkDiscarded(absl::UnavailableError(
      "the store has no quorum, or the switches have not confirmed it since its cold start; see "
      "`capsule status`"));
}

std::vector<uint32_t> ListBlockedCells(const Fleet& fleet, const CellHost& host) {
  const bool accepts_credentials = FindConfirmedCell(fleet, host).ok();
  std::vector<uint32_t> cells;
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    if (!accepts_credentials ||
        host.GetCell(cell).GetConfirmation() != proto::LedgerHead::CONFIRMATION_GIVEN) {
      cells.push_back(cell);
    }
  }
  return cells;
}

}  // namespace capsule::replica
