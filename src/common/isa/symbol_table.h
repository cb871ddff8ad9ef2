// The names that an assembly source declares.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/program.h"

namespace capsule::isa {

// The first four are in frame order.
enum class SymbolKind : uint8_t { kArgument, kResult, kLocal, kConstant, kArray };

// A resolved operand.
struct Reference {
  SymbolKind kind = SymbolKind::kLocal;
  // Within the symbols of that kind.
  uint32_t index = 0;
  // The declared width for "name", and 1 for "name.2".
  uint32_t width = 1;
};

// Errors are InvalidArgument without a line number.
class SymbolTable {
 public:
  // `declaration` is "name" or "name[width]". Requires a kind other than kConstant.
  absl::Status Declare(SymbolKind kind, std::string_view declaration);
  absl::Status DefineConstant(std::string_view name, std::string_view number);

  // A register, a constant's name or a number.
  absl::StatusOr<Reference> ResolveSource(std::string_view text);
  // A register. Declares a local if the name is new.
  absl::StatusOr<Reference> ResolveDestination(std::string_view text);
  absl::StatusOr<Reference> ResolveArray(std::string_view text) const;
  // Returns the value of a number or of a constant's name.
  std::optional<Word> FindValue(std::string_view text) const;

  // Requires a kind other than kArray. Final only after the last declaration.
  uint32_t GetFrameIndex(const Reference& reference) const;
  uint32_t GetElementCount(SymbolKind kind) const;
  uint32_t GetRegisterCount() const { return GetFrameIndex({SymbolKind::kConstant}); }

  const std::vector<Symbol>& GetSymbols(SymbolKind kind) const {
    return symbols_[static_cast<size_t>(kind)];
  }
  const std::vector<Word>& constants() const { return constants_; }

 private:
  absl::Status CheckNewName(std::string_view name) const;
  absl::StatusOr<Reference> Resolve(std::string_view text) const;

  std::array<std::vector<Symbol>, 5> symbols_;
  std::map<std::string, Reference, std::less<>> references_;
  std::map<std::string, Word, std::less<>> named_constants_;
  // The distinct values that instructions use.
  std::vector<Word> constants_;
};

}  // namespace capsule::isa
