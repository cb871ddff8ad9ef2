#include "pipeline/memory_access.h"

#include <utility>

#include "pipeline/checked_access.h"

namespace capsule::pipeline {
namespace {

using isa::Instruction;

// Calls `access_row(lane, row)` for each lane, and records those that do not continue.
template <typename Function>
AccessResult AccessRows(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                        const PendingAccess& access, Function access_row) {
  AccessResult result{access.lanes};
  ForEachLane(access.lanes, [&](size_t lane) {
    const AccessStatus status = access_row(
        lane, UncheckedRow{memory, *group.bounds[lane], group.pending_rows[lane], block_limit});
    if (status == AccessStatus::kDone) [[likely]] {
      return;
    }
    result.continuing_lanes &= ~GetLaneBit(lane);
    (status == AccessStatus::kSuspended    ? result.suspended_lanes
     : status == AccessStatus::kIndexFault ? group.index_fault_lanes
                                           : group.repeat_fault_lanes) |= GetLaneBit(lane);
    group.last_instruction_indexes[lane] = access.instruction_index;
  });
  return result;
}

// Calls `visit(lane, word)` for each lane whose word is in range and in an open stage.
template <typename Visitor>
AccessResult AccessOneWord(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                           const PendingAccess& access, Visitor visit) {
  const size_t array = access.first_array;
  return AccessRows(group, memory, block_limit, access, [&](size_t lane, const UncheckedRow& row) {
    return row.AccessWord(array, [&](CheckedWord word) { visit(lane, word); });
  });
}

template <isa::Opcode kOpcode>
[[gnu::flatten]] AccessResult Update(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                                     const PendingAccess& access, Instruction instruction) {
  LaneWords& destination = group.frame[instruction.destination];
  const LaneWords& a = group.frame[instruction.sources[1]];
  const LaneWords& b = group.frame[instruction.sources[2]];
  const LaneWords& c = group.frame[instruction.sources[3]];
  return AccessOneWord(group, memory, block_limit, access, [&](size_t lane, CheckedWord word) {
    destination[lane] = word.Update<kOpcode>(a[lane], b[lane], c[lane]);
  });
}

template <bool kIsWrite>
[[gnu::noinline, gnu::flatten]] AccessResult TransferWords(CapsuleGroup& group, Memory& memory,
                                                           uint32_t block_limit,
                                                           const PendingAccess& access,
                                                           LaneWords* registers) {
  const uint32_t array = access.first_array;
  const uint32_t count = access.end_array - array;
  return AccessRows(group, memory, block_limit, access, [&](size_t lane, const UncheckedRow& row) {
    return row.TransferWords<kIsWrite, kLaneCount>(array, count, &(*registers)[lane],
                                                   group.repeat_offsets[lane]);
  });
}

[[gnu::flatten]] AccessResult Read(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                                   const PendingAccess& access, Instruction instruction) {
  LaneWords* registers = &group.frame[instruction.destination];
  if (instruction.immediate > 1) {
    return TransferWords</*kIsWrite=*/false>(group, memory, block_limit, access, registers);
  }
  return AccessOneWord(group, memory, block_limit, access,
                       [&](size_t lane, CheckedWord word) { (*registers)[lane] = word.value; });
}

[[gnu::flatten]] AccessResult Write(CapsuleGroup& group, Memory& memory, uint32_t block_limit,
                                    const PendingAccess& access, Instruction instruction) {
  LaneWords* registers = &group.frame[instruction.sources[1]];
  if (instruction.immediate > 1) {
    return TransferWords</*kIsWrite=*/true>(group, memory, block_limit, access, registers);
  }
  return AccessOneWord(group, memory, block_limit, access,
                       [&](size_t lane, CheckedWord word) { word.Store((*registers)[lane]); });
}

// Indexed by Opcode, from kFirstOpcode.
constexpr auto kHandlers = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
  return std::array{
      &Read, &Write,
      &Update<static_cast<isa::Opcode>(operations::kFirstUpdateOpcode + kIndexes)>...};
}(std::make_index_sequence<operations::kUpdateCount>());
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
