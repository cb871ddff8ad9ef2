#include "memcached/session.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "base/status.h"

namespace capsule::memcached {
namespace {

// The requests of a batch of reads, and the replies to a batch of writes, fit the socket buffers.
// Otherwise this thread and the origin could both block in a send.
constexpr size_t kMaxBatchSize = 128;
constexpr size_t kFlushThresholdBytes = size_t{256} << 10;
// memcached takes a larger time for a Unix time.
constexpr int64_t kMaxRelativeTimeS = int64_t{30} * 24 * 3600;
// Covers the origin's coarse clock, and commands that it still executes after a connection failed.
constexpr std::chrono::seconds kSuspensionMargin{3};

void AppendLine(std::string& output, std::string_view line) { output.append(line).append("\r\n"); }

void AppendValue(std::string& output, const Lookup& lookup, std::string_view data, bool with_cas) {
  const auto append_number = [&](uint64_t number) {
    const fmt::format_int text(number);
    output.append(1, ' ').append(text.data(), text.size());
  };
  output.append("VALUE ").append(lookup.key);
  append_number(lookup.header.flags);
  append_number(data.size());
  if (with_cas) append_number(lookup.header.cas);
  AppendLine(output.append("\r\n"), data);
}

absl::Status MakeReplyError(std::string_view line) {
  return MakeError(absl::StatusCode::kInternal, "unexpected reply from the origin: {}",
                   line.substr(0, 80));
}

// Parses a token such as "f5".
template <typename Integer>
std::optional<Integer> TakeMetaFlag(std::string_view& line, char flag) {
  const std::string_view token = TakeToken(line);
  return token.starts_with(flag) ? ParseInteger<Integer>(token.substr(1)) : std::nullopt;
}

}  // namespace

absl::Status Session::Run() {
  while (true) {
    std::string_view input = client_.GetInput();
    commands_.clear();
    while (commands_.size() < kMaxBatchSize) {
      std::string_view rest = input;
      const std::optional<Command> command = ParseCommand(rest);
      if (!command || (!commands_.empty() && command->kind != commands_[0].kind)) break;
      commands_.push_back(*command);
      input = rest;
      if (command->kind != CommandKind::kRead && command->kind != CommandKind::kWrite) break;
    }
    if (commands_.empty()) {
      if (!client_.Flush().ok() || !client_.Receive().ok()) return absl::OkStatus();
      continue;
    }
    CAPSULE_RETURN_IF_ERROR(Execute(commands_));
    if (commands_[0].kind == CommandKind::kClose) return absl::OkStatus();
    client_.Consume(client_.GetInput().size() - input.size());
    CAPSULE_RETURN_IF_ERROR(FlushIfLarge());
  }
}

absl::Status Session::Execute(std::span<const Command> commands) {
  const Command& first = commands[0];
  switch (first.kind) {
    case CommandKind::kRead:
      return ExecuteReads(commands);
    case CommandKind::kWrite:
    case CommandKind::kReadAndTouch:
      return ExecuteWrites(commands);
    case CommandKind::kFlush:
      return ExecuteFlush(first);
    case CommandKind::kPassThrough:
      return Relay(commands);
    case CommandKind::kStats:
      return ExecuteStats(first);
    case CommandKind::kInvalid:
    case CommandKind::kClose:
      break;
  }
  if (!first.noreply && !first.error.empty()) AppendLine(client_.output(), first.error);
  return absl::OkStatus();
}

absl::Status Session::ExecuteReads(std::span<const Command> commands) {
  for (const Command& command : commands) {
    std::string_view keys = command.keys;
    for (std::string_view key = TakeToken(keys); !key.empty();) {
      lookups_.push_back({.key = key});
      key = TakeToken(keys);
      key_requests_.push_back({.with_cas = command.with_cas, .last = key.empty()});
      if (lookups_.size() == kMaxBatchSize) CAPSULE_RETURN_IF_ERROR(ResolveLookups());
    }
  }
  return lookups_.empty() ? absl::OkStatus() : ResolveLookups();
}

absl::Status Session::ResolveLookups() {
  cache_.LookUp(lookups_);
  for (const Lookup& lookup : lookups_) {
    // Only a meta get returns the remaining lifetime.
    if (!lookup.hit) origin_.output().append("mg ").append(lookup.key).append(" f c t v\r\n");
  }
  CAPSULE_RETURN_IF_ERROR(origin_.Flush());
  for (size_t index = 0; index < lookups_.size(); ++index) {
    Lookup& lookup = lookups_[index];
    std::string_view data = lookup.GetData();
    if (!lookup.hit) {
      CAPSULE_ASSIGN_OR_RETURN(data, ReadItem(lookup));
    }
    if (lookup.header.exists != 0) {
      AppendValue(client_.output(), lookup, data, key_requests_[index].with_cas);
    }
    if (key_requests_[index].last) AppendLine(client_.output(), "END");
    CAPSULE_RETURN_IF_ERROR(FlushIfLarge());
  }
  cache_.Flush();
  lookups_.clear();
  key_requests_.clear();
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> Session::ReadItem(Lookup& lookup) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string_view line, origin_.ReadLine());
  std::string_view fields = line;
  const std::string_view code = TakeToken(fields);
  if (code == "EN") {
    lookup.header.exists = 0;
    cache_.Fill(lookup, "", -1);
    return std::string_view();
  }
  const auto byte_count = ParseInteger<uint32_t>(TakeToken(fields));
  const auto flags = TakeMetaFlag<uint32_t>(fields, 'f');
  const auto cas = TakeMetaFlag<uint64_t>(fields, 'c');
  const auto ttl_s = TakeMetaFlag<int64_t>(fields, 't');
  if (code != "VA" || !byte_count || !flags || !cas || !ttl_s) return MakeReplyError(line);
  lookup.header.exists = 1;
  lookup.header.flags = *flags;
  lookup.header.cas = *cas;
  CAPSULE_ASSIGN_OR_RETURN(std::string_view data, origin_.ReadBytes(size_t{*byte_count} + 2));
  data.remove_suffix(2);
  // The origin computes an unsigned difference, which wraps if the item expires during the call.
  cache_.Fill(lookup, data, *ttl_s > INT32_MAX ? 0 : *ttl_s);
  return data;
}

