#include "memcached/command.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/status.h"

namespace capsule::memcached {
namespace {

constexpr std::string_view kUnknownCommand = "ERROR";
constexpr std::string_view kBadFormat = "CLIENT_ERROR bad command line format";
// The origin closes a connection when it has this much of a line that is not a read, without its
// end.
constexpr size_t kMaxRelayedLineBytes = 2048;
constexpr size_t kMaxMetaTokenCount = 19;

// The first tokens of a line. No valid command but a read has as many.
struct Tokens {
  explicit Tokens(std::string_view line) {
    while (count < items.size() && !(items[count] = TakeToken(line)).empty()) ++count;
  }

  bool HasNoreply() const { return items[count - 1] == "noreply"; }

  std::array<std::string_view, kMaxMetaTokenCount + 1> items;
  size_t count = 0;
};

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

bool IsRead(std::string_view line) {
  return IsOneOf(TakeToken(line), {"get", "gets", "gat", "gats", "bget"});
}

// The origin also accepts a plus sign.
template <typename Integer>
std::optional<Integer> ParseArgument(std::string_view token) {
  if (token.starts_with('+') && !token.starts_with("+-")) token.remove_prefix(1);
  return ParseInteger<Integer>(token);
}

Command MakeLocal(std::string_view reply, bool noreply = false) {
  return {.reply = noreply ? "" : reply};
}

Command MakeRelay(ReplyFormat reply_format) {
  return {.kind = CommandKind::kRelay, .reply_format = reply_format, .is_alone = true};
}

Command ParseRead(std::string_view line) {
  std::string_view keys = line;
  const std::string_view name = TakeToken(keys);
  if (keys.find_first_not_of(' ') == std::string_view::npos) return MakeLocal(kUnknownCommand);
  const bool touches = name.starts_with("gat");
  const std::string_view exptime = touches ? TakeToken(keys) : "";
  if (touches && (exptime.size() > kMaxKeyBytes || !ParseArgument<int64_t>(exptime))) {
    return MakeLocal("CLIENT_ERROR invalid exptime argument");
  }
  size_t longest = 0;
  for (std::string_view rest = keys; !rest.empty();) {
    longest = std::max(longest, TakeToken(rest).size());
  }
  if (longest == 0) return MakeLocal("END");
  // The origin reads and counts the keys before the long one, and then answers with an error.
  if (longest > kMaxKeyBytes && !touches &&
      keys.find(' ', keys.find_first_not_of(' ')) <= kMaxKeyBytes + 1) {
    return MakeRelay(ReplyFormat::kText);
  }
  if (longest > kMaxKeyBytes) return MakeLocal(kBadFormat);
  return {.kind = touches ? CommandKind::kReadAndTouch : CommandKind::kRead,
          .keys = keys.substr(0, keys.find_last_not_of(' ') + 1),
          .exptime = exptime,
          .with_cas = name.ends_with('s')};
}

// Completes `command`, whose line is valid up to `size_token`, with its data block from `rest`.
// After an invalid line the origin takes the data for further commands, and so does this.
std::optional<Command> TakeDataBlock(Command command, const Tokens& tokens,
                                     std::string_view size_token, std::string_view& rest) {
  const bool noreply = tokens.items[0] != "ms" && tokens.HasNoreply();
  const int32_t data_size = ParseArgument<int32_t>(size_token).value_or(-1);
  if (data_size < 0 || data_size > INT32_MAX - 2 || command.keys.size() > kMaxKeyBytes) {
    return MakeLocal(kBadFormat, noreply);
  }
  const size_t block_size = static_cast<size_t>(data_size) + 2;
  if (block_size > kMaxItemBytes + 2) {
    const bool deletes_item = IsOneOf(tokens.items[0], {"set", "ms"});
    return Command{.kind = CommandKind::kOversizedStore,
                   .keys = deletes_item && command.kind == CommandKind::kRelay ? command.keys : "",
                   .reply = noreply ? "" : "SERVER_ERROR object too large for cache",
                   .is_key_base64 = command.is_key_base64,
                   .skipped_byte_count = block_size};
  }
  if (rest.size() < block_size) return std::nullopt;
  rest.remove_prefix(block_size);
  return command;
}

std::optional<Command> ParseStore(const Tokens& tokens, std::string_view& rest) {
  const size_t count = tokens.items[0] == "cas" ? 6 : 5;
  if (tokens.count != count && tokens.count != count + 1) return MakeLocal(kUnknownCommand);
  if (!ParseArgument<uint64_t>(tokens.items[2]) || !ParseArgument<int64_t>(tokens.items[3]) ||
      (count == 6 && !ParseArgument<uint64_t>(tokens.items[5]))) {
    return MakeLocal(kBadFormat, tokens.HasNoreply());
  }
  return TakeDataBlock({.kind = CommandKind::kRelay, .keys = tokens.items[1]}, tokens,
                       tokens.items[4], rest);
}

std::optional<Command> ParseMeta(const Tokens& tokens, std::string_view& rest) {
  Command command = {.kind = CommandKind::kRelay, .keys = tokens.items[1]};
  if (std::ranges::any_of(std::span(tokens.items).subspan(2),
                          [](std::string_view flag) { return flag.starts_with('b'); })) {
    const std::string encoded(command.keys);
    std::string key;
    command.is_key_base64 =
        absl::Base64Unescape(encoded, &key) && absl::Base64Escape(key) == encoded;
    // The origin's decoder is more tolerant, so the key is unknown.
    if (!command.is_key_base64) command.kind = CommandKind::kFlush;
  }
  if (tokens.items[0] != "ms" || tokens.count == 1) return command;
  if (tokens.count > kMaxMetaTokenCount) return MakeLocal("CLIENT_ERROR options flags too long");
  return TakeDataBlock(command, tokens, tokens.items[2], rest);
}

Command ParseStats(const Tokens& tokens) {
  if (tokens.items[1] == "capsule") return {.kind = CommandKind::kCacheStats};
  const bool has_keys = IsOneOf(tokens.items[1], {"cachedump", "detail"});
  Command command = MakeRelay(has_keys ? ReplyFormat::kText : ReplyFormat::kSharedText);
  command.resets_stats = tokens.items[1] == "reset";
  command.shows_connections = tokens.items[1] == "conns";
  return command;
}

std::optional<Command> ParseLine(std::string_view line, std::string_view& rest) {
  const Tokens tokens(line);
  const std::string_view name = tokens.items[0];
  if (IsOneOf(name, {"set", "add", "replace", "append", "prepend", "cas"})) {
    return ParseStore(tokens, rest);
  }
  if (IsOneOf(name, {"delete", "incr", "decr", "touch"})) {
    return Command{.kind = CommandKind::kRelay, .keys = tokens.items[1]};
  }
  if (IsOneOf(name, {"mg", "ms", "md", "ma", "me"})) return ParseMeta(tokens, rest);
  if (name == "mn") return MakeLocal("MN");
  if (name == "flush_all") {
    // The origin converts it like this.
    const int64_t time = std::strtol(std::string(tokens.items[1]).c_str(), nullptr, 10);
    return Command{.kind = CommandKind::kFlush, .flush_time = static_cast<int32_t>(time)};
  }
  if (name == "stats") return ParseStats(tokens);
  if (name == "lru_crawler" && tokens.items[1] == "metadump") return MakeRelay(ReplyFormat::kDump);
  if (name == "watch") {
    Command command = MakeRelay(ReplyFormat::kStream);
    command.shows_connections = std::ranges::count(tokens.items, "connevents") > 0;
    return command;
  }
  if (IsOneOf(name, {"version", "verbosity"})) return MakeRelay(ReplyFormat::kSharedText);
  if (IsOneOf(name, {"cache_memlimit", "extstore", "lru", "lru_crawler", "refresh_certs",
                     "shutdown", "slabs"})) {
    return MakeRelay(ReplyFormat::kText);
  }
  // A web page must not be able to send commands in the body of a request.
  if (name == "quit" || line.substr(line.rfind(' ') + 1).starts_with("HTTP/")) {
    return Command{.kind = CommandKind::kClose};
  }
  return MakeLocal(kUnknownCommand);
}

}  // namespace

absl::Status MakeReplyError(std::string_view line) {
  return MakeError(absl::StatusCode::kInternal, "unexpected reply from the origin: {}",
                   line.substr(0, 80));
}

std::optional<Command> ParseCommand(std::string_view& input) {
  const size_t length = input.substr(0, kMaxLineBytes).find('\n');
  if (length == std::string_view::npos) {
    if (input.size() <= (IsRead(input) ? kMaxLineBytes : kMaxRelayedLineBytes)) return std::nullopt;
    return Command{.kind = CommandKind::kClose};
  }
  std::string_view line = input.substr(0, length);
  if (line.ends_with('\r')) line.remove_suffix(1);
  // The origin ends a line at a NUL.
  line = line.substr(0, line.find('\0'));
  std::string_view rest = input.substr(length + 1);
  std::optional<Command> command;
  if (IsRead(line)) {
    command = ParseRead(line);
  } else if (length <= kMaxRelayedLineBytes) {
    command = ParseLine(line, rest);
  } else {
    std::string_view no_data;
    command = ParseLine(line, no_data);
    if (!command || command->kind < CommandKind::kCacheStats) command = MakeLocal(kBadFormat);
  }
  if (!command) return std::nullopt;
  command->bytes = input.substr(0, input.size() - rest.size());
  input = rest;
  return command;
}

}  // namespace capsule::memcached
