#include "replica/home_cell_transfer.h"

#include <utility>

#include "allocator_limits/limits.h"
#include "replica/switch_directory.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {
namespace {

uint64_t CountFreeBlocks(const proto::CellStatus& cell) {
  uint64_t block_count = 0;
  for (const proto::SwitchStatus& status : cell.switches()) {
    if (status.condition() != proto::SWITCH_CONDITION_UP) continue;
    for (const uint32_t used_count : status.used_blocks())
      block_count += kBlocksPerStage - used_count;
  }
  return block_count;
}

// The tenant's first home cell if that has free memory, else the cell with the most. The current
// home cell if no cell has a switch.
ResultTask<uint32_t> ChooseHomeCell(CellRouter& router, TenantRecordPointer tenant,
                                    TimePoint deadline) {
  const proto::CellRequest request = MakeStatusRequest();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto responses,
                              co_await router.CollectFromEveryCell(request, deadline));
  uint32_t best_cell = GetCurrentHomeCell(*tenant);
  std::pair<uint64_t, int> best_rank;
  for (const proto::CellResponse& response : responses) {
    const proto::CellStatus& status = response.cell_status();
    const std::pair rank(CountFreeBlocks(status), status.switches_size());
    if (status.cell() == tenant->home_cell() && rank.first > 0) co_return status.cell();
    if (rank <= best_rank) continue;
    best_rank = rank;
    best_cell = status.cell();
  }
  co_return best_cell;
}

// Lets a transferred home cell release the role. That must precede a create, whose first cell
// stores the route for good. After any other error, the change itself gets the cell's answer.
Task<bool> ReleaseTransferredHomeCell(CellRouter& router, Caller caller) {
  const uint32_t first_cell = caller.tenant->home_cell();
  const uint32_t cell = GetCurrentHomeCell(*caller.tenant);
  if (cell == first_cell || std::max(cell, first_cell) >= router.cell_count() ||
      caller.has_transferred_home_cell) {
    co_return false;
  }
  proto::CellRequest request = MakeStatusRequest();
  request.set_cell(first_cell);
  const auto status =
      co_await router.Call(request, std::min(caller.deadline, Clock::now() + kStatusTimeout));
  request = MakeCellRequest(caller);
  request.set_cell(cell);
  request.set_home_cell(cell);
  request.set_home_generation(caller.tenant->home_generation());
  request.set_may_release_home_cell(true);
  request.set_returns_home_cell(status.ok() && CountFreeBlocks(status->cell_status()) > 0);
  request.mutable_list()->set_after_id(UINT64_MAX);
  auto response =
      co_await router.Call(request, std::min(caller.deadline, Clock::now() + kStatusTimeout));
  co_return ConvertToResponse(std::move(response)).has_released_home_cell();
}

void SetHomeCell(proto::TenantRecord& record, uint32_t cell, uint32_t generation) {
  record.set_transferred_home_cell(cell);
  record.set_home_generation(generation);
  record.set_may_span_cells(true);
}

}  // namespace

ResultTask<proto::TenantRecord> TenantDirectory::TransferHomeCell(TenantRecordPointer released,
                                                                  uint32_t cell,
                                                                  TimePoint deadline) {
  const std::string key = kTenantKeyPrefix + released->tenant().name();
  while (true) {
    const Semaphore::Permit permit = co_await write_slots_.Acquire();
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadUntilDeadline(key, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto record,
                                ParseRecord<proto::TenantRecord>(key, value.value_or("")));
    if (record.tenant().id() != released->tenant().id() ||
        record.home_generation() != released->home_generation()) {
      co_return record;
    }
    SetHomeCell(record, cell, record.home_generation() + 1);
    store::Transaction transaction{key, value, {MakeNewVersion()}, {}};
    transaction.puts.push_back({key, record.SerializeAsString()});
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) co_return record;
  }
}

ResultTask<proto::ChangeResult> SendWithCurrentHomeCell(
    CellRouter& router, TenantDirectory& tenants, Caller caller, bool needs_home_cell,
    std::function<ResultTask<proto::ChangeResult>(Caller)> send_change) {
  while (true) {
    bool is_released = false;
    if (needs_home_cell) is_released = co_await ReleaseTransferredHomeCell(router, caller);
    if (!is_released) {
      auto result = co_await send_change(caller);
      if (result.ok() || !ConvertToResponse(result.status()).has_released_home_cell())
        co_return result;
    }
    CAPSULE_CO_ASSIGN_OR_RETURN(const uint32_t cell,
                                co_await ChooseHomeCell(router, caller.tenant, caller.deadline));
    const auto stored = co_await tenants.TransferHomeCell(caller.tenant, cell, caller.deadline);
    // Another copy of the request may run in the next home cell, so the outcome is unknown.
    if (!stored.ok()) co_return absl::UnavailableError(stored.status().message());
    if (stored->tenant().id() != caller.tenant->tenant().id())
      co_return absl::UnavailableError("the tenant was deleted during the call; retry");
    // The policy and the credential stay those that authorized the call.
    proto::TenantRecord record = *caller.tenant;
    SetHomeCell(record, GetCurrentHomeCell(*stored), stored->home_generation());
    caller.tenant = std::make_shared<const proto::TenantRecord>(std::move(record));
    caller.has_transferred_home_cell = true;
    // A move takes the home cell from the cache of any replica.
    co_await SleepFor(kTenantCacheLeaseWait);
  }
}

}  // namespace capsule::replica
