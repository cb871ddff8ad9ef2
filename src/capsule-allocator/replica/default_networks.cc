#include "replica/default_networks.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "replica/tenant_rewrite.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

bool ApplyDefaultNetworks(const Fleet& fleet, proto::TenantRecord& record) {
  if (!record.has_tenant()) return false;
  const std::vector<std::string>& networks = fleet.default_allowed_networks;
  const bool is_current = std::ranges::equal(record.tenant().allowed_networks(), networks);
  if (!record.has_follows_default_networks()) {
    record.set_follows_default_networks(is_current);
    return true;
  }
  if (is_current || !record.follows_default_networks()) return false;
  record.mutable_tenant()->mutable_allowed_networks()->Assign(networks.begin(), networks.end());
  // The time of the change stays. A recovery needs no copy, because this runs again after it.
  record.set_revision(record.revision() + 1);
  return true;
}

ResultTask<bool> CommitBatch(store::StoreClient& store, store::Transaction batch) {
  const store::CommitResult result = co_await Commit(store, batch);
  if (result.outcome == store::CommitOutcome::kCommitted) co_return true;
  // The next attempt checks the leadership again.
  co_return absl::AbortedError("the write has conflicted, or its outcome is unknown");
}

}  // namespace

uint64_t ComputeDefaultNetworksDigest(const Fleet& fleet) {
  const std::string mac =
      ComputeMac(std::string(kMacKeyBytes, '\0'),
                 fmt::format("{}", fmt::join(fleet.default_allowed_networks, ",")));
  uint64_t digest = 0;
  std::memcpy(&digest, mac.data(), sizeof(digest));
  return digest | 1;
}

Task<void> ApplyDefaultNetworksForever(const Fleet& fleet, uint32_t own_id, const LedgerHost& host,
                                       const HeartbeatTable& heartbeats,
                                       store::StoreClient& store) {
  const uint64_t digest = ComputeDefaultNetworksDigest(fleet);
  const RecordRewrite rewrite = [&fleet](const std::string&, proto::TenantRecord& record) {
    return ApplyDefaultNetworks(fleet, record);
  };
  for (std::optional<uint64_t> applied_term;;) {
    co_await SleepFor(kPolicyReconciliationInterval);
    const LeaderHint leader = host.GetLeader();
    if (leader.replica_id != own_id || !host.CheckConfirmation().ok() ||
        !heartbeats.DoAllHaveDefaultNetworks(digest)) {
      // An allocator with another file may create tenants meanwhile.
      applied_term.reset();
    } else if (applied_term != leader.term) {
      const absl::Status status = co_await RewriteTenantRecords(
          store, rewrite, std::bind_front(CommitBatch, std::ref(store)));
      if (!status.ok()) continue;
      applied_term = leader.term;
      spdlog::info("the tenants without networks of their own have the default networks {}",
                   fmt::join(fleet.default_allowed_networks, ", "));
    }
  }
}

}  // namespace capsule::replica
