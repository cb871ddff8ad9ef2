#include "pipeline/reference_model.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

namespace capsule::model {
namespace {

using Wide = __int128;
using Values = std::vector<uint64_t>;

uint64_t Clamp(Wide value) { return std::clamp<Wide>(value, 0, UINT64_MAX); }

uint64_t Mix(uint64_t value) {
  value ^= value >> 32;
  value *= 0xbf58476d1ce4e5b9;
  value ^= value >> 29;
  value *= 0x94d049bb133111eb;
  return value ^ value >> 32;
}

// Litwin's formulation: rows before the split pointer use one more bit of the hash.
uint64_t FindRow(uint64_t hash, uint64_t row_count) {
  uint64_t level_size = 1;
  while (level_size * 2 <= row_count) level_size *= 2;
  const uint64_t row = hash % level_size;
  return row < row_count - level_size ? hash % (2 * level_size) : row;
}

uint64_t Compute(const std::string& name, uint64_t a, uint64_t b, uint64_t c) {
  const std::map<std::string, uint64_t> values = {
      {"mov", a},
      {"add", a + b},
      {"sub", a - b},
      {"mul", a * b},
      {"add_sat", Clamp(Wide{a} + b)},
      {"sub_sat", Clamp(Wide{a} - b)},
      {"div", b != 0 ? a / b : 0},
      {"mod", b != 0 ? a % b : 0},
      {"and", a & b},
      {"or", a | b},
      {"xor", a ^ b},
      {"min", a < b ? a : b},
      {"max", a < b ? b : a},
      {"shl", a << (b & 63)},
      {"shr", a >> (b & 63)},
      {"eq", a == b},
      {"ne", a != b},
      {"lt", a < b},
      {"le", a <= b},
      {"gt", a > b},
      {"ge", a >= b},
      {"select", a != 0 ? b : c},
      {"hash", std::max<uint64_t>(Mix(Mix(a + 0x9e3779b97f4a7c15) + b), 1)},
      {"scale", __uint128_t{a} * b / (__uint128_t{1} << 64)}};
  return values.at(name);
}

uint64_t Update(const std::string& name, uint64_t word, uint64_t a, uint64_t b, uint64_t c) {
  const std::map<std::string, uint64_t> values = {
      {"swap", a},
      {"fetch_add", Clamp(Wide{word} + a)},
      {"add_fetch", Clamp(Wide{word} + a)},
      {"fetch_sub", Clamp(Wide{word} - a)},
      {"fetch_min", std::min(word, a)},
      {"fetch_max", std::max(word, a)},
      {"fetch_and", word & a},
      {"fetch_or", word | a},
      {"fetch_xor", word ^ a},
      {"cas", word == a ? b : word},
      {"swap_lt", word < a ? b : word},
      {"swap_ge", word >= a ? b : word},
      {"claim", word < a || (word & c) == (b & c) ? b : word},
      {"meter", word <= a ? Clamp(Wide{std::max(word, b)} + c) : word}};
  return values.at(name);
}

// Returns the fault, if there is one.
std::optional<std::string> AccessMemory(const Statement& statement, const Values& sources,
                                        Values& registers, std::vector<Array>& arrays) {
  const uint64_t row = sources[0];
  const size_t count = std::max(statement.count, 1);
  if (arrays.at(statement.array + count - 1).table != arrays[statement.array].table) {
    return "repeat_out_of_range";
  }
  if (row >= arrays[statement.array].words.size()) return "index_out_of_range";
  for (size_t offset = 0; offset < count; ++offset) {
    uint64_t& word = arrays[statement.array + offset].words[row];
    const uint64_t old_word = word;
    if (statement.mnemonic == "write") {
      word = offset == 0 ? sources[1] : registers.at(statement.sources[1].value + offset);
      continue;
    }
    if (statement.mnemonic != "read") {
      word = Update(statement.mnemonic, word, sources[1], sources[2], sources[3]);
    }
    registers.at(statement.destination + offset) =
        statement.mnemonic == "add_fetch" ? word : old_word;
  }
  return std::nullopt;
}

bool IsEnd(const std::string& name) {
  return name == "reply" || name == "forward" || name == "drop";
}

Outcome End(const Statement& statement, uint64_t endpoint_index, const Values& registers,
            uint64_t endpoint_count) {
  if (statement.mnemonic == "drop") return {"dropped"};
  const auto first = registers.begin() + kArgumentCount;
  const Values results(first, first + statement.count);
  if (statement.mnemonic == "reply") return {"ok", results};
  if (endpoint_index >= endpoint_count) return {"endpoint_out_of_range"};
  return {"forwarded", results, endpoint_index};
}

bool IsLegalPath(const Code& code, size_t index, int next_array, int alu_count) {
  if (index == code.size() || IsEnd(code[index].mnemonic)) return true;
  const Statement& statement = code[index];
  if (IsMemoryAccess(statement.mnemonic)) {
    return statement.array >= next_array &&
           IsLegalPath(code, index + 1, statement.array + std::max(statement.count, 1), 0);
  }
  if (alu_count == 16) return false;
  if (statement.jump_target >= 0 &&
      !IsLegalPath(code, statement.jump_target, next_array, alu_count + 1)) {
    return false;
  }
  return statement.mnemonic == "jump" || IsLegalPath(code, index + 1, next_array, alu_count + 1);
}

std::string FormatOperand(const Operand& operand) {
  if (operand.is_constant) return std::to_string(operand.value);
  return std::string("r").append(std::to_string(operand.value));
}

std::string FormatStatement(const Statement& statement) {
  std::vector<std::string> operands;
  auto source = statement.sources.begin();
  if (statement.destination >= 0) {
    operands.push_back(FormatOperand({false, static_cast<uint64_t>(statement.destination)}));
  }
  if (statement.array >= 0) operands.push_back("data." + std::to_string(statement.array));
  if (IsMemoryAccess(statement.mnemonic)) {
    operands.back().append("[").append(FormatOperand(*source++)).append("]");
  }
  for (; source != statement.sources.end(); ++source) operands.push_back(FormatOperand(*source));
  if (statement.jump_target >= 0) {
    operands.push_back("line_" + std::to_string(statement.jump_target));
  }
  if (statement.count >= 0) operands.push_back(std::to_string(statement.count));
  std::string text = statement.mnemonic;
  for (const std::string& operand : operands) {
    text.append(&operand == operands.data() ? " " : ", ").append(operand);
  }
  return text;
}

}  // namespace

bool IsMemoryAccess(const std::string& mnemonic) {
  static const std::set<std::string> kNames = {"read",    "write",   "swap",  "add_fetch", "cas",
                                               "swap_lt", "swap_ge", "claim", "meter"};
  return kNames.contains(mnemonic) || mnemonic.starts_with("fetch_");
}

std::string FormatSource(const Code& code, int array_count) {
  std::string text = ".array data[" + std::to_string(array_count) +
                     "]\n.argument r0, r1, r2, r3\n.result r4, r5, r6, r7, r8, r9, r10, r11\n"
                     ".local r12, r13, r14, r15\n";
  std::vector<bool> is_reachable(code.size() + 1);
  is_reachable[0] = true;
  for (size_t index = 0; index < code.size(); ++index) {
    // The assembler refuses unreachable statements.
    if (!is_reachable[index]) continue;
    if (code[index].jump_target >= 0) is_reachable[code[index].jump_target] = true;
    if (!IsEnd(code[index].mnemonic) && code[index].mnemonic != "jump")
      is_reachable[index + 1] = true;
    text += "line_" + std::to_string(index) + ": " + FormatStatement(code[index]) + "\n";
  }
  return text + "line_" + std::to_string(code.size()) + ":\n";
}

bool IsLegal(const Code& code) { return IsLegalPath(code, 0, 0, 0); }

Outcome Execute(const Code& code, const Values& arguments, uint64_t time_us,
                Allocation& allocation) {
  Values registers = arguments;
  registers.resize(kRegisterCount);
  for (size_t index = 0; index < code.size();) {
    const Statement& statement = code[index++];
    const std::string& name = statement.mnemonic;
    Values sources;
    for (const Operand& source : statement.sources) {
      sources.push_back(source.is_constant ? source.value : registers.at(source.value));
    }
    sources.resize(4);
    if (IsEnd(name)) return End(statement, sources[0], registers, allocation.endpoint_count);
    if (IsMemoryAccess(name)) {
      if (auto fault = AccessMemory(statement, sources, registers, allocation.arrays)) {
        return {*fault};
      }
    } else if (statement.jump_target >= 0) {
      if (name == "jump" || Compute(name.substr(1), sources[0], sources[1], 0) != 0) {
        index = statement.jump_target;
      }
    } else if (statement.array >= 0) {
      const uint64_t row_count = allocation.arrays.at(statement.array).words.size();
      registers[statement.destination] =
          name == "rows" ? row_count : FindRow(sources[0], row_count);
    } else {
      registers[statement.destination] =
          name == "time" ? time_us : Compute(name, sources[0], sources[1], sources[2]);
    }
  }
  return End({.mnemonic = "reply", .count = kResultCount}, 0, registers, 0);
}

}  // namespace capsule::model
