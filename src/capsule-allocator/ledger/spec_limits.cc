#include "ledger/spec_limits.h"

#include <algorithm>

#include "base/status.h"

namespace capsule::allocator {
namespace {

// For a quota of up to one switch. That is over 1,500 bytes for each allocation that it allows.
constexpr uint64_t kMaxTenantSpecBytes = uint64_t{16} << 20;
// Of all tenants, which bounds what a new leader loads. The second is added for each cell.
constexpr uint64_t kBaseFleetSpecBytes = uint64_t{16} << 20;
constexpr uint64_t kSpecBytesPerCell = uint64_t{1} << 20;
// A tenant with at most kSmallTenantSpecBytes may exceed that by this much, so that two large
// tenants cannot lock the others out.
constexpr uint64_t kReservedSpecBytes = uint64_t{4} << 20;
constexpr uint64_t kSmallTenantSpecBytes = uint64_t{16} << 10;

uint64_t GetMaxSpecBytes(const proto::Tenant& tenant) {
  if (tenant.quota_words() == 0) return UINT64_MAX;
  const uint64_t switch_count =
      1 + (tenant.quota_words() - 1) / (uint64_t{kStageCount} * kStageWords);
  return std::min<uint64_t>(switch_count, UINT32_MAX) * kMaxTenantSpecBytes;
}

// Of the fields that an update can lengthen.
size_t CountVariableBytes(const proto::AllocationSpec& spec) {
  size_t byte_count = spec.metadata().size();
  for (const std::string& endpoint : spec.endpoints()) byte_count += endpoint.size();
  return byte_count;
}

}  // namespace

absl::Status CheckSpecBytes(const LedgerState& state, const Record& record) {
  const AllocationIndex& index = state.allocations();
  const RecordPointer stored = index.Find(record.id());
  const uint64_t stored_bytes = stored && IsVisible(*stored) ? stored->spec().ByteSizeLong() : 0;
  const uint32_t copy_count = stored ? 1 : std::max(record.spec().shard_count(), 1U);
  const uint64_t new_bytes = record.spec().ByteSizeLong() * copy_count;
  // A higher metadata_version alone must not refuse an update.
  if (stored_bytes > 0 && CountVariableBytes(record.spec()) <= CountVariableBytes(stored->spec()))
    return absl::OkStatus();
  const uint64_t added_bytes = new_bytes - std::min(new_bytes, stored_bytes);

  const proto::Tenant& tenant = record.tenant();
  const uint64_t tenant_bytes = index.GetTenantUsage(tenant.id()).spec_byte_count + added_bytes;
  if (tenant_bytes > GetMaxSpecBytes(tenant)) {
    return MakeError(
        absl::StatusCode::kResourceExhausted,
        "the allocation specs of tenant '{}' would have {} bytes; the limit "
        "is {}; use shorter specs, delete an allocation, or ask the operator for a larger quota",
        tenant.name(), tenant_bytes, GetMaxSpecBytes(tenant));
  }
  const uint64_t fleet_bytes = index.spec_byte_count() + added_bytes;
  const uint64_t max_fleet_bytes = kBaseFleetSpecBytes + state.CountCells() * kSpecBytesPerCell +
                                   (tenant_bytes <= kSmallTenantSpecBytes ? kReservedSpecBytes : 0);
  if (fleet_bytes <= max_fleet_bytes) return absl::OkStatus();
  return MakeError(absl::StatusCode::kResourceExhausted,
                   "the allocation specs of all tenants would have {} bytes; the limit "
                   "is {}; use shorter specs, or delete an allocation",
                   fleet_bytes, max_fleet_bytes);
}

}  // namespace capsule::allocator
