#include <fmt/core.h>

#include <set>

#include "base/check.h"
#include "isa/assembler.h"
#include "isa/opcode_table.h"

namespace capsule::isa {
namespace {

std::string FormatFrameIndex(const Assembly& assembly, uint32_t index) {
  for (const auto* symbols : {&assembly.arguments, &assembly.results, &assembly.locals}) {
    if (index < CountElements(*symbols)) return FormatElement(*symbols, index);
    index -= CountElements(*symbols);
  }
  const Word value = assembly.header().constants()[index];
  return value < 0x10000 ? fmt::format("{}", value) : fmt::format("{:#x}", value);
}

std::string FormatLabel(uint32_t index) { return fmt::format("label_{}", index); }

// Returns an empty string for an optional operand that has its default value.
std::string FormatOperand(const Assembly& assembly, const Instruction& instruction, char kind,
                          const uint8_t*& next_source) {
  const uint32_t immediate = instruction.immediate;
  switch (kind) {
    case kDestinationOperand:
      return FormatFrameIndex(assembly, instruction.destination);
    case kSourceOperand:
      return FormatFrameIndex(assembly, *next_source++);
    case kArrayOperand:
      return FormatElement(assembly.arrays, instruction.array);
    case kMemoryOperand:
      return fmt::format("{}[{}]", FormatElement(assembly.arrays, instruction.array),
                         FormatFrameIndex(assembly, *next_source++));
    case kLabelOperand:
      return FormatLabel(immediate);
    case kRepeatCountOperand:
      return immediate == 1 ? "" : std::to_string(immediate);
    default:
      if (immediate == assembly.header().result_count) return "";
      return immediate == 0 ? "0" : FormatElement(assembly.results, immediate - 1);
  }
}

std::string FormatDirective(std::string_view directive, const std::vector<Symbol>& symbols) {
  if (symbols.empty()) return "";
  std::string line = fmt::format("{:<9}", directive);
  for (const Symbol& symbol : symbols) {
    line += (symbol.first == 0 ? " " : ", ") + symbol.name;
    if (symbol.count > 1) line += fmt::format("[{}]", symbol.count);
  }
  return line + "\n";
}

}  // namespace

std::string FormatElement(const std::vector<Symbol>& symbols, uint32_t index) {
  auto symbol = symbols.begin();
  while (index >= symbol->first + symbol->count) ++symbol;
  return symbol->count == 1 ? symbol->name
                            : fmt::format("{}.{}", symbol->name, index - symbol->first);
}

std::string DisassembleInstruction(const Assembly& assembly, uint32_t index) {
  CAPSULE_CHECK(index < assembly.header().instruction_count, "index {} of {} instructions", index,
                assembly.header().instruction_count);
  const Instruction& instruction = assembly.header().instructions()[index];
  const OpcodeInfo& info = GetOpcodeInfo(instruction.opcode);
  std::string text(info.mnemonic);
  const uint8_t* next_source = instruction.sources;
  const char* separator = " ";
  for (const char kind : info.operands) {
    const std::string operand = FormatOperand(assembly, instruction, kind, next_source);
    if (!operand.empty()) text += separator + operand;
    separator = ", ";
  }
  return text;
}

std::string Disassemble(const Assembly& assembly) {
  std::string text = FormatDirective(".array", assembly.arrays) +
                     FormatDirective(".argument", assembly.arguments) +
                     FormatDirective(".result", assembly.results) +
                     FormatDirective(".local", assembly.locals);
  if (!text.empty()) text += "\n";
  std::set<uint32_t> jump_targets;
  bool is_reachable = true;
  for (uint32_t index = 0; index < assembly.header().instruction_count; ++index) {
    const Instruction& instruction = assembly.header().instructions()[index];
    if (jump_targets.contains(index)) {
      text += FormatLabel(index) + ":\n";
      is_reachable = true;
    }
    // A decoded program can have unreachable instructions, which the assembler would refuse.
    text += (is_reachable ? "  " : "  ; unreachable: ") + DisassembleInstruction(assembly, index) +
            "\n";
    if (is_reachable && GetOpcodeInfo(instruction.opcode).operands.ends_with(kLabelOperand)) {
      jump_targets.insert(instruction.immediate);
    }
    if (EndsPath(instruction.opcode)) is_reachable = false;
  }
  return text;
}

}  // namespace capsule::isa
