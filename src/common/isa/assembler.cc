#include "isa/assembler.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <set>

#include "base/status.h"
#include "isa/opcode_table.h"
#include "isa/parser.h"
#include "isa/symbol_table.h"
#include "isa/validator.h"

namespace capsule::isa {
namespace {

// An instruction whose frame indexes and jump target are not known yet.
struct PendingInstruction {
  uint32_t line = 0;
  Opcode opcode = Opcode::kReply;
  std::optional<Reference> destination = {};
  std::vector<Reference> sources = {};
  uint32_t array = 0;
  // The declared width of `array` if the source names it without an element.
  uint32_t array_width = 1;
  uint32_t immediate = 0;
  std::optional<std::string_view> label = {};
  bool sends_all_results = false;
  // The destination, if this instruction declared it by writing to it.
  std::string_view declared_name = {};
};

absl::Status AddLine(uint32_t line, const absl::Status& status) {
  return status.ok() ? status : MakeInvalidArgument("line {}: {}", line, GetMessage(status));
}

bool IsOptionalOperand(char kind) {
  return kind == kRepeatCountOperand || kind == kResultCountOperand;
}

std::string FormatUsage(const OpcodeInfo& info) {
  const std::map<char, const char*> kOperandNames = {{kDestinationOperand, "destination"},
                                                     {kSourceOperand, "source"},
                                                     {kArrayOperand, "array"},
                                                     {kMemoryOperand, "array[index]"},
                                                     {kLabelOperand, "label"},
                                                     {kRepeatCountOperand, "[count]"},
                                                     {kResultCountOperand, "[last result]"}};
  std::string usage(info.mnemonic);
  for (size_t index = 0; index < info.operands.size(); ++index) {
    usage += fmt::format("{} {}", index == 0 ? "" : ",", kOperandNames.at(info.operands[index]));
  }
  return usage;
}

absl::Status RequireOneWord(const Reference& reference, std::string_view name, Opcode opcode) {
  if (reference.width == 1) return absl::OkStatus();
  return MakeInvalidArgument(
      "{} has {} elements, but '{}' uses one here; write one of {}.0 to {}.{}", Quote(name),
      reference.width, GetOpcodeInfo(opcode).mnemonic, name, name, reference.width - 1);
}

class Assembler {
 public:
  absl::Status AddStatement(const Statement& statement) {
    if (statement.label) CAPSULE_RETURN_IF_ERROR(AddLabel(*statement.label));
    if (statement.keyword.empty()) return absl::OkStatus();
    return statement.keyword.starts_with('.') ? AddDirective(statement) : AddInstruction(statement);
  }

  absl::StatusOr<Assembly> Finish(uint32_t last_line) {
    if (instructions_.empty()) {
      return AddLine(last_line, MakeInvalidArgument("the source has no instruction"));
    }
    const bool jumps_to_end = std::ranges::any_of(instructions_, [&](const auto& pending) {
      const auto label = labels_.find(pending.label.value_or(""));
      return label != labels_.end() && label->second == instructions_.size();
    });
    if (!EndsPath(instructions_.back().opcode) || jumps_to_end) {
      CAPSULE_RETURN_IF_ERROR(AddLine(last_line, AddInstruction({last_line, {}, "reply", {}})));
    }
    Assembly assembly{{std::bit_cast<Word>(MakeHeader())},
                      symbols_.GetSymbols(SymbolKind::kArgument),
                      symbols_.GetSymbols(SymbolKind::kResult),
                      symbols_.GetSymbols(SymbolKind::kLocal),
                      symbols_.GetSymbols(SymbolKind::kArray)};
    for (const PendingInstruction& pending : instructions_) {
      const absl::StatusOr<Instruction> instruction = Encode(pending);
      CAPSULE_RETURN_IF_ERROR(AddLine(pending.line, instruction.status()));
      assembly.words.push_back(std::bit_cast<Word>(*instruction));
    }
    std::ranges::copy(symbols_.constants(), std::back_inserter(assembly.words));
    const Validation validation = ValidateProgram(assembly.header());
    if (validation.violation != Violation::kNone) {
      return AddLine(instructions_[validation.instruction_index].line,
                     MakeInvalidArgument("{}", DescribeViolation(validation.violation)));
    }
    CAPSULE_RETURN_IF_ERROR(CheckForUnreachableCode());
    CAPSULE_RETURN_IF_ERROR(CheckForMistypedResults());
    return assembly;
  }

