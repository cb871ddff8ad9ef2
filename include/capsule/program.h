// Capsule programs. docs/instruction-set.md describes the assembly language.
#pragma once

#include <absl/status/statusor.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/limits.h"

namespace capsule {

inline constexpr uint32_t kMaxArgumentWords = 32;
inline constexpr uint32_t kMaxResultWords = 32;

// A name for `count` consecutive arguments, results or arrays, starting at index `first`.
struct Symbol {
  std::string name;
  uint32_t first = 0;
  uint32_t count = 1;

  bool operator==(const Symbol&) const = default;
};

// Returns the symbol called `name`, if there is one.
std::optional<Symbol> FindSymbol(std::span<const Symbol> symbols, std::string_view name);

// A valid program. Immutable, thread-safe and cheap to copy.
class Program {
 public:
  // The program that replies with no words.
  Program();

  // An error is InvalidArgument with the message "line N: cause".
  static absl::StatusOr<Program> Assemble(std::string_view source);

  // Validates the binary encoding. It has no names, so the symbols get generated ones.
  static absl::StatusOr<Program> Decode(std::span<const std::byte> bytes);

  // Returns source text that assembles to an equivalent program.
  std::string Disassemble() const;
  // Returns the text of one instruction. Requires index < instruction_count().
  std::string DisassembleInstruction(uint32_t index) const;

  // The binary encoding. Valid while any copy of this program exists.
  std::span<const std::byte> bytes() const { return bytes_; }

  // Equal for copies, and otherwise unique in the process, even among destroyed programs. Never 0.
  uint64_t id() const { return id_; }
  // Whether any instruction is a `forward`.
  bool can_forward() const { return can_forward_; }

  uint32_t instruction_count() const;
  // In words. A capsule carries exactly argument_count() arguments.
  uint32_t argument_count() const;
  uint32_t result_count() const;
  // The number of declared arrays.
  uint32_t array_count() const;

  const std::vector<Symbol>& arguments() const;
  const std::vector<Symbol>& results() const;
  const std::vector<Symbol>& arrays() const;

 private:
  struct Contents;
  explicit Program(Contents contents);

  std::shared_ptr<const Contents> contents_;
  std::span<const std::byte> bytes_;
  uint64_t id_ = 0;
  bool can_forward_ = false;
};

// The `hash` instruction. Never returns 0, which marks an empty row in a keyed table.
constexpr Word HashWords(Word first, Word second) {
  const auto mix = [](Word value) {
    value = (value ^ (value >> 32)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 29)) * 0x94d049bb133111eb;
    return value ^ (value >> 32);
  };
  const Word hash = mix(mix(first + 0x9e3779b97f4a7c15) + second);
  return hash == 0 ? 1 : hash;
}

// The `row` instruction. When `row_count` grows by one, only hashes in the row
// row_count - std::bit_floor(row_count) can move, and they move to the new row.
// Requires row_count > 0.
constexpr uint32_t GetLinearHashRow(Word hash, uint32_t row_count) {
  // The builtin, unlike std::bit_floor, has no branches for 0 and 1.
  const uint32_t mask = UINT32_MAX >> __builtin_clz(row_count);
  const uint32_t row = hash & mask;
  return row < row_count ? row : row & mask >> 1;
}

}  // namespace capsule
