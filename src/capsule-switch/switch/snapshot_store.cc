#include "switch/snapshot_store.h"

#include <algorithm>
#include <utility>

namespace capsule::control {
namespace {

// Below kMaxStoredSnapshotBytes, so that a full store is not scanned for each new snapshot.
constexpr size_t kTargetBytes = kMaxStoredSnapshotBytes - kMaxAllocationSnapshotBytes;

}  // namespace

void SnapshotStore::Add(uint32_t tenant_id, AllocationId allocation_id,
                        proto::StoredSnapshot snapshot, TimePoint now) {
  const size_t byte_count = sizeof(Entry) + snapshot.SpaceUsedLong();
  const TimePoint expiry = now + std::chrono::milliseconds(snapshot.lifetime_ms());
  AllocationSnapshots& allocation = allocations_[allocation_id];
  DropEntries(allocation,
              kMaxAllocationSnapshotBytes - std::min(byte_count, kMaxAllocationSnapshotBytes), now);
  allocation.tenant_id = tenant_id;
  allocation.entries.push_back({std::move(snapshot), expiry, byte_count});
  allocation.byte_count += byte_count;
  byte_count_ += byte_count;
  if (byte_count_ > kMaxStoredSnapshotBytes) DropFromLargestTenants(now);
}

const proto::AccessMemoryResult* SnapshotStore::Find(AllocationId allocation_id,
                                                     uint64_t id_digest) const {
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return nullptr;
  for (const Entry& entry : allocation->second.entries) {
    if (entry.snapshot.id_digest() == id_digest) return &entry.snapshot.result();
  }
  return nullptr;
}

SnapshotStore::Snapshots SnapshotStore::Export(AllocationId allocation_id, TimePoint now) const {
  Snapshots snapshots;
  const auto allocation = allocations_.find(allocation_id);
  if (allocation == allocations_.end()) return snapshots;
  for (const Entry& entry : allocation->second.entries) {
    if (entry.expiry <= now) continue;
    proto::StoredSnapshot& snapshot = *snapshots.Add() = entry.snapshot;
    snapshot.set_lifetime_ms((entry.expiry - now) / std::chrono::milliseconds(1));
  }
  return snapshots;
}

void SnapshotStore::Remove(AllocationId allocation_id) {
  if (const auto node = allocations_.extract(allocation_id))
    byte_count_ -= node.mapped().byte_count;
}

void SnapshotStore::DropEntries(AllocationSnapshots& allocation, size_t max_bytes, TimePoint now) {
  std::deque<Entry>& entries = allocation.entries;
  while (!entries.empty() && (allocation.byte_count > max_bytes || entries.front().expiry <= now)) {
    allocation.byte_count -= entries.front().byte_count;
    byte_count_ -= entries.front().byte_count;
    entries.pop_front();
  }
}

void SnapshotStore::DropFromLargestTenants(TimePoint now) {
  struct Tenant {
    size_t byte_count = 0;
    std::vector<AllocationSnapshots*> allocations;
  };
  std::map<uint32_t, Tenant> tenants;
  for (auto& [allocation_id, allocation] : allocations_) {
    DropEntries(allocation, SIZE_MAX, now);
    Tenant& tenant = tenants[allocation.tenant_id];
    tenant.byte_count += allocation.byte_count;
    if (allocation.byte_count > 0) tenant.allocations.push_back(&allocation);
  }
  const auto get_byte_count = [](const auto& entry) { return entry.second.byte_count; };
  while (byte_count_ > kTargetBytes) {
    Tenant& largest = std::ranges::max_element(tenants, {}, get_byte_count)->second;
    largest.byte_count -= largest.allocations.back()->byte_count;
    DropEntries(*largest.allocations.back(), 0, now);
    largest.allocations.pop_back();
  }
}

}  // namespace capsule::control