 private:
  // Requires a valid program, whose jumps go forward.
  absl::Status CheckForUnreachableCode() const {
    std::set<size_t> jump_targets;
    for (size_t index = 1; index < instructions_.size(); ++index) {
      const PendingInstruction& previous = instructions_[index - 1];
      if (previous.label) jump_targets.insert(labels_.at(*previous.label));
      if (!EndsPath(previous.opcode) || jump_targets.contains(index)) continue;
      return AddLine(instructions_[index].line,
                     MakeInvalidArgument("the instruction is unreachable: '{}' in line {} ends the "
                                         "path, and no jump leads here",
                                         GetOpcodeInfo(previous.opcode).mnemonic, previous.line));
    }
    return absl::OkStatus();
  }

  // Writing to a mistyped result declares a local that nothing reads.
  absl::Status CheckForMistypedResults() const {
    std::set<uint32_t> read_indexes;
    std::set<uint32_t> written_indexes;
    for (const PendingInstruction& pending : instructions_) {
      const auto add = [&](std::set<uint32_t>& indexes, const Reference& first, uint32_t count) {
        while (count > 0) indexes.insert(symbols_.GetFrameIndex(first) + --count);
      };
      const bool repeats = GetOpcodeInfo(pending.opcode).operands.ends_with(kRepeatCountOperand);
      for (const Reference& source : pending.sources) add(read_indexes, source, 1);
      if (pending.destination) {
        add(written_indexes, *pending.destination, repeats ? pending.immediate : 1);
      } else if (repeats) {
        add(read_indexes, pending.sources.back(), pending.immediate);
      }
    }
    for (const PendingInstruction& pending : instructions_) {
      if (!pending.destination || pending.declared_name.empty() ||
          read_indexes.contains(symbols_.GetFrameIndex(*pending.destination))) {
        continue;
      }
      for (const Symbol& result : symbols_.GetSymbols(SymbolKind::kResult)) {
        if (!written_indexes.contains(
                symbols_.GetFrameIndex({SymbolKind::kResult, result.first})) ||
            AreSimilarNames(pending.declared_name, result.name)) {
          return AddLine(pending.line,
                         MakeInvalidArgument("{} is not declared and never read; write to the "
                                             "result {}, or to '_' to discard the value",
                                             Quote(pending.declared_name), Quote(result.name)));
        }
      }
    }
    return absl::OkStatus();
  }

  absl::Status AddLabel(std::string_view label) {
    if (!IsIdentifier(label)) return MakeInvalidArgument("label {} is not a name", Quote(label));
    if (!labels_.emplace(label, instructions_.size()).second) {
      return MakeInvalidArgument("label {} is already defined", Quote(label));
    }
    return absl::OkStatus();
  }

  absl::Status AddDirective(const Statement& statement) {
    const std::map<std::string_view, SymbolKind> kDeclarations = {
        {".array", SymbolKind::kArray},
        {".argument", SymbolKind::kArgument},
        {".result", SymbolKind::kResult},
        {".local", SymbolKind::kLocal},
        {".const", SymbolKind::kConstant}};
    const auto found = kDeclarations.find(statement.keyword);
    if (found == kDeclarations.end()) {
      return MakeInvalidArgument(
          "unknown directive {}; expected .array, .argument, .result, .local or .const",
          Quote(statement.keyword));
    }
    if (statement.operands.empty()) return MakeInvalidArgument("{} needs a name", found->first);
    for (std::string_view operand : statement.operands) {
      if (found->second == SymbolKind::kConstant) {
        const std::string_view name = TakeWord(operand);
        if (operand.empty()) return MakeInvalidArgument("expected '.const NAME NUMBER'");
        CAPSULE_RETURN_IF_ERROR(symbols_.DefineConstant(name, operand));
      } else {
        CAPSULE_RETURN_IF_ERROR(symbols_.Declare(found->second, operand));
      }
    }
    return absl::OkStatus();
  }

