// Finds where each memcached command ends and which items it may change. It does no I/O.
//
// The origin decides what a command means, so most commands reach it unchanged. Clients share
// origin connections, so a command that the origin might end elsewhere is answered here instead.
#pragma once

#include <absl/status/statusor.h>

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
  // Passed to the origin. It may change every item, now and later if `has_flush_time`.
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
  // A line for each item, and one more.
  kDump,
  // Lines for as long as the connection lasts, unless the first is an error.
  kStream,
  kBinary,
};

// How many replies a command gets. A reply is one line, with its data block if it has one.
enum class ReplyCount : uint8_t { kAny, kAtMostOne, kOne };

// What a command does to the recache token, which the first meta get of a stale item receives.
enum class RecacheEffect : uint8_t { kNone, kOffersToken, kRemovesToken };

// How the origin parses a line.
enum class Dialect : uint8_t {
  // It ignores leading spaces, ends a line at a NUL, and takes the data block of an invalid store
  // command for further commands.
  kLenient,
  // From memcached 1.6.40. It does none of that, if the size of the data block is valid.
  kStrict,
};

// The views point into the parser's input.
struct Command {
  CommandKind kind = CommandKind::kLocal;
  ReplyFormat reply_format = ReplyFormat::kSharedText;
  ReplyCount reply_count = ReplyCount::kAny;
  RecacheEffect recache_effect = RecacheEffect::kNone;
  // The whole command, with its line ending and data block.
  std::string_view bytes{};
  // The keys of a read, separated by spaces and ending with a key. For other commands one key or
  // none.
  std::string_view keys{};
  // The first argument of gat and gats.
  std::string_view exptime{};
  // A line without its ending. Empty for a command with "noreply".
  std::string_view reply{};
  // The reply to a dump that follows a command whose reply is unsent.
  std::string_view pipelining_error{};
  bool with_cas = false;
  // It is a meta get with the flag v.
  bool returns_value = false;
  bool is_key_base64 = false;
  // It is sent to the origin without other commands.
  bool is_alone = false;
  bool resets_stats = false;
  // It is `stats conns` or `watch connevents`.
  bool shows_connections = false;
  bool has_flush_time = false;
  // Of the data block of kOversizedStore, which follows `bytes`.
  size_t skipped_byte_count = 0;
};

// Removes the first command of the text protocol from `input`. Returns nothing, and leaves `input`,
// if it is incomplete.
std::optional<Command> ParseCommand(std::string_view& input, Dialect dialect = Dialect::kLenient);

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

// For a reply that its request cannot have. It quotes nothing, because that may be another
// client's data.
absl::Status MakeMismatchError();

// Returns the size of the reply at the start of `input`: a line of `line_size` bytes, `data_size`
// bytes and a line ending. Returns 0 if it is incomplete.
absl::StatusOr<size_t> FindDataEnd(std::string_view input, size_t line_size, size_t data_size);

// Absent unless all of `token` is a decimal number that Integer can hold.
template <typename Integer>
std::optional<Integer> ParseInteger(std::string_view token) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(token.data(), token.data() + token.size(), value);
  if (error != std::errc() || end != token.data() + token.size()) return std::nullopt;
  return value;
}

}  // namespace capsule::memcached
