#include "replica/store_confirmation.h"

#include <numeric>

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
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    if (host.GetCell(cell).GetConfirmation() != Head::CONFIRMATION_GIVEN) {
      return rpc::MarkDiscarded(
          MakeError(absl::StatusCode::kUnavailable,
                    "the store has no quorum, or the switches of cell {} have not confirmed it "
                    "since its cold start; see `capsule status`",
                    cell));
    }
  }
  return ListConfirmingCells(fleet).front();
}

std::vector<uint32_t> ListBlockedCells(const Fleet& fleet, const CellHost& host) {
  if (FindConfirmedCell(fleet, host).ok()) return {};
  std::vector<uint32_t> cells(fleet.cell_count);
  std::iota(cells.begin(), cells.end(), 0);
  return cells;
}

}  // namespace capsule::replica
