#include "switch/snapshot_store.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace capsule::control {
namespace {

// Below kMaxStoredSnapshotBytes, so that a full store is not scanned for each new snapshot.
constexpr size_t kTargetBytes = kMaxStoredSnapshotBytes - kMaxAllocationSnapshotBytes;
// Of an entry, besides its result.
constexpr size_t kEntryOverheadBytes = 160;

}  // namespace

absl::Status SnapshotStore::CheckCapacity(uint32_t tenant_id, AllocationId allocation_id,
                                          size_t result_bytes, TimePoint now) const {
  const size_t byte_count = kEntryOverheadBytes + result_bytes;
  const HeldTotals held = SumHeldSnapshots(tenant_id);
  const auto make_refusal = [&](AllocationId blocking_id, const Entry& entry) {
    const bool expects_release =
        held.last_tenant_expiry > now + kStoredSnapshotLifetime - kMaxSnapshotReleaseDelay;
    return MakeError(
        expects_release ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
        "nothing was changed, because the switch holds too many snapshots that their callers have "
        "not confirmed; the oldest has request_id {0} and hold_id {2}; save and confirm it with "
        "`capsule alloc snapshot {1:016x} --stored --request-id {0}`",
        entry.snapshot.request_id(), blocking_id, entry.snapshot.hold_id());
  };
  if (const auto found = allocations_.find(allocation_id);
      found != allocations_.end() && found->second.held_bytes > 0) {
    const std::list<Entry>& entries = found->second.entries;
    if (found->second.held_bytes + byte_count > kMaxAllocationHeldSnapshotBytes ||
        std::cmp_greater_equal(std::ranges::count_if(entries, &Entry::IsHeld),
                               kMaxAllocationSnapshotCount)) {
      return make_refusal(allocation_id, *std::ranges::find_if(entries, &Entry::IsHeld));
    }
  }
  if (held.oldest_entry != nullptr &&
      (held.tenant_bytes + byte_count > kMaxTenantHeldSnapshotBytes ||
       held.switch_bytes + byte_count > kMaxStoredSnapshotBytes / 2)) {
    return make_refusal(held.oldest_allocation_id, *held.oldest_entry);
  }
  if (held.switch_bytes + byte_count <= kMaxStoredSnapshotBytes) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "nothing was changed, because other tenants' unconfirmed snapshots fill the switch; move the "
      "allocation to another switch");
}

absl::Status SnapshotStore::Import(uint32_t tenant_id, AllocationId allocation_id,
                                   const Snapshots& snapshots, TimePoint now) {
  size_t byte_count = 0;
  for (const proto::StoredSnapshot& snapshot : snapshots) {
    if (snapshot.hold_id() != 0) byte_count += kEntryOverheadBytes + snapshot.result().size();
  }
  if (byte_count > 0) {
    const HeldTotals held = SumHeldSnapshots(tenant_id);
    if (held.tenant_bytes + byte_count > 2 * kMaxTenantHeldSnapshotBytes ||
        held.switch_bytes + byte_count > 2 * kMaxStoredSnapshotBytes) {
      return MakeError(absl::StatusCode::kResourceExhausted,
                       "the switch has no space for {} bytes of unconfirmed snapshots", byte_count);
    }
  }
  for (const proto::StoredSnapshot& snapshot : snapshots)
    Add(tenant_id, allocation_id, snapshot, now);
  return absl::OkStatus();
}

void SnapshotStore::Add(uint32_t tenant_id, AllocationId allocation_id,
                        proto::StoredSnapshot snapshot, TimePoint now) {
  const size_t byte_count = kEntryOverheadBytes + snapshot.result().size();
  const TimePoint expiry = now + std::chrono::milliseconds(snapshot.lifetime_ms());
  AllocationSnapshots& allocation = allocations_[allocation_id];
  const auto is_full = [&] {
    return allocation.byte_count + byte_count > kMaxAllocationSnapshotBytes ||
           allocation.entries.size() >= kMaxAllocationSnapshotCount;
  };
  DropEntries(allocation, [&](const Entry& entry) { return entry.HasExpired(now) || is_full(); });
  allocation.tenant_id = tenant_id;
  allocation.entries.push_back({std::move(snapshot), expiry, byte_count});
  allocation.byte_count += byte_count;
  if (allocation.entries.back().IsHeld()) allocation.held_bytes += byte_count;
  byte_count_ += byte_count;
  if (byte_count_ > kMaxStoredSnapshotBytes) DropFromLargestTenants(now);
}

