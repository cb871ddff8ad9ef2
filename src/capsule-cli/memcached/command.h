// Finds where each memcached command ends and which items it may change. It does no I/O.
//
// The origin decides what a command means, so most commands reach it unchanged. Clients share
// origin connections, so a command that the origin might end elsewhere is answered here instead.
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
  // gat and gats.
  kReadAndTouch,
  // Passed to the origin. It may change the item of `keys`.
  kRelay,
  // Passed to the origin. It may change every item, now and at `flush_time`.
  kFlush,
  // A store command whose data is not buffered but skipped. It is answered with `reply`, and the
  // item
  // of `keys` is deleted, as at the origin.
  kOversizedStore,
  // stats capsule.
  kCacheStats,
  // Answered with `reply`, and not passed to the origin.
  kLocal,
  // Ends the connection.
  kClose,
};

// How the origin answers a command that is passed to it. All but kSharedText need a connection that
// no other client uses.
enum class ReplyFormat : uint8_t {
  // Lines and data blocks.
  kSharedText,
  // The same, but the lines may quote binary keys, or the connection may end.
  kText,
  // Lines that start with "key=", and one more.
  kDump,
  // Lines for as long as the connection lasts, unless the first is an error.
  kStream,
  kBinary,
};

// The views point into the parser's input.
struct Command {
  CommandKind kind = CommandKind::kLocal;
  ReplyFormat reply_format = ReplyFormat::kSharedText;
  // The whole command, with its line ending and data block.
  std::string_view bytes{};
  // The keys of a read, separated by spaces and ending with a key. For other commands one key or
  // none.
  std::string_view keys{};
  // The first argument of gat and gats.
  std::string_view exptime{};
  // A line without its ending. Empty for a command with "noreply".
  std::string_view reply{};
  bool with_cas = false;
  bool is_key_base64 = false;
  // It is sent to the origin without other commands.
  bool is_alone = false;
  bool resets_stats = false;
  // It is `stats conns` or `watch connevents`.
  bool shows_connections = false;
  int64_t flush_time = 0;
  // Of the data block of kOversizedStore, which follows `bytes`.
  size_t skipped_byte_count = 0;
};

// Removes the first command of the text protocol from `input`. Returns nothing, and leaves `input`,
// if it is incomplete.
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
