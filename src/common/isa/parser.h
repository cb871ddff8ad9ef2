// Splits assembly text into statements, and parses the pieces of an operand.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "capsule/limits.h"

namespace capsule::isa {

inline constexpr size_t kMaxSourceBytes = 1 << 20;

// A line that is not blank. The views point into the source text.
struct Statement {
  uint32_t line = 0;
  std::optional<std::string_view> label;
  // A mnemonic or a directive. Empty if the line holds only a label.
  std::string_view keyword;
  std::vector<std::string_view> operands;
};

// Accepts LF, CRLF and CR line ends, and a byte order mark.
std::vector<Statement> ParseStatements(std::string_view source);

// "name[subscript]"
struct Subscripted {
  std::string_view name;
  std::string_view subscript;
};
std::optional<Subscripted> ParseSubscripted(std::string_view text);

// Decimal or 0x hexadecimal. A negative number wraps around.
std::optional<Word> ParseNumber(std::string_view text);

bool IsIdentifier(std::string_view text);

// Whether the names differ, ignoring case, in at most two characters and in less than half of them.
bool AreSimilarNames(std::string_view left, std::string_view right);

// Returns the first word of `text` and leaves the rest in it, without surrounding whitespace.
std::string_view TakeWord(std::string_view& text);

// Returns `text` in quotes for an error message, escaped and shortened.
std::string Quote(std::string_view text);

}  // namespace capsule::isa
