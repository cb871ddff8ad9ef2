// Prefetching of the rows that a group computes at ingress. Part of the interpreter.
//
// A word is two dependent cache misses away: its block map entry, then the word itself.
#pragma once

#include <array>
#include <cstdint>

#include "pipeline/capsule_group.h"
#include "pipeline/memory.h"

namespace capsule::pipeline {

// Executes the `row` instruction at `index`, records its rows and prefetches their block map
// entries.
void ExecuteRowAtIngress(CapsuleGroup& group, isa::Instruction instruction, uint32_t index,
                         LaneMask lanes);

// Collects addresses and prefetches them back to back. A prefetch that misses the TLB blocks
// retirement, so only those that are close together overlap; see journal/capsule-groups.md. It only
// affects speed.
class RowPrefetcher {
 public:
  // `memory` must outlive the prefetcher.
  explicit RowPrefetcher(const Memory& memory) : memory_(memory) {}

  // Adds the words of the recorded rows and of the first accesses of a group that has run ingress.
  void AddRows(const CapsuleGroup& group);
  // Prefetches and forgets what was added.
  void Flush();

 private:
  static constexpr size_t kFlushCount = 256;

  // Adds the word of one array. `rows` need not be in range.
  template <typename Rows>
  void AddWords(const CapsuleGroup& group, LaneMask lanes, size_t array, const Rows& rows);
  void AddWideRows(const CapsuleGroup& group, const RowPrefetch& prefetch);

  const Memory& memory_;
  size_t count_ = 0;
  // Beyond kFlushCount there is room for one row of each lane.
  std::array<const Word*, kFlushCount + kLaneCount * kMaxArrays> addresses_;
};

}  // namespace capsule::pipeline
