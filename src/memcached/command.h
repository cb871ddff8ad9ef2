// The parser of the memcached text protocol. It does no I/O.
#pragma once

#include <absl/status/status.h>

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace capsule::memcached {

inline constexpr size_t kMaxKeyBytes = 250;
inline constexpr size_t kMaxLineBytes = size_t{1} << 20;
inline constexpr size_t kMaxItemBytes = size_t{64} << 20;

enum class CommandKind : uint8_t {
  // get and gets.
  kRead,
  // set, add, replace, append, prepend, cas, delete, incr, decr and touch.
  kWrite,
  // gat and gats.
  kReadAndTouch,
  kFlush,
  // version and verbosity, which change no item.
  kPassThrough,
  kStats,
  // Answered with `error`, and not passed to the origin.
  kInvalid,
  // Ends the connection, after `error` if there is one. The rest of the input cannot be framed.
  kClose,
};

// The views point into the parser's input. The origin answers `line` and `data` of a kWrite, kFlush
// or kPassThrough command with exactly one line.
struct Command {
  CommandKind kind = CommandKind::kInvalid;
  // Without "noreply" and the line ending.
  std::string_view line{};
  // The data block with its CRLF.
  std::string_view data{};
  // The keys that the command reads or changes, separated by spaces. It ends with a key.
  std::string_view keys{};
  // The first argument of gat and gats.
  std::string_view exptime{};
  std::string_view error{};
  bool with_cas = false;
  bool noreply = false;
  // The argument of flush_all.
  int64_t flush_time = 0;
};

// Removes the first command from `input`. Returns nothing, and leaves `input`, if it is incomplete.
std::optional<Command> ParseCommand(std::string_view& input);

// Removes the first token from `text`. Empty when only spaces remain.
inline std::string_view TakeToken(std::string_view& text) {
  const char* begin = text.begin();
  while (begin != text.end() && *begin == ' ') ++begin;
  const char* end = begin;
  while (end != text.end() && *end != ' ') ++end;
  text = {end, text.end()};
  return {begin, end};
}

// For a `line` from the origin that the protocol does not allow.
absl::Status MakeReplyError(std::string_view line);

// Absent unless all of `token` is a decimal number that Integer can hold.
template <typename Integer>
std::optional<Integer> ParseInteger(std::string_view token) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(token.data(), token.data() + token.size(), value);
  if (error != std::errc() || end != token.data() + token.size()) return std::nullopt;
  return value;
}

}  // namespace capsule::memcached
