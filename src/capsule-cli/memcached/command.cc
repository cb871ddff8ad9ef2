#include "memcached/command.h"

#include <absl/strings/ascii.h>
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
constexpr size_t kMaxStrictSizeDigits = 11;

// The first tokens of a line. No valid command but a read has as many.
struct Tokens {
  Tokens(std::string_view line, Dialect dialect) : is_strict(dialect == Dialect::kStrict) {
    while (count < items.size() && !(items[count] = TakeToken(line)).empty()) ++count;
  }

  bool HasNoreply() const { return items[count - 1] == "noreply"; }
  std::span<const std::string_view> GetFlags() const {
    return std::span(items).first(count).subspan(std::min<size_t>(count, items[0] == "ms" ? 3 : 2));
  }
  bool HasFlag(char flag) const {
    return std::ranges::any_of(GetFlags(),
                               [=](std::string_view token) { return token[0] == flag; });
  }
  // The origin sends some errors despite "noreply" or the flag q.
  ReplyCount GetReplyCount() const {
    const bool may_be_quiet = HasNoreply() || HasFlag('q') || count > kMaxMetaTokenCount;
    return may_be_quiet ? ReplyCount::kAtMostOne : ReplyCount::kOne;
  }

  const bool is_strict;
  std::array<std::string_view, kMaxMetaTokenCount + 1> items;
  size_t count = 0;
};

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

bool IsRead(std::string_view line) {
  return IsOneOf(TakeToken(line), {"get", "gets", "gat", "gats", "bget"});
}

// A lenient origin uses the C library, which accepts a sign and white space before a number. It
// ignores what follows white space, and refuses an unsigned number only if a minus sign wrapped it.
template <typename Integer>
std::optional<Integer> ParseArgument(std::string_view token) {
  if (const auto number = ParseInteger<Integer>(token)) return number;
  const std::string text(token);
  char* end = nullptr;
  errno = 0;
  const Integer number = std::is_signed_v<Integer> ? std::strtoll(text.c_str(), &end, 10)
                                                   : std::strtoull(text.c_str(), &end, 10);
  const bool is_wrapped =
      std::cmp_greater(number, INT64_MAX) && text.find('-') != std::string::npos;
  if (errno != 0 || end == text.c_str() || (*end != 0 && !absl::ascii_isspace(*end)) ||
      is_wrapped) {
    return std::nullopt;
  }
  return number;
}

Command MakeLocal(std::string_view reply, bool noreply = false) {
  return {.reply = noreply ? "" : reply};
}

Command MakeRelay(ReplyFormat reply_format) {
  return {.kind = CommandKind::kRelay, .reply_format = reply_format, .is_alone = true};
}

// Whether the origin may refuse the line without a reply, and keep the item.
bool MayFailSilently(const Tokens& tokens) {
  if (!tokens.HasNoreply()) return false;
  if (tokens.items[0] == "delete") return tokens.count != 3;
  return tokens.items[0] != "set" || tokens.count != 6 ||
         !ParseInteger<uint32_t>(tokens.items[2]) || !ParseInteger<int32_t>(tokens.items[3]);
}

Command MakeItemCommand(const Tokens& tokens) {
  Command command = {
      .kind = CommandKind::kRelay, .reply_count = tokens.GetReplyCount(), .keys = tokens.items[1]};
  if (IsOneOf(tokens.items[0], {"md", "ms"}) && tokens.HasFlag('I')) {
    command.recache_effect = RecacheEffect::kOffersToken;
  } else if (IsOneOf(tokens.items[0],
                     {"set", "add", "cas", "replace", "delete", "mg", "md", "ms"}) &&
             !MayFailSilently(tokens)) {
    command.recache_effect = RecacheEffect::kRemovesToken;
  }
  return command;
}

