// The part of TenantDirectory that tells a running replica of cells that were added since it read
// its fleet file. Such a replica would omit their allocations from every answer.
#include "allocator_limits/limits.h"
#include "replica/tenant_directory.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {

Task<void> TenantDirectory::AnnounceCellCount() {
  if (fleet_.cell_count == 1) co_return;
  // Also if another replica has raised the number, because that one may have crashed since.
  for (bool is_replaced = false; !is_replaced;) {
    const store::ReadResult version = co_await ReadKeyThroughLog(store_, kVersionKey);
    if (!version.ok()) continue;
    const store::Transaction transaction{kVersionKey, *version, {MakeNewVersion()}, {}};
    const store::CommitResult result = co_await Commit(store_, transaction);
    is_replaced = result.outcome != store::CommitOutcome::kUnknown;
  }
  co_await SleepFor(kTenantCacheLeaseWait);
}

Task<absl::Status> TenantDirectory::ReadCellCount() {
  const store::ReadResult value = co_await ReadKeyThroughLog(store_, kFormatKey);
  if (!value.ok()) co_return MakeStoreUnavailableError(value.status());
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto format,
                              ParseRecord<proto::StoreFormat>(kFormatKey, value->value_or("")));
  stored_cell_count_ = format.cell_count();
  co_return absl::OkStatus();
}

ResultTask<uint32_t> TenantDirectory::GetFleetCellCount() {
  if (Clock::now() >= cache_expiry_) CAPSULE_CO_RETURN_IF_ERROR(co_await RefreshCache());
  co_return std::max(stored_cell_count_.load(), fleet_.cell_count);
}

Task<absl::Status> TenantDirectory::CheckCellCount() {
  const absl::StatusOr<uint32_t> cell_count = co_await GetFleetCellCount();
  co_return cell_count.ok() ? CheckCachedCellCount() : cell_count.status();
}

absl::Status TenantDirectory::CheckCachedCellCount() const {
  const uint32_t cell_count = stored_cell_count_;
  if (cell_count <= fleet_.cell_count) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "the fleet has {} cells and this allocator's fleet file has {}; restart it with "
                   "the new fleet file",
                   cell_count, fleet_.cell_count);
}

}  // namespace capsule::replica
