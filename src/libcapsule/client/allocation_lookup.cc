#include "client/allocation_lookup.h"

#include <algorithm>
#include <charconv>

#include "base/allocation_id.h"
#include "base/status.h"
#include "fleet/fleet_file.h"

namespace capsule::client {
namespace {

constexpr size_t kIdDigitCount = 16;

std::optional<AllocationId> ParseAllocationId(std::string_view text) {
  AllocationId id = 0;
  const bool is_id = text.size() == kIdDigitCount &&
                     std::from_chars(text.begin(), text.end(), id, 16).ptr == text.end();
  return is_id && GetCreatingCell(id) < kMaxCellCount ? std::optional(id) : std::nullopt;
}

}  // namespace

absl::StatusOr<AllocationInfo> FindAllocation(Client& client, const std::string& reference,
                                              const CallOptions& options) {
  if (const std::optional<AllocationId> id = ParseAllocationId(reference)) {
    absl::StatusOr<AllocationInfo> info = client.GetAllocation(*id, options);
    // Any tenant can give its allocation the ID of a deleted one as its name.
    if (options.tenant.empty()) return info;
    if (info.ok() ? info->tenant == options.tenant : !absl::IsNotFound(info.status())) return info;
  }
  CAPSULE_ASSIGN_OR_RETURN(auto matches, client.ListAllocations({.tenant = options.tenant}));
  std::erase_if(matches, [&](const AllocationInfo& info) {
    return info.spec.name != reference || info.spec.shard_index != 0;
  });
  if (matches.empty() || reference.empty()) {
    return MakeError(absl::StatusCode::kNotFound,
                     "no allocation has the name or {}-digit ID \"{}\"; see `capsule alloc list`",
                     kIdDigitCount, reference);
  }
  if (matches.size() > 1) {
    return MakeInvalidArgument(
        "{} allocations have the name \"{}\"; pass the tenant, or an ID from `capsule alloc list` "
        "such as {}",
        matches.size(), reference, FormatAllocationId(matches[0].id));
  }
  return options.include_layout ? client.GetAllocation(matches[0].id, options) : matches[0];
}

}  // namespace capsule::client
