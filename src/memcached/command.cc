#include "memcached/command.h"

#include <algorithm>
#include <array>

#include "base/status.h"

namespace capsule::memcached {
namespace {

constexpr std::string_view kUnknownCommand = "ERROR";
constexpr std::string_view kBadFormat = "CLIENT_ERROR bad command line format";
// The origin closes its connection, which other clients share, at a longer line.
constexpr size_t kMaxRelayedLineBytes = 1024;
constexpr char kBinaryProtocolMagic = '\x80';

// The first tokens of a line. No command but a read has more.
struct Tokens {
  explicit Tokens(std::string_view line) {
    while (count < items.size() && !(items[count] = TakeToken(line)).empty()) ++count;
  }

  std::array<std::string_view, 8> items{};
  size_t count = 0;
};

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

Command MakeInvalid(std::string_view error) { return {.error = error}; }
Command MakeClose(std::string_view error) { return {.kind = CommandKind::kClose, .error = error}; }

// Sets the kind of a command that has from `min_count` to `max_count` tokens before "noreply", and
// removes that from `tokens`.
Command MakeCommand(CommandKind kind, Tokens& tokens, size_t min_count, size_t max_count) {
  const bool noreply = tokens.count > min_count && tokens.items[tokens.count - 1] == "noreply";
  if (noreply) --tokens.count;
  if (tokens.count < min_count || tokens.count > max_count) return MakeInvalid(kUnknownCommand);
  const std::string_view last = tokens.items[tokens.count - 1];
  // The origin would take this argument for the option, and not send the line that a batch expects.
  if (last == "noreply" && tokens.count > (kind == CommandKind::kWrite ? 2 : 1)) {
    return {.error = kBadFormat, .noreply = true};
  }
  Command command = {
      .kind = kind, .line = {tokens.items[0].begin(), last.end()}, .noreply = noreply};
  if (kind == CommandKind::kWrite) command.keys = tokens.items[1];
  if (command.keys.size() > kMaxKeyBytes) return {.error = kBadFormat, .noreply = noreply};
  return command;
}

Command ParseRead(std::string_view line) {
  std::string_view keys = line;
  const std::string_view name = TakeToken(keys);
  const bool touches = name.starts_with("gat");
  const std::string_view exptime = touches ? TakeToken(keys) : "";
  if (touches && (exptime.size() > kMaxKeyBytes || !ParseInteger<int32_t>(exptime))) {
    return MakeInvalid("CLIENT_ERROR invalid exptime argument");
  }
  size_t longest = 0;
  for (std::string_view rest = keys; !rest.empty();) {
    longest = std::max(longest, TakeToken(rest).size());
  }
  if (longest == 0) return MakeInvalid(kUnknownCommand);
  if (longest > kMaxKeyBytes) return MakeInvalid(kBadFormat);
  return {.kind = touches ? CommandKind::kReadAndTouch : CommandKind::kRead,
          .line = line,
          .keys = keys.substr(0, keys.find_last_not_of(' ') + 1),
          .exptime = exptime,
          .with_cas = name.ends_with('s')};
}

// The origin skips the data block only after a valid line, so every field is checked here.
std::optional<Command> ParseStore(Tokens tokens, std::string_view& rest) {
  const size_t count = tokens.items[0] == "cas" ? 6 : 5;
  Command command = MakeCommand(CommandKind::kWrite, tokens, count, count);
  if (command.error == kUnknownCommand) return command;
  const std::optional<uint32_t> byte_count = ParseInteger<uint32_t>(tokens.items[4]);
  if (!byte_count) return Command{.error = kBadFormat, .noreply = command.noreply};
  if (*byte_count > kMaxItemBytes) return MakeClose("SERVER_ERROR object too large for cache");
  if (rest.size() < *byte_count + 2) return std::nullopt;
  command.data = rest.substr(0, *byte_count + 2);
  rest.remove_prefix(command.data.size());
  if (!ParseInteger<uint32_t>(tokens.items[2]) || !ParseInteger<int64_t>(tokens.items[3]) ||
      (count == 6 && !ParseInteger<uint64_t>(tokens.items[5]))) {
    return Command{.error = kBadFormat, .noreply = command.noreply};
  }
  if (!command.data.ends_with("\r\n")) {
    return Command{.error = "CLIENT_ERROR bad data chunk", .noreply = command.noreply};
  }
  return command;
}

Command ParseFlush(Tokens tokens) {
  Command command = MakeCommand(CommandKind::kFlush, tokens, 1, 2);
  if (command.kind != CommandKind::kFlush || tokens.count == 1) return command;
  const std::optional<int32_t> time = ParseInteger<int32_t>(tokens.items[1]);
  if (!time) return {.error = "CLIENT_ERROR invalid exptime argument", .noreply = command.noreply};
  command.flush_time = *time;
  return command;
}

std::optional<Command> ParseLine(std::string_view line, std::string_view& rest) {
  // The origin ends a line at a NUL, so it would see another key than the cache does.
  if (line.find('\0') != std::string_view::npos) return MakeClose(kBadFormat);
  std::string_view arguments = line;
  const std::string_view name = TakeToken(arguments);
  if (IsOneOf(name, {"get", "gets", "gat", "gats"})) return ParseRead(line);
  if (line.size() > kMaxRelayedLineBytes) return MakeClose("CLIENT_ERROR line too long");
  Tokens tokens(line);
  if (IsOneOf(name, {"set", "add", "replace", "append", "prepend", "cas"})) {
    return ParseStore(tokens, rest);
  }
  if (name == "delete") return MakeCommand(CommandKind::kWrite, tokens, 2, 3);
  if (IsOneOf(name, {"incr", "decr", "touch"})) {
    return MakeCommand(CommandKind::kWrite, tokens, 3, 3);
  }
  if (name == "flush_all") return ParseFlush(tokens);
  if (name == "verbosity") return MakeCommand(CommandKind::kPassThrough, tokens, 1, 2);
  if (name == "version") return Command{.kind = CommandKind::kPassThrough, .line = name};
  if (name == "stats") return Command{.kind = CommandKind::kStats, .line = line};
  if (name == "quit") return MakeClose("");
  if (name == "ms") return MakeClose("CLIENT_ERROR meta commands are not supported");
  return MakeInvalid(kUnknownCommand);
}

}  // namespace

absl::Status MakeReplyError(std::string_view line) {
  return MakeError(absl::StatusCode::kInternal, "unexpected reply from the origin: {}",
                   line.substr(0, 80));
}

std::optional<Command> ParseCommand(std::string_view& input) {
  if (input.starts_with(kBinaryProtocolMagic)) {
    return MakeClose("CLIENT_ERROR the binary protocol is not supported");
  }
  const size_t length = input.substr(0, kMaxLineBytes).find('\n');
  if (length == std::string_view::npos) {
    if (input.size() >= kMaxLineBytes) return MakeClose("CLIENT_ERROR line too long");
    return std::nullopt;
  }
  std::string_view line = input.substr(0, length);
  if (line.ends_with('\r')) line.remove_suffix(1);
  std::string_view rest = input.substr(length + 1);
  std::optional<Command> command = ParseLine(line, rest);
  if (command) input = rest;
  return command;
}

}  // namespace capsule::memcached
