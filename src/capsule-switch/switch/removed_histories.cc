#include "switch/removed_histories.h"

#include <utility>

namespace capsule::control {
namespace {

constexpr size_t kMaxBytes = size_t{32} << 20;

size_t EstimateBytes(const RemovedHistories::Entry& entry) {
  constexpr size_t kMessageOverheadBytes = 96;
  const size_t message_count = 4 + entry.history.entries_size() + entry.result.tables_size();
  return message_count * kMessageOverheadBytes + entry.history.ByteSizeLong() +
         entry.result.ByteSizeLong();
}

}  // namespace

void RemovedHistories::Add(Entry entry) {
  byte_count_ += EstimateBytes(entry);
  const auto position = entries_.insert(entries_.end(), std::move(entry));
  positions_[position->allocation_id] = position;
}

const RemovedHistories::Entry* RemovedHistories::Find(AllocationId allocation_id) const {
  const auto position = positions_.find(allocation_id);
  return position == positions_.end() ? nullptr : &*position->second;
}

void RemovedHistories::Remove(AllocationId allocation_id) {
  const auto position = positions_.extract(allocation_id);
  if (!position) return;
  byte_count_ -= EstimateBytes(*position.mapped());
  entries_.erase(position.mapped());
  snapshots_.Remove(allocation_id);
}

void RemovedHistories::DropExpiredEntries(TimePoint now) {
  while (!entries_.empty() && (entries_.front().expiry <= now || byte_count_ > kMaxBytes)) {
    Remove(entries_.front().allocation_id);
  }
}

}  // namespace capsule::control
