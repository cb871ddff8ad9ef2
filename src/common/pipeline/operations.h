// What the instructions compute from words. docs/instruction-set.md defines them.
#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <tuple>

#include "capsule/program.h"
#include "isa/encoding.h"

namespace capsule::pipeline::operations {

inline constexpr auto kAddSaturating = [](Word a, Word b) {
  return a + std::min(b, std::numeric_limits<Word>::max() - a);
};
inline constexpr auto kSubtractSaturating = [](Word a, Word b) { return a - std::min(a, b); };
inline constexpr auto kDivide = [](Word a, Word b) { return b == 0 ? 0 : a / b; };
inline constexpr auto kModulo = [](Word a, Word b) { return b == 0 ? 0 : a % b; };
inline constexpr auto kMin = [](Word a, Word b) { return a < b ? a : b; };
inline constexpr auto kMax = [](Word a, Word b) { return a < b ? b : a; };
inline constexpr auto kShiftLeft = [](Word a, Word b) { return a << (b % 64); };
inline constexpr auto kShiftRight = [](Word a, Word b) { return a >> (b % 64); };
inline constexpr auto kHash = [](Word a, Word b) { return HashWords(a, b); };
inline constexpr auto kScale = [](Word a, Word b) -> Word {
  return static_cast<__uint128_t>(a) * b >> 64;
};

// Returns `condition ? a : b` without a branch, which data from memory would make unpredictable.
constexpr Word Select(bool condition, Word a, Word b) { return b ^ ((a ^ b) & -Word{condition}); }

// An update maps the old word and the three sources after the index to the new word.

template <auto kOperation>
inline constexpr auto kUpdateWith =
    [](Word word, Word operand, Word, Word) -> Word { return kOperation(word, operand); };
template <typename Compare>
inline constexpr auto kReplaceIf = [](Word word, Word operand, Word replacement, Word) {
  return Select(Compare()(word, operand), replacement, word);
};
inline constexpr auto kReplace = [](Word, Word replacement, Word, Word) { return replacement; };
inline constexpr auto kClaim = [](Word word, Word limit, Word replacement, Word mask) {
  return Select(word < limit, replacement,
                Select(((word ^ replacement) & mask) == 0, replacement, word));
};
inline constexpr auto kMeter = [](Word word, Word limit, Word floor, Word cost) {
  return Select(word <= limit, kAddSaturating(std::max(word, floor), cost), word);
};

// Indexed by Opcode, from kFirstUpdateOpcode.
inline constexpr std::tuple kUpdates = {
    kReplace,
    kUpdateWith<kAddSaturating>,
    kUpdateWith<kSubtractSaturating>,
    kUpdateWith<kAddSaturating>,
    kUpdateWith<kMin>,
    kUpdateWith<kMax>,
    kUpdateWith<std::bit_and{}>,
    kUpdateWith<std::bit_or{}>,
    kUpdateWith<std::bit_xor{}>,
    kReplaceIf<std::equal_to<>>,
    kReplaceIf<std::less<>>,
    kReplaceIf<std::greater_equal<>>,
    kClaim,
    kMeter,
};
inline constexpr size_t kFirstUpdateOpcode = static_cast<size_t>(isa::Opcode::kSwap);
inline constexpr size_t kUpdateCount = std::tuple_size_v<decltype(kUpdates)>;
static_assert(kFirstUpdateOpcode + kUpdateCount == isa::kOpcodeCount);

}  // namespace capsule::pipeline::operations
