// Sends a large snapshot in parts, so that the other messages of its connection pass between them.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/node.pb.h"
#include "switch_limits/limits.h"

namespace capsule::control {

class SnapshotSender {
 public:
  // Requires max_part_words > 0.
  void Add(Address recipient, uint64_t call_id, uint32_t max_part_words,
           proto::AccessMemoryResult result);
  // Returns a part and its recipient if one is due. The snapshots take turns.
  std::optional<std::pair<Address, proto::MemoryResult>> TakePart(TimePoint now);
  TimePoint GetNextPartTime() const {
    return snapshots_.empty() ? TimePoint::max() : next_part_time_;
  }

 private:
  struct Snapshot {
    Address recipient;
    uint32_t max_part_words;
    google::protobuf::RepeatedPtrField<proto::ArrayContents> arrays;
    // The next part, without arrays.
    proto::MemoryResult header{};
    // The first word that has not been sent.
    int array_index = 0;
    int row_index = 0;
  };

  std::deque<Snapshot> snapshots_;
  TimePoint next_part_time_ = TimePoint::min();
};

}  // namespace capsule::control
