#include "replica/store_confirmation.h"

#include <algorithm>

#include "rpc/grpc_format.h"

namespace capsule::replica {

absl::StatusOr<uint32_t> FindConfirmedCell(const Fleet& fleet, const CellHost& host) {
  using Head = proto::LedgerHead;
  std::optional<uint32_t> confirmed_cell;
  for (uint32_t cell = 0; cell < fleet.cell_count; ++cell) {
    const Head::Confirmation confirmation = host.GetCell(cell).GetConfirmation();
    if (confirmation == Head::CONFIRMATION_DENIED) {
      return rpc::MarkDiscarded(
          MakeError(absl::StatusCode::kFailedPrecondition,
                    "cell {} is halted: the store has lost writes; see `capsule status`", cell));
    }
    // A cell without switches confirms any store.
    if (!confirmed_cell && confirmation == Head::CONFIRMATION_GIVEN &&
        (fleet.switches.empty() ||
         std::ranges::find(fleet.switches, cell, &SwitchConfig::cell) != fleet.switches.end())) {
      confirmed_cell = cell;
    }
  }
  if (confirmed_cell) return *confirmed_cell;
  return rpc::MarkDiscarded(absl::UnavailableError(
      "the store has no quorum, or the switches have not confirmed it since its cold start; see "
      "`capsule status`"));
}

}  // namespace capsule::replica
