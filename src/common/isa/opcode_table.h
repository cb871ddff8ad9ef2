// The mnemonic and operands of each opcode, shared by the assembler, disassembler and validator.
#pragma once

#include <array>
#include <string_view>

#include "isa/encoding.h"

namespace capsule::isa {

// The characters of OpcodeInfo::operands.
inline constexpr char kDestinationOperand = 'd';
inline constexpr char kSourceOperand = 's';
inline constexpr char kArrayOperand = 'a';
// array[source]
inline constexpr char kMemoryOperand = 'm';
inline constexpr char kLabelOperand = 'l';
// These two come last and may be omitted.
inline constexpr char kRepeatCountOperand = 'n';
inline constexpr char kResultCountOperand = 'r';

struct OpcodeInfo {
  std::string_view mnemonic;
  // One character per operand, in assembly order.
  std::string_view operands;
};

// Indexed by Opcode.
inline constexpr std::array<OpcodeInfo, kOpcodeCount> kOpcodeTable = {{
    {"reply", "r"},       {"forward", "sr"},    {"drop", ""},         {"jump", "l"},
    {"jeq", "ssl"},       {"jne", "ssl"},       {"jlt", "ssl"},       {"jle", "ssl"},
    {"jgt", "ssl"},       {"jge", "ssl"},       {"mov", "ds"},        {"add", "dss"},
    {"sub", "dss"},       {"mul", "dss"},       {"add_sat", "dss"},   {"sub_sat", "dss"},
    {"div", "dss"},       {"mod", "dss"},       {"and", "dss"},       {"or", "dss"},
    {"xor", "dss"},       {"min", "dss"},       {"max", "dss"},       {"shl", "dss"},
    {"shr", "dss"},       {"eq", "dss"},        {"ne", "dss"},        {"lt", "dss"},
    {"le", "dss"},        {"gt", "dss"},        {"ge", "dss"},        {"select", "dsss"},
    {"hash", "dss"},      {"scale", "dss"},     {"rows", "da"},       {"row", "das"},
    {"time", "d"},        {"nonce", "d"},       {"read", "dmn"},      {"write", "msn"},
    {"swap", "dms"},      {"fetch_add", "dms"}, {"fetch_sub", "dms"}, {"add_fetch", "dms"},
    {"fetch_min", "dms"}, {"fetch_max", "dms"}, {"fetch_and", "dms"}, {"fetch_or", "dms"},
    {"fetch_xor", "dms"}, {"cas", "dmss"},      {"swap_lt", "dmss"},  {"swap_ge", "dmss"},
    {"claim", "dmsss"},   {"meter", "dmsss"},
}};

constexpr const OpcodeInfo& GetOpcodeInfo(Opcode opcode) {
  return kOpcodeTable[static_cast<size_t>(opcode)];
}

static_assert(GetOpcodeInfo(Opcode::kMove).mnemonic == "mov" &&
              GetOpcodeInfo(Opcode::kRead).mnemonic == "read" &&
              GetOpcodeInfo(Opcode::kMeter).mnemonic == "meter");

}  // namespace capsule::isa
