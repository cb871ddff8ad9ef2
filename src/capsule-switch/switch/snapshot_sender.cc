#include "switch/snapshot_sender.h"

#include <algorithm>

namespace capsule::control {

void SnapshotSender::Add(Address recipient, uint64_t call_id, uint32_t max_part_words,
                         proto::AccessMemoryResult result) {
  if (snapshots_.size() == kMaxOutgoingSnapshotCount) snapshots_.pop_front();
  Snapshot& snapshot = snapshots_.emplace_back(Snapshot{recipient, max_part_words, {}});
  snapshot.arrays.Swap(result.mutable_arrays());
  snapshot.header.set_call_id(call_id);
  *snapshot.header.mutable_result() = std::move(result);
}

std::optional<std::pair<Address, proto::MemoryResult>> SnapshotSender::TakePart(TimePoint now) {
  if (now < GetNextPartTime()) return std::nullopt;
  next_part_time_ = now + kSnapshotPartInterval;
  Snapshot snapshot = std::move(snapshots_.front());
  snapshots_.pop_front();
  proto::MemoryResult part = snapshot.header;
  auto& part_arrays = *part.mutable_result()->mutable_arrays();
  while (part_arrays.size() < snapshot.arrays.size()) part_arrays.Add();
  for (int64_t free_count = snapshot.max_part_words;
       free_count > 0 && snapshot.array_index < snapshot.arrays.size();) {
    const auto& words = snapshot.arrays[snapshot.array_index].words();
    const auto count =
        static_cast<int>(std::min<int64_t>(free_count, words.size() - snapshot.row_index));
    const auto* first = words.data() + snapshot.row_index;
    part_arrays[snapshot.array_index].mutable_words()->Add(first, first + count);
    free_count -= count;
    snapshot.row_index += count;
    if (snapshot.row_index == words.size()) {
      ++snapshot.array_index;
      snapshot.row_index = 0;
    }
  }
  part.set_more_parts_follow(snapshot.array_index < snapshot.arrays.size());
  snapshot.header.set_part_index(part.part_index() + 1);
  const Address recipient = snapshot.recipient;
  if (part.more_parts_follow()) snapshots_.push_back(std::move(snapshot));
  return std::pair(recipient, std::move(part));
}

}  // namespace capsule::control
