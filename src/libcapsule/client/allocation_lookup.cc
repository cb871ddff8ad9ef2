#include "client/allocation_lookup.h"

#include <algorithm>
#include <charconv>

#include "base/allocation_id.h"
#include "base/status.h"
#include "fleet/fleet_file.h"
#include "fleet/profile.h"

namespace capsule::client {
namespace {

constexpr size_t kIdDigitCount = 16;
constexpr std::string_view kIdPrefix = "0x";

std::optional<AllocationId> ParseAllocationId(std::string_view text) {
  if (text.starts_with(kIdPrefix)) text.remove_prefix(kIdPrefix.size());
  AllocationId id = 0;
  const bool is_id = text.size() == kIdDigitCount &&
                     std::from_chars(text.begin(), text.end(), id, 16).ptr == text.end();
  return is_id && GetCreatingCell(id) < kMaxCellCount ? std::optional(id) : std::nullopt;
}

absl::StatusOr<std::vector<AllocationInfo>> ListNamedAllocations(Client& client,
                                                                 const std::string& name,
                                                                 const std::string& tenant) {
  CAPSULE_ASSIGN_OR_RETURN(auto matches, client.ListAllocations({.tenant = tenant}));
  std::erase_if(matches, [&](const AllocationInfo& info) {
    return name.empty() || info.spec.name != name || info.spec.shard_index != 0;
  });
  return matches;
}

// The allocations that have the name `reference`, or the ID `id` that it spells.
absl::StatusOr<std::vector<AllocationInfo>> ListIdOrNameMatches(Client& client, AllocationId id,
                                                                const std::string& reference,
                                                                const CallOptions& options) {
  absl::StatusOr<AllocationInfo> info = client.GetAllocation(id, options);
  if (!info.ok() && !absl::IsNotFound(info.status())) return info.status();
  const bool has_id = info.ok() && (options.tenant.empty() || info->tenant == options.tenant);
  // Any tenant can use an ID as a name, so the operator heeds only the names that it gives itself.
  const bool spans_tenants = options.tenant.empty() && client.HasOperatorCredential();
  auto matches =
      ListNamedAllocations(client, reference, spans_tenants ? kDefaultTenantName : options.tenant);
  if (spans_tenants && absl::IsNotFound(matches.status())) matches = std::vector<AllocationInfo>();
  if (!matches.ok() || !has_id) return matches;
  std::erase_if(*matches, [id](const AllocationInfo& match) { return match.id == id; });
  if (matches->empty()) return std::vector{*info};
  return MakeInvalidArgument(
      "\"{}\" is the ID of one allocation and the name of another; pass {}{} for the first or {}{} "
      "for the second",
      reference, reference.starts_with(kIdPrefix) ? "" : kIdPrefix, FormatAllocationId(id),
      kIdPrefix, FormatAllocationId(matches->front().id));
}

}  // namespace

absl::StatusOr<AllocationInfo> FindAllocation(Client& client, const std::string& reference,
                                              const CallOptions& options) {
  const std::optional<AllocationId> id = ParseAllocationId(reference);
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<AllocationInfo> matches,
                           id ? ListIdOrNameMatches(client, *id, reference, options)
                              : ListNamedAllocations(client, reference, options.tenant));
  if (matches.empty()) {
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
  const bool lacks_layout = options.include_layout && matches[0].id != id;
  return lacks_layout ? client.GetAllocation(matches[0].id, options) : matches[0];
}

}  // namespace capsule::client