absl::Status Session::ExecuteWrites(std::span<const Command> commands) {
  written_keys_.clear();
  for (const Command& command : commands) {
    std::string_view keys = command.keys;
    for (auto key = TakeToken(keys); !key.empty(); key = TakeToken(keys)) {
      written_keys_.push_back(key);
    }
  }
  cache_.BeginWrites(written_keys_);
  absl::Status status = Relay(commands);
  if (!status.ok()) shared_.coherence.SuspendFills(Clock::now() + kSuspensionMargin);
  cache_.EndWrites();
  return status;
}

absl::Status Session::ExecuteFlush(const Command& command) {
  shared_.coherence.BeginFlush();
  absl::Status status = Relay({&command, 1});
  if (command.flush_time > 0 || !status.ok()) {
    const int64_t start_s = command.flush_time > kMaxRelativeTimeS ? std::time(nullptr) : 0;
    const std::chrono::seconds delay(std::max<int64_t>(command.flush_time - start_s, 0));
    shared_.coherence.SuspendFills(Clock::now() + delay + kSuspensionMargin);
  }
  shared_.coherence.EndFlush();
  return status;
}

absl::Status Session::ExecuteStats(const Command& command) {
  std::string_view arguments = command.line;
  TakeToken(arguments);
  if (TakeToken(arguments) != "capsule") return Relay({&command, 1});
  fmt::format_to(std::back_inserter(client_.output()),
                 "STAT allocation {}\r\nSTAT epoch {}\r\nSTAT switch_hits {}\r\n"
                 "STAT switch_misses {}\r\nSTAT switch_fills {}\r\nEND\r\n",
                 FormatAllocationId(shared_.allocation.GetId()), shared_.allocation.GetEpoch(),
                 shared_.hit_count.load(), shared_.miss_count.load(), shared_.fill_count.load());
  return absl::OkStatus();
}

absl::Status Session::Relay(std::span<const Command> commands) {
  for (const Command& command : commands) {
    AppendLine(origin_.output(), command.line);
    origin_.output().append(command.data);
  }
  // The reply to this no-op proves that the origin has executed every command before it.
  AppendLine(origin_.output(), "mn");
  CAPSULE_RETURN_IF_ERROR(origin_.Flush());
  for (const Command& command : commands) {
    CAPSULE_RETURN_IF_ERROR(RelayReply(command, &command == &commands.back()));
  }
  return absl::OkStatus();
}

absl::Status Session::RelayReply(const Command& command, bool is_last) {
  while (true) {
    CAPSULE_ASSIGN_OR_RETURN(const std::string_view line, origin_.ReadLine());
    if (line == "MN") return is_last ? absl::OkStatus() : MakeReplyError(line);
    if (!command.noreply) AppendLine(client_.output(), line);
    if (!is_last) return absl::OkStatus();
    if (std::string_view fields = line; TakeToken(fields) == "VALUE") {
      TakeToken(fields);
      TakeToken(fields);
      const auto byte_count = ParseInteger<uint32_t>(TakeToken(fields));
      if (!byte_count) return MakeReplyError(line);
      CAPSULE_ASSIGN_OR_RETURN(const auto data, origin_.ReadBytes(size_t{*byte_count} + 2));
      client_.output().append(data);
      CAPSULE_RETURN_IF_ERROR(FlushIfLarge());
    }
  }
}

absl::Status Session::FlushIfLarge() {
  return client_.output().size() < kFlushThresholdBytes ? absl::OkStatus() : client_.Flush();
}

}  // namespace capsule::memcached
