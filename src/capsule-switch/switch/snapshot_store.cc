#include "switch/snapshot_store.h"

#include <algorithm>
#include <utility>

namespace capsule::control {
namespace {

// Below kMaxStoredSnapshotBytes, so that a full store is not scanned for each new snapshot.
constexpr size_t kTargetBytes = kMaxStoredSnapshotBytes - kMaxAllocationSnapshotBytes;
// Of an entry, besides its result.
constexpr size_t kEntryOverheadBytes = 160;

}  // namespace

bool SnapshotStore::HasRoom(AllocationId allocation_id, size_t result_bytes, TimePoint now) const {
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return true;
  size_t byte_count = kEntryOverheadBytes + result_bytes;
  size_t count = 1;
  for (const Entry& entry : allocation->second.entries) {
    if (!entry.IsProtected(now)) continue;
    byte_count += entry.byte_count;
    ++count;
  }
  return byte_count <= kMaxAllocationSnapshotBytes && count <= kMaxAllocationSnapshotCount;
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
  DropEntries(allocation, [&](const Entry& entry) {
    return entry.HasExpired(now) || (!entry.IsHeld() && is_full());
  });
  DropEntries(allocation, [&](const Entry& /*entry*/) { return is_full(); });
  allocation.tenant_id = tenant_id;
  allocation.entries.push_back({std::move(snapshot), expiry, byte_count});
  allocation.byte_count += byte_count;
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
    if (snapshot.id_digest() != id_digest ||
        (snapshot.has_request_time_ms() && snapshot.request_time_ms() != request_time_ms)) {
      continue;
    }
    if (proto::AccessMemoryResult result; result.ParseFromString(snapshot.result())) return result;
  }
  return std::nullopt;
}

void SnapshotStore::ReleaseHold(AllocationId allocation_id, uint64_t hold_id) {
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return;
  for (Entry& entry : allocation->second.entries) {
    if (entry.snapshot.hold_id() == hold_id) entry.snapshot.clear_hold_id();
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

void SnapshotStore::DropEntries(AllocationSnapshots& allocation,
                                absl::FunctionRef<bool(const Entry&)> should_drop) {
  for (auto entry = allocation.entries.begin(); entry != allocation.entries.end();) {
    if (!should_drop(*entry)) {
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
    size_t byte_count = 0;
    size_t protected_bytes = 0;
    std::vector<AllocationSnapshots*> allocations;
  };
  std::map<uint32_t, Tenant> tenants;
  for (auto& [allocation_id, allocation] : allocations_) {
    DropEntries(allocation, [&](const Entry& entry) { return entry.HasExpired(now); });
    Tenant& tenant = tenants[allocation.tenant_id];
    tenant.byte_count += allocation.byte_count;
    for (const Entry& entry : allocation.entries) {
      if (entry.IsProtected(now)) tenant.protected_bytes += entry.byte_count;
    }
    tenant.allocations.push_back(&allocation);
  }
  const auto get_rank = [](const auto& entry) {
    const Tenant& tenant = entry.second;
    return std::pair(
        tenant.byte_count - std::min(tenant.protected_bytes, kMaxTenantHeldSnapshotBytes),
        tenant.byte_count);
  };
  while (byte_count_ > kTargetBytes) {
    Tenant& largest = std::ranges::max_element(tenants, {}, get_rank)->second;
    const bool drops_protected = largest.byte_count == largest.protected_bytes;
    for (AllocationSnapshots* allocation : largest.allocations) {
      DropEntries(*allocation, [&](const Entry& entry) {
        if (byte_count_ <= kTargetBytes || entry.IsProtected(now) != drops_protected) return false;
        largest.byte_count -= entry.byte_count;
        if (drops_protected) largest.protected_bytes -= entry.byte_count;
        return true;
      });
    }
  }
}

}  // namespace capsule::control