std::optional<proto::AccessMemoryResult> SnapshotStore::Find(AllocationId allocation_id,
                                                             uint64_t id_digest,
                                                             int64_t request_time_ms) const {
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return std::nullopt;
  for (const Entry& entry : allocation->second.entries) {
    const proto::StoredSnapshot& snapshot = entry.snapshot;
    // The time tells apart two callers that use one ID.
    const bool matches_time =
        snapshot.request_time_ms() == request_time_ms || (request_time_ms == 0 && entry.IsHeld());
    if (snapshot.id_digest() != id_digest || !matches_time) continue;
    if (proto::AccessMemoryResult result; result.ParseFromString(snapshot.result())) return result;
  }
  return std::nullopt;
}

void SnapshotStore::ReleaseHold(AllocationId allocation_id, uint64_t hold_id) {
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return;
  for (Entry& entry : allocation->second.entries) {
    if (!entry.IsHeld() || entry.snapshot.hold_id() != hold_id) continue;
    entry.snapshot.clear_hold_id();
    allocation->second.held_bytes -= entry.byte_count;
  }
}

SnapshotStore::Snapshots SnapshotStore::Export(AllocationId allocation_id, TimePoint now) const {
  Snapshots snapshots;
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return snapshots;
  for (const Entry& entry : allocation->second.entries) {
    if (entry.HasExpired(now)) continue;
    proto::StoredSnapshot& snapshot = *snapshots.Add() = entry.snapshot;
    snapshot.set_lifetime_ms((std::max(entry.expiry, now) - now) / std::chrono::milliseconds(1));
  }
  return snapshots;
}

void SnapshotStore::Remove(AllocationId allocation_id) {
  if (const auto node = allocations_.extract(allocation_id))
    byte_count_ -= node.mapped().byte_count;
}

SnapshotStore::HeldTotals SnapshotStore::SumHeldSnapshots(uint32_t tenant_id) const {
  HeldTotals totals;
  for (const auto& [allocation_id, allocation] : allocations_) {
    totals.switch_bytes += allocation.held_bytes;
    if (allocation.tenant_id != tenant_id || allocation.held_bytes == 0) continue;
    totals.tenant_bytes += allocation.held_bytes;
    for (const Entry& entry : allocation.entries) {
      if (!entry.IsHeld()) continue;
      totals.last_tenant_expiry = std::max(totals.last_tenant_expiry, entry.expiry);
      if (totals.oldest_entry != nullptr && totals.oldest_entry->expiry <= entry.expiry) continue;
      totals.oldest_entry = &entry;
      totals.oldest_allocation_id = allocation_id;
    }
  }
  return totals;
}

void SnapshotStore::DropEntries(AllocationSnapshots& allocation,
                                absl::FunctionRef<bool(const Entry&)> should_drop) {
  for (auto entry = allocation.entries.begin(); entry != allocation.entries.end();) {
    if (entry->IsHeld() || !should_drop(*entry)) {
      ++entry;
      continue;
    }
    allocation.byte_count -= entry->byte_count;
    byte_count_ -= entry->byte_count;
    entry = allocation.entries.erase(entry);
  }
}

void SnapshotStore::DropFromLargestTenants(TimePoint now) {
  struct Tenant {
    size_t released_bytes = 0;
    std::vector<AllocationSnapshots*> allocations;
  };
  std::map<uint32_t, Tenant> tenants;
  for (auto& [allocation_id, allocation] : allocations_) {
    DropEntries(allocation, [&](const Entry& entry) { return entry.HasExpired(now); });
    Tenant& tenant = tenants[allocation.tenant_id];
    tenant.released_bytes += allocation.byte_count - allocation.held_bytes;
    tenant.allocations.push_back(&allocation);
  }
  const auto get_rank = [](const auto& entry) { return entry.second.released_bytes; };
  while (byte_count_ > kTargetBytes) {
    Tenant& largest = std::ranges::max_element(tenants, {}, get_rank)->second;
    if (largest.released_bytes == 0) return;
    for (AllocationSnapshots* allocation : largest.allocations) {
      DropEntries(*allocation, [&](const Entry& entry) {
        if (byte_count_ <= kTargetBytes) return false;
        largest.released_bytes -= entry.byte_count;
        return true;
      });
    }
  }
}

}  // namespace capsule::control
