#include "pipeline/allocation_table.h"

#include "base/check.h"

namespace capsule::pipeline {

AllocationTable::AllocationTable() : slots_(kSlotCount) { entries_.reserve(kMaxAllocations); }

AllocationEntry& AllocationTable::FindOrInsert(AllocationId allocation_id) {
  uint16_t& number = slots_[FindSlot(allocation_id)];
  if (number == 0) {
    CAPSULE_CHECK(entries_.size() < kMaxAllocations, "no room for allocation {:x}", allocation_id);
    entries_.emplace_back().bounds.allocation_id = allocation_id;
    number = entries_.size();
  }
  return entries_[number - 1];
}

void AllocationTable::Prefetch() const {
  constexpr size_t kMaxEntryCount = 32;
  if (entries_.size() > kMaxEntryCount) return;
  PrefetchBytes(&recent_numbers_, sizeof(recent_numbers_));
  for (const AllocationEntry& entry : entries_) {
    const PublishedBounds& bounds = entry.bounds;
    // Skips the shared pointers and row counts of the base class, and all but the first endpoints.
    capsule::Prefetch(&entry);
    capsule::Prefetch(&bounds);
    PrefetchBytes(&bounds.token, sizeof(bounds) - sizeof(Bounds) - sizeof(bounds.endpoints));
    capsule::Prefetch(&bounds.endpoints);
    capsule::Prefetch(entry.rate_limiter);
  }
}

void AllocationTable::Erase(AllocationId allocation_id) {
  uint32_t gap = FindSlot(allocation_id);
  const uint16_t number = slots_[gap];
  if (number == 0) return;
  recent_numbers_ = {};
  if (number != entries_.size()) {
    slots_[FindSlot(entries_.back().bounds.allocation_id)] = number;
    entries_[number - 1] = std::move(entries_.back());
  }
  entries_.pop_back();
  // Backward-shift deletion: close the gap with each later slot whose probe sequence crosses it.
  for (uint32_t slot = (gap + 1) % kSlotCount; slots_[slot] != 0; slot = (slot + 1) % kSlotCount) {
    const uint32_t home = GetHomeSlot(entries_[slots_[slot] - 1].bounds.allocation_id);
    if ((slot - home) % kSlotCount >= (slot - gap) % kSlotCount) {
      slots_[gap] = slots_[slot];
      gap = slot;
    }
  }
  slots_[gap] = 0;
}

}  // namespace capsule::pipeline