Command ParseRead(std::string_view line, Dialect dialect) {
  std::string_view keys = line;
  const std::string_view name = TakeToken(keys);
  const bool touches = name.starts_with("gat");
  if (dialect == Dialect::kStrict && Tokens(line, dialect).count < (touches ? 3 : 2)) {
    return MakeLocal(kBadFormat);
  }
  if (keys.find_first_not_of(' ') == std::string_view::npos) return MakeLocal(kUnknownCommand);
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
  const int64_t data_size =
      (tokens.is_strict ? ParseInteger<int64_t>(size_token) : ParseArgument<int64_t>(size_token))
          .value_or(-1);
  const bool is_size_valid = data_size >= 0 && data_size <= INT32_MAX - 2;
  if (tokens.is_strict && (!is_size_valid || size_token.size() > kMaxStrictSizeDigits)) {
    // Some versions close the connection after the error.
    return MakeRelay(ReplyFormat::kText);
  }
  if (!is_size_valid || (!tokens.is_strict && command.keys.size() > kMaxKeyBytes)) {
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
  if (command.recache_effect == RecacheEffect::kRemovesToken &&
      !rest.substr(0, block_size).ends_with("\r\n")) {
    command.recache_effect = RecacheEffect::kNone;
  }
  rest.remove_prefix(block_size);
  return command;
}

std::optional<Command> ParseStore(const Tokens& tokens, std::string_view& rest) {
  if (tokens.is_strict) {
    return TakeDataBlock(MakeItemCommand(tokens), tokens, tokens.items[4], rest);
  }
  const size_t count = tokens.items[0] == "cas" ? 6 : 5;
  if (tokens.count != count && tokens.count != count + 1) return MakeLocal(kUnknownCommand);
  if (!ParseArgument<uint64_t>(tokens.items[2]) || !ParseArgument<int64_t>(tokens.items[3]) ||
      (count == 6 && !ParseArgument<uint64_t>(tokens.items[5]))) {
    return MakeLocal(kBadFormat, tokens.HasNoreply());
  }
  return TakeDataBlock(MakeItemCommand(tokens), tokens, tokens.items[4], rest);
}

std::optional<Command> ParseMeta(const Tokens& tokens, std::string_view& rest) {
  const auto is_valid_flag = [](std::string_view flag) {
    return absl::ascii_isdigit(flag[0]) || (flag[0] >= 'A' && flag[0] <= 'z');
  };
  if (tokens.is_strict && !std::ranges::all_of(tokens.GetFlags(), is_valid_flag)) {
    return MakeRelay(ReplyFormat::kText);
  }
  Command command = MakeItemCommand(tokens);
  // Flags beyond the limit are unknown.
  const bool has_unknown_flags = tokens.count > kMaxMetaTokenCount;
  command.returns_value = tokens.items[0] == "mg" && tokens.HasFlag('v');
  if (tokens.HasFlag('b')) {
    const std::string encoded(command.keys);
    std::string key;
    command.is_key_base64 =
        absl::Base64Unescape(encoded, &key) && absl::Base64Escape(key) == encoded;
    command.is_alone =
        key.find('\n') != std::string::npos && (tokens.HasFlag('k') || tokens.items[0] == "me");
    if (command.is_alone) command.reply_format = ReplyFormat::kText;
  }
  // The origin's decoder is more tolerant, so the key is unknown.
  if (has_unknown_flags || (tokens.HasFlag('b') && !command.is_key_base64)) {
    command = {
        .kind = CommandKind::kFlush, .reply_format = ReplyFormat::kText, .keys = command.keys};
  }
  if (tokens.items[0] != "ms" || tokens.count == 1) return command;
  if (tokens.count > kMaxMetaTokenCount) return MakeLocal("CLIENT_ERROR options flags too long");
  return TakeDataBlock(command, tokens, tokens.items[2], rest);
}

Command ParseStats(const Tokens& tokens) {
  if (tokens.items[1] == "capsule") return {.kind = CommandKind::kCacheStats};
  // Others may be, or abbreviate, "cachedump" and "detail".
  const bool has_keys = !IsOneOf(
      tokens.items[1], {"", "conns", "extstore", "items", "reset", "settings", "sizes", "slabs"});
  Command command = MakeRelay(has_keys ? ReplyFormat::kText : ReplyFormat::kSharedText);
  command.resets_stats = tokens.items[1] == "reset";
  command.shows_connections = tokens.items[1] == "conns";
  return command;
}

Command ParseCrawler(const Tokens& tokens) {
  // A strict origin accepts abbreviations.
  const bool is_metadump = std::string_view("metadump").starts_with(tokens.items[1]);
  if (tokens.count != 3 ||
      (!is_metadump && !std::string_view("mgdump").starts_with(tokens.items[1]))) {
    return MakeRelay(ReplyFormat::kText);
  }
  Command command = MakeRelay(ReplyFormat::kDump);
  command.pipelining_error = is_metadump ? "ERROR cannot pipeline other commands before metadump"
                                         : "ERROR cannot pipeline other commands before mgdump";
  return command;
}

std::optional<Command> ParseLine(std::string_view line, Dialect dialect, std::string_view& rest) {
  const Tokens tokens(line, dialect);
  const std::string_view name = tokens.items[0];
  if (IsOneOf(name, {"set", "add", "replace", "append", "prepend", "cas"})) {
    return ParseStore(tokens, rest);
  }
  if (IsOneOf(name, {"delete", "incr", "decr", "touch"})) return MakeItemCommand(tokens);
  if (IsOneOf(name, {"mg", "ms", "md", "ma", "me"})) return ParseMeta(tokens, rest);
  if (name == "mn") return MakeLocal("MN");
  if (name == "flush_all") {
    return Command{.kind = CommandKind::kFlush,
                   .reply_count = tokens.GetReplyCount(),
                   .has_flush_time = !IsOneOf(tokens.items[1], {"", "0", "noreply"})};
  }
  if (name == "stats") return ParseStats(tokens);
  if (name == "lru_crawler") return ParseCrawler(tokens);
  if (name == "watch") {
    Command command = MakeRelay(ReplyFormat::kStream);
    command.shows_connections = std::ranges::count(tokens.items, "connevents") > 0;
    return command;
  }
  if (IsOneOf(name, {"version", "verbosity"})) return MakeRelay(ReplyFormat::kSharedText);
  if (IsOneOf(name, {"cache_memlimit", "extstore", "lru", "refresh_certs", "shutdown", "slabs"})) {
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

absl::Status MakeMismatchError() {
  return absl::InternalError("a reply from the origin does not match its request");
}

absl::StatusOr<size_t> FindDataEnd(std::string_view input, size_t line_size, size_t data_size) {
  const size_t reply_size = line_size + data_size + 2;
  if (input.size() < reply_size) return 0;
  if (!input.substr(0, reply_size).ends_with("\r\n")) return MakeMismatchError();
  return reply_size;
}

std::optional<Command> ParseCommand(std::string_view& input, Dialect dialect) {
  const size_t length = input.substr(0, kMaxLineBytes).find('\n');
  if (length == std::string_view::npos) {
    if (input.size() <= (IsRead(input) ? kMaxLineBytes : kMaxRelayedLineBytes)) return std::nullopt;
    return Command{.kind = CommandKind::kClose};
  }
  std::string_view line = input.substr(0, length);
  if (line.ends_with('\r')) line.remove_suffix(1);
  if (dialect == Dialect::kLenient) line = line.substr(0, line.find('\0'));
  std::string_view rest = input.substr(length + 1);
  std::optional<Command> command;
  if (dialect == Dialect::kStrict && (length < 3 || line.starts_with(' ')) &&
      length <= kMaxRelayedLineBytes &&
      !IsOneOf(Tokens(line, dialect).items[0], {"flush_all", "lru_crawler"})) {
    // The origin takes it for no command on an item.
    command = MakeRelay(ReplyFormat::kText);
  } else if (IsRead(line)) {
    command = ParseRead(line, dialect);
  } else if (length <= kMaxRelayedLineBytes) {
    command = ParseLine(line, dialect, rest);
  } else {
    std::string_view no_data;
    command = ParseLine(line, dialect, no_data);
    if (!command || command->kind < CommandKind::kCacheStats) command = MakeLocal(kBadFormat);
  }
  if (!command) return std::nullopt;
  command->bytes = input.substr(0, input.size() - rest.size());
  input = rest;
  return command;
}

}  // namespace capsule::memcached
