// docs/instruction-set.md as a naive program. It works on mnemonics and plain vectors, and shares
// no code with the assembler, the validator or the interpreter.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace capsule::model {

// Registers 0 to 3 are the arguments, 4 to 11 the results and 12 to 15 locals.
inline constexpr int kArgumentCount = 4;
inline constexpr int kResultCount = 8;
inline constexpr int kRegisterCount = 16;

struct Operand {
  bool is_constant = false;
  // The constant, or the number of the register.
  uint64_t value = 0;
};

// Fields that do not apply are -1.
struct Statement {
  std::string mnemonic;
  int destination = -1;
  int array = -1;
  // The index comes first in a memory access.
  std::vector<Operand> sources = {};
  int jump_target = -1;
  // The repeat count, or the number of results.
  int count = -1;
};
using Code = std::vector<Statement>;

struct Array {
  int table = 0;
  std::vector<uint64_t> words;
};

struct Allocation {
  std::vector<Array> arrays;
  uint64_t endpoint_count = 0;
};

struct Outcome {
  // As GetReplyStatusName spells it.
  std::string status;
  std::vector<uint64_t> results = {};
  uint64_t endpoint_index = 0;

  bool operator==(const Outcome&) const = default;
};

bool IsMemoryAccess(const std::string& mnemonic);

std::string FormatSource(const Code& code, int array_count);

// Follows every path and checks the order of arrays and the budget of each stage.
bool IsLegal(const Code& code);

Outcome Execute(const Code& code, const std::vector<uint64_t>& arguments, uint64_t time_us,
                Allocation& allocation);

}  // namespace capsule::model
