// The match table: the current bounds and the traffic state of each allocation.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "capsule/capsule_counts.h"
#include "pipeline/published_bounds.h"
#include "pipeline/tenant_limiters.h"

namespace capsule::pipeline {

// Every block may belong to another allocation, and moved allocations hold none.
inline constexpr uint32_t kMaxAllocations = 2 * kBlocksPerSwitch;

struct SwitchLane;

struct alignas(64) AllocationEntry {
  CapsuleCounts counters;
  // Shared by the allocations of the tenant.
  TenantLimiter* rate_limiter = nullptr;
  // Of the youngest group that got a capsule of the allocation.
  uint64_t last_group_number = 0;
  // Until then `endpoint_lanes` is current, and each endpoint has a lane with room and a lease.
  TimePoint endpoint_check_time;
  PublishedBounds bounds;
  // Each forward in a lane pays for one relay, because its client does not ask for a reply again.
  // It saturates.
  uint16_t relay_credit_count = 0;
  // By endpoint index. Set by LaneTable::UpdateEndpointLanes.
  std::array<SwitchLane*, kMaxEndpoints> endpoint_lanes = {};
  // When its endpoints may next be offered lanes.
  TimePoint next_offer_time;
  TimePoint next_token_notice_time;
  // An endpoint has authenticated itself, so the endpoints are no plain UDP servers.
  bool has_endpoint_request = false;
};

// A hash table of fixed capacity, so that it never allocates or rehashes on the packet thread.
class AllocationTable {
 public:
  AllocationTable();

  // Returns null if absent. Pointers stay valid until the next Erase.
  const AllocationEntry* Find(AllocationId allocation_id) const {
    uint16_t& number = GetRecentNumber(allocation_id);
    if (number == 0 || entries_[number - 1].bounds.allocation_id != allocation_id) [[unlikely]] {
      number = slots_[FindSlot(allocation_id)];
    }
    return number == 0 ? nullptr : &entries_[number - 1];
  }
  AllocationEntry* Find(AllocationId allocation_id) {
    return const_cast<AllocationEntry*>(std::as_const(*this).Find(allocation_id));
  }
  // Requires room for a new entry, unless the allocation is present.
  AllocationEntry& FindOrInsert(AllocationId allocation_id);
  // Moves the last entry into the gap.
  void Erase(AllocationId allocation_id);

  // Prefetches everything that a lookup and a capsule read, unless there are too many entries.
  void Prefetch() const;

  std::span<const AllocationEntry> entries() const { return entries_; }

 private:
  static constexpr uint32_t kSlotBits = std::bit_width(kMaxAllocations * 3 / 2);
  static constexpr uint32_t kSlotCount = 1 << kSlotBits;
  static_assert(kMaxAllocations <= UINT16_MAX);

  static uint32_t GetHomeSlot(AllocationId allocation_id) {
    return allocation_id * 0x9e3779b97f4a7c15 >> (64 - kSlotBits);
  }
  uint16_t& GetRecentNumber(AllocationId allocation_id) const {
    return recent_numbers_[GetHomeSlot(allocation_id) * recent_numbers_.size() / kSlotCount];
  }
  // Returns the slot of the allocation, or the empty slot that ends its probe sequence.
  uint32_t FindSlot(AllocationId allocation_id) const {
    uint32_t slot = GetHomeSlot(allocation_id);
    while (slots_[slot] != 0 && entries_[slots_[slot] - 1].bounds.allocation_id != allocation_id) {
      slot = (slot + 1) % kSlotCount;
    }
    return slot;
  }

  std::vector<AllocationEntry> entries_;
  // Linear probing: an entry's index plus one, or 0.
  std::vector<uint16_t> slots_;
  // A direct-mapped cache of the slots, which would take a page for each allocation.
  mutable std::array<uint16_t, 256> recent_numbers_ = {};
};

}  // namespace capsule::pipeline
