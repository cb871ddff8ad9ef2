#include "memcached/session.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "base/status.h"

namespace capsule::memcached {
namespace {

// Bounds the memory of a client that does not receive its replies, to this many items.
constexpr size_t kMaxBatchSize = 128;
// No batch starts while this much output is unsent.
constexpr size_t kMaxUnsentBytes = size_t{256} << 10;
// memcached takes a larger time for a Unix time.
constexpr int64_t kMaxRelativeTimeS = int64_t{30} * 24 * 3600;
// A space and the digits of a 64-bit number.
constexpr size_t kMaxFieldBytes = 21;

void AppendLine(std::string& output, std::string_view line) { output.append(line).append("\r\n"); }

char* WriteText(char* cursor, std::string_view text) {
  return std::copy(text.begin(), text.end(), cursor);
}

char* WriteField(char* cursor, uint64_t number) {
  *cursor = ' ';
  return std::to_chars(cursor + 1, cursor + kMaxFieldBytes, number).ptr;
}

}  // namespace

void Session::HandleEvents(uint32_t events) {
  client_.RecordEvents(events);
  if (pending_count_ == 0) Schedule();
}

void Session::Schedule() {
  if (!std::exchange(is_scheduled_, true)) context_.ready_sessions.push_back(this);
}

bool Session::Advance() {
  is_scheduled_ = false;
  FinishBatch();
  for (bool has_received = false; !is_closing_;) {
    if (client_.GetUnsentByteCount() >= kMaxUnsentBytes) {
      Send();
      if (client_.GetUnsentByteCount() >= kMaxUnsentBytes) return true;
    } else if (StartBatch()) {
      if (pending_count_ > 0) return true;
    } else {
      Send();
      if (is_closing_) break;
      if (!client_.is_readable()) return true;
      // One receive for each turn, so that a fast client does not starve the others.
      if (std::exchange(has_received, true)) {
        Schedule();
        return true;
      }
      is_closing_ = !client_.ReceiveWithoutWaiting().ok();
    }
  }
  Send();
  return client_.GetUnsentByteCount() > 0;
}

void Session::Send() {
  if (!client_.SendWithoutWaiting().ok()) is_closing_ = true;
}

bool Session::StartBatch() {
  if (!read_.keys.empty()) {
    StartReads();
    return true;
  }
  std::string_view input = client_.GetInput();
  const std::optional<Command> command = ParseCommand(input);
  if (!command) return false;
  client_.Consume(client_.GetInput().size() - input.size());
  switch (command->kind) {
    case CommandKind::kRead:
    case CommandKind::kReadAndTouch:
      read_ = *command;
      StartReads();
      break;
    case CommandKind::kWrite:
      StartWrites(*command);
      break;
    case CommandKind::kFlush:
      StartFlush(*command);
      break;
    case CommandKind::kPassThrough:
      commands_ = {*command};
      QueueCommands();
      break;
    case CommandKind::kStats:
      StartStats(*command);
      break;
    case CommandKind::kInvalid:
    case CommandKind::kClose:
      is_closing_ = command->kind == CommandKind::kClose;
      if (!command->noreply && !command->error.empty()) {
        AppendLine(client_.output(), command->error);
      }
      break;
  }
  return true;
}

std::optional<Command> Session::TakeCommand(CommandKind kind) {
  std::string_view input = client_.GetInput();
  const std::optional<Command> command = ParseCommand(input);
  if (!command || command->kind != kind) return std::nullopt;
  client_.Consume(client_.GetInput().size() - input.size());
  return command;
}

void Session::StartReads() {
  const std::string_view exptime = read_.exptime;
  while (!read_.keys.empty() && lookups_.size() < kMaxBatchSize) {
    const std::string_view key = TakeToken(read_.keys);
    lookups_.push_back(
        {.session = this, .key = key, .with_cas = read_.with_cas, .is_last = read_.keys.empty()});
    context_.cache.PrepareLookup(lookups_.back());
    if (read_.keys.empty() && exptime.empty()) {
      read_ = TakeCommand(CommandKind::kRead).value_or(Command{});
    }
  }
  pending_count_ = lookups_.size();
  for (Lookup& lookup : lookups_) {
    if (!exptime.empty()) RegisterWrite(lookup.key);
    if (!exptime.empty() || !context_.cache.StartLookup(lookup)) {
      context_.origin.QueueRead(lookup, exptime);
    }
  }
}

void Session::StartWrites(const Command& first) {
  for (std::optional<Command> command = first; command;) {
    RegisterWrite(command->keys);
    commands_.push_back(*command);
    command = commands_.size() < kMaxBatchSize ? TakeCommand(CommandKind::kWrite) : std::nullopt;
  }
  QueueCommands();
}

void Session::StartFlush(const Command& command) {
  context_.shared.coherence.BeginFlush();
  commands_ = {command, context_.lock.GetRestoreCommand()};
  QueueCommands();
}

void Session::StartStats(const Command& command) {
  std::string_view arguments = command.line;
  TakeToken(arguments);
  if (TakeToken(arguments) != "capsule") {
    commands_ = {command};
    QueueCommands();
    return;
  }
  context_.cache.Flush();
  const SharedCache& shared = context_.shared;
  fmt::format_to(std::back_inserter(client_.output()),
                 "STAT allocation {}\r\nSTAT epoch {}\r\nSTAT switch_hits {}\r\n"
                 "STAT switch_misses {}\r\nSTAT switch_fills {}\r\nEND\r\n",
                 FormatAllocationId(shared.allocation.GetId()), shared.allocation.GetEpoch(),
                 shared.hit_count.load(), shared.miss_count.load(), shared.fill_count.load());
}

void Session::RegisterWrite(std::string_view key) {
  if (const auto cache_key = context_.cache.EncodeKey(key)) {
    context_.shared.coherence.BeginWrite(written_hashes_.emplace_back(cache_key->hash));
  }
}

void Session::QueueCommands() {
  pending_count_ = 1;
  relayed_line_count_ = 0;
  context_.origin.QueueCommands(*this, commands_);
}

void Session::CompleteLookup(Lookup& lookup, std::string_view data) {
  lookup.data_offset = item_data_.size();
  lookup.data_size = data.size();
  item_data_.append(data);
  CompleteRequest();
}

// Only stats, which is alone in its batch, has more than one line.
void Session::RelayLine(std::string_view line) {
  const size_t index = std::min(relayed_line_count_++, commands_.size() - 1);
  if (!commands_[index].noreply) AppendLine(client_.output(), line);
}

void Session::CompleteRequest() {
  if (--pending_count_ == 0) Schedule();
}

void Session::FailRequest(const absl::Status& status) {
  status_.Update(status);
  CompleteRequest();
}

void Session::FinishBatch() {
  Coherence& coherence = context_.shared.coherence;
  for (const Word hash : written_hashes_) coherence.EndWrite(hash);
  if (!commands_.empty() && commands_[0].kind == CommandKind::kFlush) {
    if (const int64_t time_s = commands_[0].flush_time; time_s > 0) {
      const int64_t start_s = time_s > kMaxRelativeTimeS ? std::time(nullptr) : 0;
      const std::chrono::seconds delay(std::max<int64_t>(time_s - start_s, 0));
      coherence.SuspendFills(Clock::now() + delay + kSuspensionMargin);
    }
    coherence.EndFlush();
  }
  if (status_.ok()) {
    for (const Lookup& lookup : lookups_) AppendItem(lookup);
  } else {
    AppendLine(client_.output(), fmt::format("SERVER_ERROR {}", GetMessage(status_)));
    status_ = absl::OkStatus();
    is_closing_ = true;
  }
  written_hashes_.clear();
  commands_.clear();
  lookups_.clear();
  ClearBuffer(item_data_);
}

void Session::AppendItem(const Lookup& lookup) {
  std::string& output = client_.output();
  if (lookup.header.exists != 0) {
    std::array<char, sizeof("VALUE \r\n") + kMaxKeyBytes + 3 * kMaxFieldBytes> line;
    char* cursor = WriteText(WriteText(line.data(), "VALUE "), lookup.key);
    cursor = WriteField(WriteField(cursor, lookup.header.flags), lookup.data_size);
    if (lookup.with_cas) cursor = WriteField(cursor, lookup.header.cas);
    output.append(line.data(), WriteText(cursor, "\r\n") - line.data());
    AppendLine(output, {item_data_.data() + lookup.data_offset, lookup.data_size});
  }
  if (lookup.is_last) output.append("END\r\n");
}

}  // namespace capsule::memcached
