// The match-table entry of one allocation: who may use it, and which words it owns.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/limits.h"
#include "pipeline/handover.h"
#include "pipeline/memory.h"
#include "wire/format.h"

namespace capsule::pipeline {

// How the blocks of one row lie in Memory. Bit a of each mask stands for array a.
struct RowShape {
  // The word directly follows that of array a - 1.
  uint32_t adjacent_arrays = 0;
  // The block has the same index as that of array a - 1, so both words are in the same kStageCount
  // consecutive words.
  uint32_t aligned_arrays = 0;
};

// Returns the shape that a BlockTable stores before `row_blocks`, a result of GetRowBlocks.
inline RowShape GetRowShape(const BlockNumber* row_blocks) {
  std::array<BlockNumber, sizeof(RowShape) / sizeof(BlockNumber)> stored;
  std::copy(row_blocks - stored.size(), row_blocks, stored.begin());
  return std::bit_cast<RowShape>(stored);
}

// The block maps of all the arrays of an allocation. Immutable. Built off the packet thread.
class BlockTable {
 public:
  // `array_counts[t]` is the number of arrays of table t, and `block_maps[a][j]` holds rows
  // [j * kBlockWords, (j + 1) * kBlockWords) of array a. Requires 1 to kMaxArrays arrays, valid
  // block numbers, non-empty maps of equal length within a table, and every block of an array in
  // an earlier stage than every block of the next.
  BlockTable(std::span<const uint32_t> array_counts,
             std::span<const std::vector<BlockNumber>> block_maps);

  uint32_t table_count() const { return table_count_; }
  uint32_t array_count() const { return array_count_; }

  // These require array < array_count() and table < table_count().
  uint32_t GetTable(uint32_t array) const { return table_of_array_[array]; }
  uint32_t GetFirstArray(uint32_t table) const { return first_arrays_[table]; }
  uint32_t GetEndArray(uint32_t table) const { return first_arrays_[table + 1]; }
  // The rows that the table has blocks for: a multiple of kBlockWords.
  uint32_t GetRowCapacity(uint32_t table) const { return row_capacities_[table]; }

  // Returns the blocks that hold `row`, indexed by array. Valid for the arrays whose table has a
  // capacity above `row`.
  const BlockNumber* GetRowBlocks(uint32_t row) const {
    return blocks_.data() + GetRowOffset(row / kBlockWords);
  }
  // The distance between the results of GetRowBlocks for consecutive blocks of rows.
  uint32_t GetRowStride() const { return kShapeSize + array_count_; }

 private:
  static constexpr uint32_t kShapeSize = sizeof(RowShape) / sizeof(BlockNumber);

  size_t GetRowOffset(size_t block_index) const {
    return kShapeSize + block_index * GetRowStride();
  }
  RowShape ComputeRowShape(uint32_t row) const;

  // For each block of rows, its RowShape and then its block in each array: about one cache line.
  std::vector<BlockNumber> blocks_;
  uint32_t array_count_;
  uint32_t table_count_;
  std::array<uint8_t, kMaxArrays> table_of_array_ = {};
  std::array<uint8_t, kMaxArrays + 1> first_arrays_ = {};
  std::array<uint32_t, kMaxArrays> row_capacities_ = {};
};

// A token in the grace period of its rotation.
struct ReplacedToken {
  explicit ReplacedToken(const wire::Token& value, TimePoint expiry_time = TimePoint::max())
      : token(value),
        forward_secret(wire::DeriveForwardSecret(value)),
        id(wire::DeriveTokenId(value)),
        expiry(expiry_time) {}

  wire::Token token;
  uint64_t forward_secret;
  uint64_t id;
  TimePoint expiry;
};

// Immutable once published. Built off the packet thread.
struct Access {
  wire::Token token = {};
  // Also accepted, each until its expiry. The newest is first.
  std::vector<ReplacedToken> replaced_tokens;
  // The caller has checked that they lie in `allowed_networks`. Address{} is an unused index.
  std::vector<Address> endpoints;
  // Requests from any other source are dropped without an answer.
  std::vector<Network> allowed_networks;
  // For all the allocations of the tenant on this switch together. 0: unlimited.
  uint32_t max_packets_per_s = 0;
};

enum class ServingState : uint8_t {
  kServing,
  // Capsules are not executed and are answered with ReplyStatus::kBusy or kMoved.
  kBusy,
  kMoved,
};

// One version of the bounds. Copying it allocates nothing, so a job on the packet thread can copy
// the current version, change a field and publish the result. The control thread should hold the
// last reference to `blocks` and `access`, so that the packet thread frees nothing.
struct Bounds {
  AllocationId allocation_id = 0;
  uint32_t tenant_id = 0;
  uint32_t epoch = 0;
  uint32_t version = 0;
  ServingState state = ServingState::kServing;
  // Whether capsules mark the words that they change in Memory's dirty masks.
  bool track_writes = false;
  // For kMoved: the data address of the destination.
  Address moved_to = {};
  // For kMoved: from this time on `access` may be outdated, so the switch only redirects.
  TimePoint forwarding_expiry = TimePoint::max();
  // For kBusy, optional: capsules are executed once this is true. The destination of a move sets it
  // on either thread, so that the pause does not wait for a job.
  std::shared_ptr<const std::atomic<bool>> activation = nullptr;
  // For kBusy, optional.
  std::shared_ptr<HandoverReceiver> handover_receiver = nullptr;
  // Never null.
  std::shared_ptr<const Access> access = nullptr;
  // May be null unless the state is kServing.
  std::shared_ptr<const BlockTable> blocks = nullptr;
  // By table: at least 1 and at most the capacity in `blocks`, if the state is kServing.
  std::array<uint32_t, kMaxArrays> row_counts = {};
  // The `time` instruction adds it to the pipeline's time.
  int64_t time_offset_us = 0;
};

}  // namespace capsule::pipeline
