// The binary form of a program: a ProgramHeader, the instructions, then the constants.
//
// An operand is an index into the capsule's frame: the arguments, the results, the other
// registers, and from `register_count` on the constants.
#pragma once

#include <cstddef>
#include <cstdint>

#include "capsule/limits.h"
#include "capsule/program.h"

namespace capsule::isa {

inline constexpr uint32_t kMaxInstructions = 96;
inline constexpr uint32_t kMaxConstants = 24;
inline constexpr uint32_t kMaxRegisters = 64;
inline constexpr uint32_t kMaxFrameWords = kMaxRegisters + kMaxConstants;
// The instructions that may run at ingress, or in one stage after its memory access.
inline constexpr uint32_t kMaxAluInstructionsPerStage = 16;

// The first byte of a program, and its record type in a datagram.
inline constexpr uint8_t kProgramFormat = 1;

// The values are part of the wire format.
enum class Opcode : uint8_t {
  kReply,
  kForward,
  kDrop,
  kJump,
  kJumpEqual,
  kJumpNotEqual,
  kJumpLess,
  kJumpLessEqual,
  kJumpGreater,
  kJumpGreaterEqual,
  kMove,
  kAdd,
  kSubtract,
  kMultiply,
  kAddSaturating,
  kSubtractSaturating,
  kDivide,
  kModulo,
  kAnd,
  kOr,
  kXor,
  kMin,
  kMax,
  kShiftLeft,
  kShiftRight,
  kEqual,
  kNotEqual,
  kLess,
  kLessEqual,
  kGreater,
  kGreaterEqual,
  kSelect,
  kHash,
  kScale,
  kRows,
  kRow,
  kTime,
  kNonce,
  kRead,
  kWrite,
  kSwap,
  kFetchAdd,
  kFetchSubtract,
  kAddFetch,
  kFetchMin,
  kFetchMax,
  kFetchAnd,
  kFetchOr,
  kFetchXor,
  kCompareAndSwap,
  kSwapIfLess,
  kSwapIfGreaterEqual,
  kClaim,
  kMeter,
};
inline constexpr uint32_t kOpcodeCount = static_cast<uint32_t>(Opcode::kMeter) + 1;

constexpr bool IsMemoryAccess(Opcode opcode) { return opcode >= Opcode::kRead; }
// True if execution never continues with the next instruction.
constexpr bool EndsPath(Opcode opcode) { return opcode <= Opcode::kJump; }

// Fields that an opcode does not use are zero.
struct Instruction {
  Opcode opcode = Opcode::kReply;
  uint8_t destination = 0;
  // In assembly order. The first source of a memory access is its index.
  uint8_t sources[4] = {};
  uint8_t array = 0;
  // A jump's target, the repeat count of `read` and `write`, or the number of results to send.
  uint8_t immediate = 0;
};

// Requires a memory access.
constexpr uint32_t CountAccessedArrays(const Instruction& instruction) {
  return instruction.opcode <= Opcode::kWrite ? instruction.immediate : 1;
}

struct ProgramHeader {
  uint8_t format = kProgramFormat;
  uint8_t instruction_count = 0;
  uint8_t constant_count = 0;
  uint8_t register_count = 0;
  uint8_t argument_count = 0;
  uint8_t result_count = 0;
  uint8_t reserved[2] = {};

  // The size of the whole program.
  size_t GetProgramBytes() const { return sizeof(Word) * (1 + instruction_count + constant_count); }

  // These require that the rest of the program follows the header in memory, aligned for Word.
  const Instruction* instructions() const { return reinterpret_cast<const Instruction*>(this + 1); }
  const Word* constants() const {
    return reinterpret_cast<const Word*>(instructions() + instruction_count);
  }
};

static_assert(sizeof(Instruction) == 8 && offsetof(Instruction, destination) == 1 &&
              offsetof(Instruction, sources) == 2 && offsetof(Instruction, array) == 6 &&
              offsetof(Instruction, immediate) == 7);
static_assert(sizeof(ProgramHeader) == 8 && offsetof(ProgramHeader, instruction_count) == 1 &&
              offsetof(ProgramHeader, constant_count) == 2 &&
              offsetof(ProgramHeader, register_count) == 3 &&
              offsetof(ProgramHeader, argument_count) == 4 &&
              offsetof(ProgramHeader, result_count) == 5);
static_assert(static_cast<int>(Opcode::kMove) == 10 && static_cast<int>(Opcode::kRead) == 38 &&
              kOpcodeCount == 54);

}  // namespace capsule::isa
