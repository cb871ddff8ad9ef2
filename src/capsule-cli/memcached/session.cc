#include "memcached/session.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <functional>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "memcached/binary_protocol.h"

namespace capsule::memcached {
namespace {

// memcached takes a larger time for a Unix time.
constexpr int64_t kMaxRelativeTimeS = int64_t{30} * 24 * 3600;
// A space and the digits of a 64-bit number.
constexpr size_t kMaxFieldBytes = 21;

void AppendReply(std::string& output, std::string_view line) {
  if (!line.empty()) output.append(line).append("\r\n");
}

char* WriteText(char* cursor, std::string_view text) {
  return std::copy(text.begin(), text.end(), cursor);
}

char* WriteField(char* cursor, uint64_t number) {
  *cursor = ' ';
  return std::to_chars(cursor + 1, cursor + kMaxFieldBytes, number).ptr;
}

}  // namespace

Session::Session(FileDescriptor socket, WorkerContext& context, OriginConnection& shared_origin)
    : client_(std::move(socket)),
      context_(context),
      origin_(&shared_origin),
      idle_since_(context.shared.clients.Add(client_.socket().get())) {
  // The origin logs only its own connections.
  if (context_.shared.statistics.Get(kConnectionWatchers) > 0) {
    GetOwnOrigin().EnsureConnected().IgnoreError();
  }
}

Session::~Session() {
  context_.shared.clients.Remove(client_.socket().get());
  if (watches_connections_) context_.shared.statistics.Add(kConnectionWatchers, -1);
}

void Session::HandleEvents(uint32_t events) {
  client_.RecordEvents(events);
  if (pending_count_ == 0) return Schedule();
  if (relay_.reply_format == ReplyFormat::kStream && client_.has_peer_closed()) {
    own_origin_->Close(absl::CancelledError());
  } else if (own_origin_ != nullptr) {
    // It may have stopped receiving until the client has room.
    own_origin_->HandleEvents(0);
  }
}

void Session::Schedule() {
  if (!std::exchange(is_scheduled_, true)) context_.ready_sessions.push_back(this);
}

bool Session::ProcessCommands() {
  const bool is_open = ExecuteBatches();
  const bool is_idle = pending_count_ == 0 && client_.GetUnsentByteCount() == 0;
  idle_since_.store(is_idle ? context_.cache.now() : TimePoint::max(), std::memory_order_relaxed);
  return is_open;
}

bool Session::ExecuteBatches() {
  is_scheduled_ = false;
  FinishBatch();
  for (bool has_received = false; !is_closing_;) {
    if (client_.GetUnsentByteCount() >= kMaxUnsentBytes) {
      if (!SendOutput()) return true;
    } else if (StartBatch()) {
      if (pending_count_ > 0) return true;
    } else {
      SendOutput();
      if (is_closing_) break;
      if (!client_.is_readable()) return true;
      // One receive for each turn, so that a fast client does not starve the others.
      if (std::exchange(has_received, true)) {
        Schedule();
        return true;
      }
      Receive();
    }
  }
  SendOutput();
  return client_.GetUnsentByteCount() > 0;
}

void Session::Receive() {
  const size_t earlier_size = client_.GetInput().size();
  is_closing_ = !client_.ReceiveWithoutWaiting().ok();
  context_.shared.statistics.Add(kBytesRead, client_.GetInput().size() - earlier_size);
}

bool Session::SendOutput() {
  if (const size_t count = client_.GetUnsentByteCount() - counted_byte_count_; count > 0) {
    context_.shared.statistics.Add(kBytesWritten, count);
  }
  if (!client_.SendWithoutWaiting().ok()) is_closing_ = true;
  counted_byte_count_ = client_.GetUnsentByteCount();
  return client_.GetUnsentByteCount() < kMaxUnsentBytes;
}

std::optional<Command> Session::PeekCommand() {
  std::string_view input = client_.GetInput();
  if (input.empty()) return std::nullopt;
  if (!is_binary_.has_value()) is_binary_ = input.starts_with(kBinaryRequestMagic);
  return *is_binary_ ? ParseBinaryCommand(input) : ParseCommand(input);
}

bool Session::StartBatch() {
  if (!read_.keys.empty()) {
    StartReads();
    return true;
  }
  const size_t skipped_count = std::min(skipped_byte_count_, client_.GetInput().size());
  client_.Consume(skipped_count);
  skipped_byte_count_ -= skipped_count;
  const std::optional<Command> command = PeekCommand();
  if (!command) return false;
  client_.Consume(command->bytes.size());
  const bool follows_read =
      std::exchange(follows_read_, command->kind <= CommandKind::kReadAndTouch);
  if (command->reply_format == ReplyFormat::kDump &&
      client_.GetUnsentByteCount() > counted_byte_count_ && !follows_read) {
    AppendReply(client_.output(), "ERROR cannot pipeline other commands before metadump");
    return true;
  }
  switch (command->kind) {
    case CommandKind::kRead:
    case CommandKind::kReadAndTouch:
      read_ = *command;
      StartReads();
      break;
    case CommandKind::kFlush:
      context_.shared.coherence.BeginFlush();
      flush_start_time_ = Clock::now();
      [[fallthrough]];
    case CommandKind::kRelay:
      StartRelay(*command);
      break;
    case CommandKind::kOversizedStore:
      StartOversizedStore(*command);
      break;
    case CommandKind::kCacheStats:
      Relay(context_.shared.statistics.FormatCacheStats(context_.shared.allocation.Get()));
      break;
    case CommandKind::kLocal:
      AppendReply(client_.output(), command->reply);
      break;
    case CommandKind::kClose:
      is_closing_ = true;
      // The origin logs why its connection ends.
      if (own_origin_ != nullptr && !command->bytes.empty()) {
        StartRelay({.kind = CommandKind::kRelay,
                    .reply_format = ReplyFormat::kText,
                    .bytes = command->bytes,
                    .is_alone = true});
      }
      break;
  }
  return true;
}

void Session::StartReads() {
  const std::string_view exptime = read_.exptime;
  while (!read_.keys.empty() && lookups_.size() < kMaxBatchSize) {
    const std::string_view key = TakeToken(read_.keys);
    lookups_.push_back(
        {.session = this, .key = key, .with_cas = read_.with_cas, .is_last = read_.keys.empty()});
    context_.cache.PrepareLookup(lookups_.back());
    if (read_.keys.empty() && exptime.empty()) {
      const std::optional<Command> next = PeekCommand();
      if (!next || next->kind != CommandKind::kRead) break;
      client_.Consume(next->bytes.size());
      read_ = *next;
    }
  }
  pending_count_ = lookups_.size();
  for (Lookup& lookup : lookups_) {
    if (!exptime.empty()) RegisterWrite(lookup.key);
    if (!exptime.empty() || !context_.cache.StartLookup(lookup)) {
      origin_->QueueRead(lookup, exptime);
    }
  }
}

void Session::StartRelay(const Command& first) {
  const auto can_share_batch = [](const Command& command) {
    return command.kind == CommandKind::kRelay && !command.is_alone;
  };
  relay_ = first;
  RegisterWrite(first.keys, first.is_key_base64);
  if (first.resets_stats) context_.shared.statistics.Reset();
  if (first.shows_connections && first.reply_format != ReplyFormat::kStream) {
    // The client may look for its descriptor in the origin's log.
    origin_ = &GetOwnOrigin();
    Relay(context_.shared.clients.FormatStats(context_.shared.listen_address));
  } else if (first.shows_connections && !std::exchange(watches_connections_, true)) {
    context_.shared.statistics.Add(kConnectionWatchers, 1);
  }
  std::string_view commands = first.bytes;
  for (size_t count = 1; count < kMaxBatchSize && can_share_batch(first); ++count) {
    const std::optional<Command> next = PeekCommand();
    if (!next || !can_share_batch(*next)) break;
    client_.Consume(next->bytes.size());
    RegisterWrite(next->keys, next->is_key_base64);
    is_pipelined_relay_ = true;
    commands = {commands.begin(), next->bytes.end()};
  }
  pending_count_ = 1;
  if (first.reply_format == ReplyFormat::kSharedText) {
    return origin_->QueueCommands(*this, commands, first.reply_format);
  }
  GetOwnOrigin().QueueCommands(*this, commands, first.reply_format);
}

OriginConnection& Session::GetOwnOrigin() {
  if (own_origin_ == nullptr) own_origin_ = std::make_unique<OriginConnection>(context_, this);
  return *own_origin_;
}

void Session::StartOversizedStore(const Command& command) {
  skipped_byte_count_ = command.skipped_byte_count;
  context_.shared.statistics.Add(kOversizedStores, 1);
  if (command.keys.empty()) return AppendReply(client_.output(), command.reply);
  const std::string deletion =
      fmt::format("md {}{}\r\n", command.keys, command.is_key_base64 ? " b" : "");
  Command relay = command;
  relay.bytes = deletion;
  StartRelay(relay);
}

void Session::RegisterWrite(std::string_view key, bool is_base64) {
  std::string decoded;
  if (is_base64 && absl::Base64Unescape({key.data(), key.size()}, &decoded)) key = decoded;
  if (key.empty() || key.size() > kMaxKeyBytes) return;
  written_hashes_.push_back(context_.cache.EncodeKey(key).hash);
  context_.shared.coherence.BeginWrite(written_hashes_.back());
}

void Session::CompleteLookup(Lookup& lookup, std::string_view data) {
  lookup.data_offset = item_data_.size();
  lookup.data_size = data.size();
  item_data_.append(data);
  CompleteRequest();
}

void Session::Relay(std::string_view bytes) {
  if (relay_.kind == CommandKind::kOversizedStore) {
    context_.shared.statistics.Add(bytes.starts_with("HD") ? kOwnDeleteHits : kOwnDeleteMisses, 1);
  } else {
    client_.output().append(bytes);
  }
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
  if (relay_.kind == CommandKind::kFlush) {
    if (const int64_t time_s = relay_.flush_time; time_s > 0) {
      const int64_t start_s = time_s > kMaxRelativeTimeS ? std::time(nullptr) : 0;
      const std::chrono::seconds delay(std::max<int64_t>(time_s - start_s, 0));
      const TimePoint now = Clock::now();
      coherence.ScheduleFlush(now, flush_start_time_ + delay - kSuspensionMargin,
                              now + delay + kSuspensionMargin);
    }
    coherence.EndFlush();
  }
  if (status_.ok()) {
    for (const Lookup& lookup : lookups_) AppendItem(lookup);
    AppendReply(client_.output(), relay_.reply);
  } else {
    // A client with a connection of its own sees that connection end. In a pipeline, an error would
    // be taken for the reply to one command.
    if (relay_.reply_format == ReplyFormat::kSharedText && !is_pipelined_relay_) {
      AppendReply(client_.output(), fmt::format("SERVER_ERROR {}", GetMessage(status_)));
    }
    // The error is the whole reply to a refused read, unless the batch had further commands.
    is_closing_ |= !absl::IsAborted(status_) || lookups_.empty() ||
                   std::any_of(lookups_.begin(), lookups_.end() - 1, std::mem_fn(&Lookup::is_last));
    status_ = absl::OkStatus();
    read_ = {};
  }
  written_hashes_.clear();
  relay_ = {};
  is_pipelined_relay_ = false;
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
    output.append(item_data_, lookup.data_offset, lookup.data_size).append("\r\n");
  }
  if (lookup.is_last) output.append("END\r\n");
}

}  // namespace capsule::memcached
