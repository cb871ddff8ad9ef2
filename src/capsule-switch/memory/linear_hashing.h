// Splits and merges the rows of a table with any policy but direct.
//
// Row r > 0 has the parent r - bit_floor(r). Growing a table from r to r + 1 rows splits that
// parent, and shrinking it from r + 1 to r rows merges row r into it. No other row changes, and the
// table is consistent with GetLinearHashRow at every row count on the way.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "capsule/types.pb.h"
#include "memory/sliced_job.h"

namespace capsule::memory {

// The rows that merges dropped from keyed tables.
class EvictionList {
 public:
  // Bounds the size of a Report.
  static constexpr size_t kMaxKeyHashes = 65536;

  // Makes room, so that Add allocates nothing.
  explicit EvictionList(size_t max_row_count);

  // Always counts the row, and records its hash while there is room.
  void Add(Word key_hash);

  proto::Evictions ToProto() const;

 private:
  uint64_t row_count_ = 0;
  std::vector<Word> key_hashes_;
};

class HashedTable {
 public:
  // `policy` is not direct. `memory` and `blocks` must outlive this object.
  HashedTable(pipeline::Memory& memory, const pipeline::BlockTable& blocks, uint32_t table,
              proto::ResizePolicy policy);

  // Each goes up to 64 rows from `row_count` toward a different `target_row_count`, and returns the
  // row count reached. SplitRows requires the new rows to be zero. MergeRows leaves the dropped
  // rows as they are.
  uint32_t SplitRows(uint32_t row_count, uint32_t target_row_count, SliceBudget& budget);
  uint32_t MergeRows(uint32_t row_count, uint32_t target_row_count, SliceBudget& budget,
                     EvictionList& evictions);

 private:
  // Consecutive rows in one block, whose parents are also consecutive rows in one block.
  struct RowRun {
    uint32_t first_row;
    uint32_t row_count;
  };

  pipeline::BlockWords GetChildren(uint32_t array, RowRun run) const;
  pipeline::BlockWords GetParents(uint32_t array, RowRun run) const;
  int64_t GetCost(RowRun run) const;

  void SplitRun(RowRun run);
  void MergeRun(RowRun run, EvictionList& evictions);
  void MergeSumRun(RowRun run);
  void SplitKeyedRun(RowRun run);
  void MergeKeyedRun(RowRun run, EvictionList& evictions);

  pipeline::Memory& memory_;
  const pipeline::BlockTable& blocks_;
  const uint32_t first_array_;
  const uint32_t end_array_;
  const proto::ResizePolicy policy_;
};

}  // namespace capsule::memory
