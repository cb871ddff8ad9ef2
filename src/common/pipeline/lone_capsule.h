// The execution state of a capsule that runs outside any group, and the interpreter's control flow
// for it. The instructions are the same code as for a group, compiled for one lane.
//
// A group pays for lane masks, for the order among its capsules and for a cache line in each
// register. With few capsules that exceeds what the shared dispatch saves. See
// journal/switch-turn-cost.md.
#pragma once

#include <array>
#include <span>

#include "base/words.h"
#include "capsule/outcome.h"
#include "pipeline/memory.h"
#include "pipeline/program_summary.h"
#include "pipeline/published_bounds.h"

namespace capsule::pipeline {

// The words that the capsules are likely to access: those of `row` in the bit mask `arrays`.
struct LikelyRow {
  const PublishedBounds* bounds;
  uint32_t row;
  uint32_t arrays;
};
inline constexpr size_t kMaxLikelyRowsPerCapsule = isa::kMaxAluInstructionsPerStage + 1;

// The members that a CapsuleGroup has too mean the same, for the one lane 0.
struct LoneCapsule {
  using Register = std::array<Word, 1>;
  static constexpr uint32_t size = 1;

  static size_t CountFrameWords(const isa::ProgramHeader& program) {
    return program.register_count + program.constant_count;
  }

  const isa::Instruction& GetLastInstruction(size_t /*lane*/) const { return *instruction; }
  void CopyResults(size_t /*lane*/, std::span<Word> results) const {
    CopyWords({frame[program->argument_count].data(), results.size()}, results.data());
  }

  // Valid, names only arrays of `bounds`, and outlives the execution.
  const isa::ProgramHeader* program;
  std::array<const PublishedBounds*, 1> bounds;
  // Has CountFrameWords(*program) elements.
  Register* frame;
  Register times_us;
  uint64_t nonce_base;
  // The next one, or the one at which the capsule has stopped.
  const isa::Instruction* instruction;
};

// Runs ingress: everything before the first memory access. Appends up to kMaxLikelyRowsPerCapsule
// elements at `rows`, and returns their end.
LikelyRow* RunIngress(LoneCapsule& capsule, const ProgramSummary& summary,
                      std::span<const Word> arguments, LikelyRow* rows);
// Runs the rest. Returns kOk after `reply`, kForwarded, kDropped or the fault.
ReplyStatus RunStages(LoneCapsule& capsule, Memory& memory);

}  // namespace capsule::pipeline