  absl::Status AddInstruction(const Statement& statement) {
    const auto* info = std::ranges::find(kOpcodeTable, statement.keyword, &OpcodeInfo::mnemonic);
    if (info == kOpcodeTable.end()) {
      return MakeInvalidArgument("unknown instruction {}", Quote(statement.keyword));
    }
    const size_t operand_count = statement.operands.size();
    const bool omits_last =
        operand_count + 1 == info->operands.size() && IsOptionalOperand(info->operands.back());
    if (operand_count != info->operands.size() && !omits_last) {
      return MakeInvalidArgument("operand count is {}; expected '{}'", operand_count,
                                 FormatUsage(*info));
    }
    if (instructions_.size() == kMaxInstructions) {
      return MakeInvalidArgument("the program exceeds the limit of {} instructions",
                                 kMaxInstructions);
    }
    PendingInstruction pending{statement.line, static_cast<Opcode>(info - kOpcodeTable.begin())};
    for (size_t index = 0; index < operand_count; ++index) {
      CAPSULE_RETURN_IF_ERROR(
          AddOperand(info->operands[index], statement.operands[index], pending));
    }
    pending.sends_all_results = omits_last && info->operands.back() == kResultCountOperand;
    if (info->operands.ends_with(kRepeatCountOperand)) {
      CAPSULE_RETURN_IF_ERROR(ResolveRepeatCount(omits_last, pending));
    }
    instructions_.push_back(std::move(pending));
    return absl::OkStatus();
  }

