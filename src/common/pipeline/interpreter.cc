// Control flow, and the order of memory accesses within a group.
#include "pipeline/interpreter.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "pipeline/arithmetic.h"
#include "pipeline/memory_access.h"
#include "pipeline/row_prefetch.h"

namespace capsule::pipeline {
namespace {

using isa::Instruction;
using isa::Opcode;

// Lanes that continue at one instruction.
struct Path {
  LaneMask lanes;
  uint32_t instruction_index;
};

void AddPendingAccess(PendingAccesses& accesses, const PendingAccess& access) {
  for (PendingAccess& other : accesses.GetSpan()) {
    if (other.instruction_index != access.instruction_index) continue;
    other.lanes |= access.lanes;
    return;
  }
  accesses.elements[accesses.size++] = access;
}

// Ends `path` at `reply`, `forward` or `drop`.
template <uint32_t kWidth>
void FinishPath(CapsuleGroup& group, Opcode opcode, Path path) {
  AssignLanes<kWidth>(group.last_instruction_indexes, path.lanes,
                      [&](uint32_t) { return path.instruction_index; });
  group.replying_lanes |= opcode == Opcode::kReply ? path.lanes : 0;
  group.forwarding_lanes |= opcode == Opcode::kForward ? path.lanes : 0;
}

// Latches the rows of the memory `instruction`, at which `path` has arrived.
template <uint32_t kWidth>
PendingAccess BeginAccess(CapsuleGroup& group, const Instruction& instruction, Path path) {
  const LaneWords& rows = group.frame[instruction.sources[0]];
  AssignLanes<kWidth>(group.pending_rows, path.lanes, [&](uint32_t lane) { return rows[lane]; });
  return {path.lanes, path.instruction_index, instruction.array,
          instruction.array + isa::CountAccessedArrays(instruction)};
}

// Returns the lanes of `access` that no older capsule at another instruction can affect or observe.
// Arrays are accessed in ascending order, so such a capsule can still reach its pending row in its
// pending arrays, and any row of later arrays.
template <uint32_t kWidth>
LaneMask FindIndependentLanes(const CapsuleGroup& group, const PendingAccess& access) {
  LaneMask lanes = access.lanes;
  for (const PendingAccess& other : group.pending.GetSpan()) {
    if (&other == &access || other.first_array >= access.end_array) continue;
    if (other.end_array < access.end_array) {
      lanes &= GetFirstLanes(std::countr_zero(other.lanes));
      continue;
    }
    // Rows of different allocations may compare equal, which only delays a lane.
    for (LaneMask others = other.lanes; others != 0; others &= others - 1) {
      const uint32_t older_lane = std::countr_zero(others);
      const LaneMask younger_lanes = lanes & ~GetFirstLanes(older_lane);
      // Without this exit, a group whose capsules all conflict would take quadratic time.
      if (younger_lanes == 0) break;
      const Word row = group.pending_rows[older_lane];
      lanes &= ~FilterLanes<kWidth>(younger_lanes,
                                    [&](uint32_t lane) { return group.pending_rows[lane] == row; });
    }
  }
  return lanes;
}

// Removes and returns lanes that may access memory now. Requires a pending access.
template <uint32_t kWidth>
PendingAccess TakeNextAccess(CapsuleGroup& group) {
  PendingAccesses& pending = group.pending;
  if (pending.size == 1) return pending.elements[--pending.size];
  // The lowest arrays go first, so that the lanes that lag behind rejoin the others.
  PendingAccess* access =
      &*std::ranges::min_element(pending.GetSpan(), {}, &PendingAccess::end_array);
  LaneMask lanes = FindIndependentLanes<kWidth>(group, *access);
  if (lanes == 0) [[unlikely]] {
    // The oldest capsule depends on no other.
    access = &*std::ranges::min_element(pending.GetSpan(), {}, [](const PendingAccess& other) {
      return std::countr_zero(other.lanes);
    });
    lanes = FindIndependentLanes<kWidth>(group, *access);
  }
  PendingAccess taken = *access;
  taken.lanes = lanes;
  access->lanes &= ~lanes;
  if (access->lanes == 0) *access = pending.elements[--pending.size];
  return taken;
}

// The program reads only these words, its arguments and what it has written, so nothing of an
// earlier capsule is visible.
template <uint32_t kWidth>
void InitializeFrame(CapsuleGroup& group) {
  const isa::ProgramHeader& program = *group.program;
  for (uint64_t registers = group.summary.validation.unwritten_registers; registers != 0;
       registers &= registers - 1) {
    FillLanes<kWidth>(group.frame[std::countr_zero(registers)], group.size, 0);
  }
  LaneWords* destination = &group.frame[program.register_count];
  for (const Word constant : std::span(program.constants(), program.constant_count)) {
    FillLanes<kWidth>(*destination++, group.size, constant);
  }
  group.replying_lanes = group.forwarding_lanes = 0;
  group.index_fault_lanes = group.repeat_fault_lanes = 0;
  group.pending.size = group.prefetch_count = 0;
  group.repeat_offsets = {};
}

template <uint32_t kWidth>
void Run(bool is_ingress, CapsuleGroup& group, Memory& memory, uint32_t block_limit) {
  const Instruction* instructions = group.program->instructions();
  // The jumps that some lanes took and that have not been followed yet.
  std::array<Path, kLaneCount + 1> branches;
  uint32_t branch_count = 0;
  // A suspended capsule only reaches stages that are not open, so no other has to wait for it.
  PendingAccesses suspended;
  const auto execute_access = [&](const PendingAccess& access) -> Path {
    const AccessResult result = ExecuteAccess(group, memory, block_limit, access);
    if (result.suspended_lanes != 0) [[unlikely]] {
      AddPendingAccess(suspended, {result.suspended_lanes, access.instruction_index,
                                   access.first_array, access.end_array});
    }
    return {result.continuing_lanes, access.instruction_index + 1};
  };

  if (is_ingress) InitializeFrame<kWidth>(group);
  Path path = {is_ingress ? group.GetAllLanes() : 0, 0};
  while (true) {
    if (path.lanes == 0) {
      if (branch_count != 0) {
        path = branches[--branch_count];
      } else if (!is_ingress && group.pending.size != 0) {
        path = execute_access(TakeNextAccess<kWidth>(group));
        continue;
      } else {
        break;
      }
    }
    const Instruction& instruction = instructions[path.instruction_index];
    if (isa::IsMemoryAccess(instruction.opcode)) {
      const PendingAccess access = BeginAccess<kWidth>(group, instruction, path);
      if ((branch_count | group.pending.size) == 0 && !is_ingress) {
        // No other capsule is running.
        path = execute_access(access);
        continue;
      }
      AddPendingAccess(group.pending, access);
      path.lanes = 0;
    } else if (instruction.opcode == Opcode::kRow && is_ingress) {
      ExecuteRowAtIngress(group, instruction, path.instruction_index, path.lanes);
    } else if (instruction.opcode >= Opcode::kMove) {
      ExecuteComputation<kWidth>(group, instruction.opcode, instruction, path.instruction_index,
                                 path.lanes);
    } else if (instruction.opcode >= Opcode::kJump) {
      const LaneMask taken =
          FindJumpingLanes<kWidth>(group, instruction.opcode, instruction, path.lanes);
      branches[branch_count] = {taken, instruction.immediate};
      branch_count += taken != 0 ? 1 : 0;
      path.lanes &= ~taken;
    } else {
      FinishPath<kWidth>(group, instruction.opcode, path);
      path.lanes = 0;
    }
    ++path.instruction_index;
  }
  if (suspended.size != 0) group.pending = suspended;
}

// `flatten` inlines all of Run, so that each copy is compiled for its own target.

[[gnu::flatten]] void RunWithoutExtension(bool is_ingress, CapsuleGroup& group, Memory& memory,
                                          uint32_t block_limit) {
  Run<kScalarWidth>(is_ingress, group, memory, block_limit);
}

#ifdef __x86_64__
template <uint32_t kWidth>
[[gnu::flatten, gnu::target("avx2,bmi,bmi2")]] void RunWithAvx2(bool is_ingress,
                                                                CapsuleGroup& group, Memory& memory,
                                                                uint32_t block_limit) {
  Run<kWidth>(is_ingress, group, memory, block_limit);
}

template <uint32_t kWidth>
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512vl,avx512bw,bmi,bmi2,lzcnt")]] void
RunWithAvx512(bool is_ingress, CapsuleGroup& group, Memory& memory, uint32_t block_limit) {
  Run<kWidth>(is_ingress, group, memory, block_limit);
}
#endif

template <uint32_t kWidth>
auto SelectRunFunction([[maybe_unused]] VectorExtension extension) {
#ifdef __x86_64__
  if (extension == VectorExtension::kAvx512) return RunWithAvx512<kWidth>;
  if (extension == VectorExtension::kAvx2) return RunWithAvx2<kWidth>;
#endif
  return RunWithoutExtension;
}

}  // namespace

VectorExtension DetectVectorExtension() {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi") ||
      !__builtin_cpu_supports("bmi2")) {
    return VectorExtension::kNone;
  }
  // Every processor with these has LZCNT.
  const bool has_avx512 = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq") &&
                          __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw");
  return has_avx512 ? VectorExtension::kAvx512 : VectorExtension::kAvx2;
#else
  return VectorExtension::kNone;
#endif
}

Interpreter::Interpreter(Memory& memory, uint64_t nonce_seed, VectorExtension extension)
    : memory_(memory),
      next_nonce_(nonce_seed),
      run_narrow_(SelectRunFunction<kNarrowLaneCount>(extension)),
      run_wide_(SelectRunFunction<kLaneCount>(extension)) {
  CAPSULE_CHECK(extension <= DetectVectorExtension(), "the processor lacks vector extension {}",
                static_cast<int>(extension));
}

void Interpreter::Start(CapsuleGroup& group) {
  group.nonce_base = ReserveNonces(group.size * group.program->instruction_count);
  Run(/*is_ingress=*/true, group, 0);
}

}  // namespace capsule::pipeline
