#include "isa/parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <numeric>

namespace capsule::isa {
namespace {

constexpr std::string_view kWhitespace = " \t\r\v\f";

std::string_view Trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

// Returns the text before the first of `separators`, and leaves the text after it in `text`.
std::string_view TakeUntil(std::string_view& text, std::string_view separators) {
  const std::string_view head = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(head.size() + 1, text.size()));
  return head;
}

Statement ParseLine(uint32_t line, std::string_view text) {
  Statement statement;
  statement.line = line;
  if (text.find(':') != std::string_view::npos) statement.label = Trim(TakeUntil(text, ":"));
  statement.keyword = TakeWord(text);
  const bool has_trailing_comma = text.ends_with(',');
  while (!text.empty()) statement.operands.push_back(Trim(TakeUntil(text, ",")));
  if (has_trailing_comma) statement.operands.emplace_back();
  return statement;
}

}  // namespace

std::vector<Statement> ParseStatements(std::string_view source) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (source.starts_with(kByteOrderMark)) source.remove_prefix(kByteOrderMark.size());
  std::vector<Statement> statements;
  for (uint32_t line = 1; !source.empty(); ++line) {
    const size_t line_end = std::min(source.find_first_of("\r\n"), source.size());
    const bool ends_with_crlf = source.substr(line_end).starts_with("\r\n");
    std::string_view text = TakeUntil(source, "\r\n");
    if (ends_with_crlf) source.remove_prefix(1);
    text = Trim(TakeUntil(text, ";#"));
    if (!text.empty()) statements.push_back(ParseLine(line, text));
  }
  return statements;
}

std::optional<Subscripted> ParseSubscripted(std::string_view text) {
  if (text.find('[') == std::string_view::npos || !text.ends_with(']')) return std::nullopt;
  text.remove_suffix(1);
  const std::string_view name = Trim(TakeUntil(text, "["));
  return Subscripted{name, Trim(text)};
}

std::optional<Word> ParseNumber(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  if (is_negative) text.remove_prefix(1);
  const bool is_hexadecimal = text.starts_with("0x") || text.starts_with("0X");
  if (is_hexadecimal) text.remove_prefix(2);
  Word value = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), value, is_hexadecimal ? 16 : 10);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  if (is_negative && value > Word{1} << 63) return std::nullopt;
  return is_negative ? -value : value;
}

bool IsIdentifier(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameBytes && !absl::ascii_isdigit(text.front()) &&
         std::ranges::all_of(text, [](char c) { return absl::ascii_isalnum(c) || c == '_'; });
}

bool AreSimilarNames(std::string_view left, std::string_view right) {
  // One row of the Levenshtein matrix.
  std::vector<size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : left) {
    size_t diagonal = distances[0]++;
    for (size_t index = 0; index < right.size(); ++index) {
      const size_t substitution =
          diagonal + (absl::ascii_tolower(character) == absl::ascii_tolower(right[index]) ? 0 : 1);
      diagonal = distances[index + 1];
      distances[index + 1] = std::min({substitution, diagonal + 1, distances[index] + 1});
    }
  }
  return distances.back() <= 2 && 2 * distances.back() < std::max(left.size(), right.size());
}

std::string_view TakeWord(std::string_view& text) {
  text = Trim(text);
  const std::string_view word = TakeUntil(text, kWhitespace);
  text = Trim(text);
  return word;
}

std::string Quote(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 48;
  return fmt::format("'{}{}'", absl::CHexEscape(std::string(text.substr(0, kMaxQuotedBytes))),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

}  // namespace capsule::isa