  absl::Status AddOperand(char kind, std::string_view text, PendingInstruction& pending) {
    const bool repeats = GetOpcodeInfo(pending.opcode).operands.ends_with(kRepeatCountOperand);
    if (kind == kDestinationOperand) {
      const uint32_t register_count = symbols_.GetRegisterCount();
      CAPSULE_ASSIGN_OR_RETURN(pending.destination, symbols_.ResolveDestination(text));
      if (symbols_.GetRegisterCount() > register_count && text != "_") pending.declared_name = text;
      if (text == "_") discard_register_ = pending.destination;
      if (!repeats) return RequireOneWord(*pending.destination, text, pending.opcode);
    } else if (kind == kSourceOperand) {
      if (text == "_") return MakeInvalidArgument("'_' discards a value and cannot be read");
      CAPSULE_ASSIGN_OR_RETURN(pending.sources.emplace_back(), symbols_.ResolveSource(text));
      if (!repeats) return RequireOneWord(pending.sources.back(), text, pending.opcode);
    } else if (kind == kArrayOperand) {
      CAPSULE_ASSIGN_OR_RETURN(const Reference array, symbols_.ResolveArray(text));
      pending.array = array.index;
      pending.array_width = array.width;
      if (!repeats && IsMemoryAccess(pending.opcode))
        return RequireOneWord(array, text, pending.opcode);
    } else if (kind == kMemoryOperand) {
      const std::optional<Subscripted> access = ParseSubscripted(text);
      if (!access) return MakeInvalidArgument("expected array[index] but found {}", Quote(text));
      CAPSULE_RETURN_IF_ERROR(AddOperand(kArrayOperand, access->name, pending));
      CAPSULE_RETURN_IF_ERROR(AddOperand(kSourceOperand, access->subscript, pending));
      return RequireOneWord(pending.sources.back(), access->subscript, pending.opcode);
    } else if (kind == kLabelOperand) {
      pending.label = text;
    } else {
      CAPSULE_ASSIGN_OR_RETURN(pending.immediate, ResolveCount(kind, text));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<uint32_t> ResolveCount(char kind, std::string_view text) {
    const std::optional<Word> value = symbols_.FindValue(text);
    const uint32_t limit = kind == kRepeatCountOperand ? kMaxArrays : kMaxResultWords;
    if (value && *value <= limit) return *value;
    if (value || kind == kRepeatCountOperand) {
      return MakeInvalidArgument("count {} is not a number up to {}", Quote(text), limit);
    }
    CAPSULE_ASSIGN_OR_RETURN(const Reference last, symbols_.ResolveSource(text));
    if (last.kind != SymbolKind::kResult) {
      return MakeInvalidArgument("{} is not declared with .result", Quote(text));
    }
    return last.index + last.width;
  }

  absl::Status ResolveRepeatCount(bool is_omitted, PendingInstruction& pending) const {
    const Reference& first = pending.destination ? *pending.destination : pending.sources.back();
    if (is_omitted && first.width < pending.array_width) {
      return MakeInvalidArgument(
          "the array has {} elements, but the register has {}; name an element of the array, or "
          "add a count",
          pending.array_width, first.width);
    }
    if (is_omitted) pending.immediate = first.width;
    const uint32_t count = pending.immediate;
    if (pending.array + count > symbols_.GetElementCount(SymbolKind::kArray)) {
      return MakeInvalidArgument("the access to {} arrays runs past the last declared array",
                                 count);
    }
    if (count > 1 && first.index + count > symbols_.GetElementCount(first.kind)) {
      return MakeInvalidArgument(
          "the access to {0} arrays needs {0} consecutive arguments, results or locals", count);
    }
    if (count > first.width && discard_register_ && discard_register_->kind == first.kind &&
        discard_register_->index >= first.index && discard_register_->index < first.index + count) {
      return MakeInvalidArgument(
          "the access to {0} arrays would use '_', which is one word; declare '.local name[{0}]'",
          count);
    }
    return absl::OkStatus();
  }

  ProgramHeader MakeHeader() const {
    ProgramHeader header;
    header.instruction_count = instructions_.size();
    header.constant_count = symbols_.constants().size();
    header.register_count = symbols_.GetRegisterCount();
    header.argument_count = symbols_.GetElementCount(SymbolKind::kArgument);
    header.result_count = symbols_.GetElementCount(SymbolKind::kResult);
    return header;
  }

  absl::StatusOr<Instruction> Encode(const PendingInstruction& pending) const {
    Instruction instruction{.opcode = pending.opcode};
    if (pending.destination) instruction.destination = symbols_.GetFrameIndex(*pending.destination);
    std::ranges::transform(pending.sources, instruction.sources,
                           [&](const Reference& source) { return symbols_.GetFrameIndex(source); });
    instruction.array = pending.array;
    instruction.immediate = pending.sends_all_results
                                ? symbols_.GetElementCount(SymbolKind::kResult)
                                : pending.immediate;
    if (pending.label) {
      const auto found = labels_.find(*pending.label);
      if (found == labels_.end()) {
        return MakeInvalidArgument("label {} is not defined", Quote(*pending.label));
      }
      instruction.immediate = found->second;
    }
    return instruction;
  }

  SymbolTable symbols_;
  // The register of `_`, once that has been used.
  std::optional<Reference> discard_register_;
  // The index of the instruction that follows each label.
  std::map<std::string_view, size_t> labels_;
  std::vector<PendingInstruction> instructions_;
};

}  // namespace

absl::StatusOr<Assembly> Assemble(std::string_view source) {
  if (source.size() > kMaxSourceBytes) {
    return MakeInvalidArgument("line 1: the source has {} bytes, but the limit is {}",
                               source.size(), kMaxSourceBytes);
  }
  Assembler assembler;
  uint32_t line = 1;
  for (const Statement& statement : ParseStatements(source)) {
    line = statement.line;
    CAPSULE_RETURN_IF_ERROR(AddLine(line, assembler.AddStatement(statement)));
  }
  return assembler.Finish(line);
}

}  // namespace capsule::isa
