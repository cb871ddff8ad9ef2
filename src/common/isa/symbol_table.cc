#include "isa/symbol_table.h"

#include <algorithm>

#include "base/status.h"
#include "isa/assembler.h"
#include "isa/encoding.h"
#include "isa/parser.h"

namespace capsule::isa {
namespace {

struct KindLimit {
  const char* plural;
  uint32_t limit;
};

// Indexed by SymbolKind.
constexpr KindLimit kKindLimits[] = {{"argument words", kMaxArgumentWords},
                                     {"result words", kMaxResultWords},
                                     {"registers", kMaxRegisters},
                                     {"distinct constants", kMaxConstants},
                                     {"arrays", kMaxArrays}};

absl::Status CheckLimit(SymbolKind kind, Word count) {
  const auto& [plural, limit] = kKindLimits[static_cast<size_t>(kind)];
  if (count <= limit) return absl::OkStatus();
  return MakeInvalidArgument("the program needs {} {}, but the limit is {}", count, plural, limit);
}

}  // namespace

absl::Status SymbolTable::Declare(SymbolKind kind, std::string_view declaration) {
  const auto [name, width_text] =
      ParseSubscripted(declaration).value_or(Subscripted{declaration, "1"});
  CAPSULE_RETURN_IF_ERROR(CheckNewName(name));
  const Word width = FindValue(width_text).value_or(0);
  if (width == 0 || width > kMaxRegisters) {
    return MakeInvalidArgument("width {} is not a number from 1 to {}", Quote(width_text),
                               kMaxRegisters);
  }
  const Reference reference{kind, GetElementCount(kind), static_cast<uint32_t>(width)};
  CAPSULE_RETURN_IF_ERROR(CheckLimit(kind, reference.index + width));
  if (kind != SymbolKind::kArray) {
    CAPSULE_RETURN_IF_ERROR(CheckLimit(SymbolKind::kLocal, GetRegisterCount() + width));
  }
  symbols_[static_cast<size_t>(kind)].push_back(
      {std::string(name), reference.index, reference.width});
  references_.emplace(name, reference);
  return absl::OkStatus();
}

absl::Status SymbolTable::DefineConstant(std::string_view name, std::string_view number) {
  CAPSULE_RETURN_IF_ERROR(CheckNewName(name));
  const std::optional<Word> value = FindValue(number);
  if (!value) return MakeInvalidArgument("{} is not a 64-bit number", Quote(number));
  named_constants_.emplace(name, *value);
  return absl::OkStatus();
}

absl::StatusOr<Reference> SymbolTable::ResolveSource(std::string_view text) {
  if (const std::optional<Word> value = FindValue(text)) {
    const uint32_t index = std::ranges::find(constants_, *value) - constants_.begin();
    CAPSULE_RETURN_IF_ERROR(CheckLimit(SymbolKind::kConstant, index + 1));
    if (index == constants_.size()) constants_.push_back(*value);
    return Reference{SymbolKind::kConstant, index};
  }
  CAPSULE_ASSIGN_OR_RETURN(const Reference reference, Resolve(text));
  if (reference.kind == SymbolKind::kArray) {
    return MakeInvalidArgument("{} is an array, but a register is expected", Quote(text));
  }
  return reference;
}

absl::StatusOr<Reference> SymbolTable::ResolveDestination(std::string_view text) {
  if (FindValue(text)) {
    return MakeInvalidArgument("{} is a constant, but a register is expected", Quote(text));
  }
  if (IsIdentifier(text) && !references_.contains(text)) {
    CAPSULE_RETURN_IF_ERROR(Declare(SymbolKind::kLocal, text));
  }
  return ResolveSource(text);
}

absl::StatusOr<Reference> SymbolTable::ResolveArray(std::string_view text) const {
  CAPSULE_ASSIGN_OR_RETURN(const Reference reference, Resolve(text));
  if (reference.kind != SymbolKind::kArray) {
    return MakeInvalidArgument("{} is a register, but an array is expected", Quote(text));
  }
  return reference;
}

std::optional<Word> SymbolTable::FindValue(std::string_view text) const {
  const auto found = named_constants_.find(text);
  return found == named_constants_.end() ? ParseNumber(text) : found->second;
}

uint32_t SymbolTable::GetFrameIndex(const Reference& reference) const {
  uint32_t index = reference.index;
  for (const SymbolKind kind : {SymbolKind::kArgument, SymbolKind::kResult, SymbolKind::kLocal}) {
    if (kind < reference.kind) index += GetElementCount(kind);
  }
  return index;
}

uint32_t SymbolTable::GetElementCount(SymbolKind kind) const {
  return CountElements(GetSymbols(kind));
}

absl::Status SymbolTable::CheckNewName(std::string_view name) const {
  if (!IsIdentifier(name)) {
    return MakeInvalidArgument("{} is not a name; use letters, digits and '_'", Quote(name));
  }
  if (references_.contains(name) || named_constants_.contains(name)) {
    return MakeInvalidArgument("{} is already declared", Quote(name));
  }
  return absl::OkStatus();
}

absl::StatusOr<Reference> SymbolTable::Resolve(std::string_view text) const {
  const std::string_view name = text.substr(0, text.find('.'));
  const auto found = references_.find(name);
  if (found == references_.end()) {
    if (!IsIdentifier(name)) {
      return MakeInvalidArgument("{} is not a name or a 64-bit number", Quote(text));
    }
    return MakeInvalidArgument("{} is not a declared register or array", Quote(name));
  }
  const Reference& whole = found->second;
  if (name.size() == text.size()) return whole;
  const std::optional<Word> element = FindValue(text.substr(name.size() + 1));
  if (!element || *element >= whole.width) {
    return MakeInvalidArgument("{} is not one of {}.0 to {}.{}", Quote(text), name, name,
                               whole.width - 1);
  }
  return Reference{whole.kind, whole.index + static_cast<uint32_t>(*element)};
}

}  // namespace capsule::isa
