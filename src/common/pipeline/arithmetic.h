// The instructions that use only registers, for some lanes of a group. Part of the interpreter.
//
// `Group` and `Lanes` are CapsuleGroup and LaneMask, or LoneCapsule and OneLane. `opcode` is that
// of the instruction, and may be a constant.
#pragma once

#include <cstdint>
#include <functional>

#include "pipeline/operations.h"
#include "pipeline/vector_lanes.h"

namespace capsule::pipeline {

// Returns those of `lanes` that take the jump `instruction`.
template <uint32_t kWidth, typename Group, typename Lanes>
LaneMask FindJumpingLanes(const Group& group, isa::Opcode opcode,
                          const isa::Instruction& instruction, Lanes lanes) {
  const auto& a = group.frame[instruction.sources[0]];
  const auto& b = group.frame[instruction.sources[1]];
  const auto filter = [&](auto compare) {
    return FilterLanes<kWidth>(lanes, [&](uint32_t lane) { return compare(a[lane], b[lane]); });
  };
  switch (opcode) {
    using enum isa::Opcode;
      // clang-format off
    case kJumpEqual:        return filter(std::equal_to());
    case kJumpNotEqual:     return filter(std::not_equal_to());
    case kJumpLess:         return filter(std::less());
    case kJumpLessEqual:    return filter(std::less_equal());
    case kJumpGreater:      return filter(std::greater());
    case kJumpGreaterEqual: return filter(std::greater_equal());
    default:                return filter([](Word, Word) { return true; });
      // clang-format on
  }
}

// Requires an opcode from kMove to kNonce, and its `index` in the program.
template <uint32_t kWidth, typename Group, typename Lanes>
void ExecuteComputation(Group& group, isa::Opcode opcode, const isa::Instruction& instruction,
                        uint32_t index, Lanes lanes) {
  auto& destination = group.frame[instruction.destination];
  const auto& a = group.frame[instruction.sources[0]];
  const auto& b = group.frame[instruction.sources[1]];
  const auto& c = group.frame[instruction.sources[2]];
  const auto assign = [&](auto compute) { AssignLanes<kWidth>(destination, lanes, compute); };
  const auto apply = [&](auto operation) {
    assign([&](uint32_t lane) -> Word { return operation(a[lane], b[lane]); });
  };
  // For what has no vector instruction, or is defined only for `lanes`.
  const auto assign_each = [&](auto compute) {
    ForEachLane(lanes, [&](uint32_t lane) { destination[lane] = compute(lane); });
  };
  const auto apply_each = [&](auto operation) {
    assign_each([&](uint32_t lane) { return operation(a[lane], b[lane]); });
  };
  const auto get_row_count = [&, array = instruction.array](uint32_t lane) {
    return group.bounds[lane]->arrays[array].row_count;
  };
  const Word first_nonce = group.nonce_base + index * group.size;
  switch (opcode) {
    using enum isa::Opcode;
      // clang-format off
    case kMove:               return assign([&](uint32_t lane) { return a[lane]; });
    case kAdd:                return apply(std::plus());
    case kSubtract:           return apply(std::minus());
    case kMultiply:           return apply(std::multiplies());
    case kAddSaturating:      return apply(operations::kAddSaturating);
    case kSubtractSaturating: return apply(operations::kSubtractSaturating);
    case kDivide:             return apply_each(operations::kDivide);
    case kModulo:             return apply_each(operations::kModulo);
    case kAnd:                return apply(std::bit_and());
    case kOr:                 return apply(std::bit_or());
    case kXor:                return apply(std::bit_xor());
    case kMin:                return apply(operations::kMin);
    case kMax:                return apply(operations::kMax);
    case kShiftLeft:          return apply(operations::kShiftLeft);
    case kShiftRight:         return apply(operations::kShiftRight);
    case kEqual:              return apply(std::equal_to());
    case kNotEqual:           return apply(std::not_equal_to());
    case kLess:               return apply(std::less());
    case kLessEqual:          return apply(std::less_equal());
    case kGreater:            return apply(std::greater());
    case kGreaterEqual:       return apply(std::greater_equal());
    case kHash:               return apply(operations::kHash);
    case kScale:              return apply_each(operations::kScale);
    case kRows:               return assign_each(get_row_count);
    // clang-format on
    case kSelect:
      return assign(
          [&](uint32_t lane) { return operations::Select(a[lane] != 0, b[lane], c[lane]); });
    case kRow:
      return assign_each(
          [&](uint32_t lane) { return GetLinearHashRow(a[lane], get_row_count(lane)); });
    case kTime:
      return assign_each(
          [&](uint32_t lane) { return group.times_us[lane] + group.bounds[lane]->time_offset_us; });
    default:
      return assign([&](uint32_t lane) { return (first_nonce + lane) | Word{1} << 63; });
  }
}

}  // namespace capsule::pipeline
