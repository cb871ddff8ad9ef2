// Every word that a capsule reads or writes is checked and translated here.
#include "pipeline/memory_access.h"

#include <functional>

#include "base/words.h"
#include "pipeline/operations.h"

namespace capsule::pipeline {
namespace {

using isa::Instruction;

// Collects the lanes that do not continue.
class StoppedLanes {
 public:
  StoppedLanes(CapsuleGroup& group, const PendingAccess& access) : group_(group), access_(access) {}

  void AddFault(uint32_t lane, LaneMask CapsuleGroup::* fault_lanes) {
    group_.*fault_lanes |= GetLaneBit(lane);
    group_.last_instruction_indexes[lane] = access_.instruction_index;
    result_.continuing_lanes &= ~GetLaneBit(lane);
  }

  void AddSuspension(uint32_t lane) {
    result_.suspended_lanes |= GetLaneBit(lane);
    result_.continuing_lanes &= ~GetLaneBit(lane);
  }

  AccessResult result() const { return result_; }

 private:
  CapsuleGroup& group_;
  const PendingAccess& access_;
  AccessResult result_{access_.lanes};
};

// A word that a capsule may access now.
struct CheckedWord {
  void Store(Word new_value) const {
    if (bounds.track_writes && value != new_value) [[unlikely]] {
      memory.MarkDirty(block, row % kBlockWords);
    }
    value = new_value;
  }

  Memory& memory;
  const PublishedBounds& bounds;
  BlockNumber block;
  uint32_t row;
  Word& value = memory.GetWord(block, row % kBlockWords);
};

// Calls `visit(lane, word)` for each lane whose word is in range and in an open stage.
template <typename Visitor>
AccessResult AccessOneWord(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                           const PendingAccess& access, Visitor visit) {
  StoppedLanes stopped(group, access);
  const size_t array = access.first_array;
  ForEachLane(access.lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const Word row = group.pending_rows[lane];
    if (row >= bounds.arrays[array].row_count) [[unlikely]] {
      return stopped.AddFault(lane, &CapsuleGroup::index_fault_lanes);
    }
    const BlockNumber block = bounds.GetRowBlocks(row)[array];
    if (block >= block_limit) [[unlikely]] {
      return stopped.AddSuspension(lane);
    }
    visit(lane, CheckedWord{memory, bounds, block, static_cast<uint32_t>(row)});
  });
  return stopped.result();
}

template <auto kUpdate, bool kReturnsNewValue = false>
AccessResult Update(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                    const PendingAccess& access, Instruction instruction) {
  LaneWords& destination = group.frame[instruction.destination];
  const LaneWords& a = group.frame[instruction.sources[1]];
  const LaneWords& b = group.frame[instruction.sources[2]];
  const LaneWords& c = group.frame[instruction.sources[3]];
  return AccessOneWord(group, memory, block_limit, access, [&](size_t lane, CheckedWord word) {
    const Word old_value = word.value;
    const Word new_value = kUpdate(old_value, a[lane], b[lane], c[lane]);
    word.Store(new_value);
    destination[lane] = kReturnsNewValue ? new_value : old_value;
  });
}

// `read` or `write` of several words, which can be suspended between any two.
template <bool kIsWrite>
[[gnu::noinline]] AccessResult TransferWords(CapsuleGroup& group, Memory& memory,
                                             uint32_t block_limit, const PendingAccess& access,
                                             LaneWords* registers) {
  const uint32_t array = access.first_array;
  const uint32_t count = access.end_array - array;
  const uint32_t later_arrays = ((1U << count) - 2) << array;
  StoppedLanes stopped(group, access);
  ForEachLane(access.lanes, [&](size_t lane) {
    const PublishedBounds& bounds = *group.bounds[lane];
    const Word row = group.pending_rows[lane];
    if ((later_arrays & ~bounds.arrays[array].table_arrays) != 0) [[unlikely]] {
      return stopped.AddFault(lane, &CapsuleGroup::repeat_fault_lanes);
    }
    if (row >= bounds.arrays[array].row_count) [[unlikely]] {
      return stopped.AddFault(lane, &CapsuleGroup::index_fault_lanes);
    }
    const BlockNumber* blocks = bounds.GetRowBlocks(row) + array;
    size_t index = std::exchange(group.repeat_offsets[lane], 0);
    // The common case: adjacent words in open stages.
    if (!kIsWrite && index == 0 && blocks[count - 1] < block_limit &&
        (later_arrays & ~GetRowShape(blocks - array).adjacent_arrays) == 0) {
      return CopyStridedWords<1, kLaneCount>(&memory.GetWord(blocks[0], row % kBlockWords), count,
                                             &(*registers)[lane]);
    }
    for (; index < count; ++index) {
      if (blocks[index] >= block_limit) [[unlikely]] {
        group.repeat_offsets[lane] = index;
        return stopped.AddSuspension(lane);
      }
      const CheckedWord word{memory, bounds, blocks[index], static_cast<uint32_t>(row)};
      if constexpr (kIsWrite) {
        word.Store(registers[index][lane]);
      } else {
        registers[index][lane] = word.value;
      }
    }
  });
  return stopped.result();
}

AccessResult Read(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                  const PendingAccess& access, Instruction instruction) {
  LaneWords* registers = &group.frame[instruction.destination];
  if (instruction.immediate > 1) {
    return TransferWords</*kIsWrite=*/false>(group, memory, block_limit, access, registers);
  }
  return AccessOneWord(group, memory, block_limit, access,
                       [&](size_t lane, CheckedWord word) { (*registers)[lane] = word.value; });
}

AccessResult Write(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                   const PendingAccess& access, Instruction instruction) {
  LaneWords* registers = &group.frame[instruction.sources[1]];
  if (instruction.immediate > 1) {
    return TransferWords</*kIsWrite=*/true>(group, memory, block_limit, access, registers);
  }
  return AccessOneWord(group, memory, block_limit, access,
                       [&](size_t lane, CheckedWord word) { word.Store((*registers)[lane]); });
}

using namespace operations;

// Indexed by Opcode, from kRead.
constexpr std::array kHandlers = {
    Read,
    Write,
    Update<kReplace>,
    Update<kUpdateWith<kAddSaturating>>,
    Update<kUpdateWith<kSubtractSaturating>>,
    Update<kUpdateWith<kAddSaturating>, /*kReturnsNewValue=*/true>,
    Update<kUpdateWith<kMin>>,
    Update<kUpdateWith<kMax>>,
    Update<kUpdateWith<std::bit_and{}>>,
    Update<kUpdateWith<std::bit_or{}>>,
    Update<kUpdateWith<std::bit_xor{}>>,
    Update<kReplaceIf<std::equal_to<>>>,
    Update<kReplaceIf<std::less<>>>,
    Update<kReplaceIf<std::greater_equal<>>>,
    Update<kClaim>,
    Update<kMeter>,
};
constexpr size_t kFirstOpcode = static_cast<size_t>(isa::Opcode::kRead);
static_assert(kFirstOpcode + kHandlers.size() == isa::kOpcodeCount);

}  // namespace

AccessResult ExecuteAccess(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                           const PendingAccess& access) {
  const Instruction instruction = group.program->instructions()[access.instruction_index];
  return kHandlers[static_cast<size_t>(instruction.opcode) - kFirstOpcode](
      group, memory, block_limit, access, instruction);
}

}  // namespace capsule::pipeline
