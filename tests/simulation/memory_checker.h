// Checks P1 and P3 from outside the switches. It plays a client that has kept every epoch of an
// allocation and reaches every switch whatever the partitions. Each capsule swaps a unique word
// into two arrays, so a word of another tenant, of an old layout or of half a write is recognized.
#pragma once

#include <map>
#include <set>

#include "simulation/world.h"

namespace capsule::simulation {

class MemoryChecker {
 public:
  explicit MemoryChecker(World& world) : world_(world) {}

  // Sends one capsule for a random recent epoch of `allocation`, from `first_epoch` on, to every
  // running switch. Returns true if one executed it.
  bool SendCapsule(const proto::Allocation& allocation, uint32_t first_epoch);

  // Rows from `row_count` on may read as zero from now on. Call it at the end of the resize too.
  void NoteResize(AllocationId id, uint32_t row_count, bool is_finished);
  // No switch may answer from now on.
  void NoteDeletion(AllocationId id) { models_[id].is_deleted = true; }
  // A restore has brought the allocation back.
  void NoteRestore(AllocationId id) { models_[id].is_deleted = false; }

  uint64_t answer_count() const { return answer_count_; }

 private:
  struct Row {
    Word value = 0;
    bool may_be_zero = false;
  };
  struct Model {
    // The highest that has answered.
    uint32_t epoch = 0;
    std::map<uint32_t, Row> rows;
    std::multiset<uint32_t> pending_row_counts;
    bool is_deleted = false;
  };

  void CheckAnswer(AllocationId id, uint32_t epoch, SwitchId switch_id, uint32_t row_index,
                   const std::vector<Word>& old_words);

  World& world_;
  std::map<AllocationId, Model> models_;
  Word last_value_ = 0;
  uint64_t answer_count_ = 0;
};

}  // namespace capsule::simulation
