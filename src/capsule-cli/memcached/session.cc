#include "memcached/session.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "memcached/binary_protocol.h"

namespace capsule::memcached {
namespace {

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

// The command that got `reply` may have left an existing item as it was.
bool IsFailureReply(std::string_view reply) {
  constexpr std::array kCodes = {"EX", "NS", "NOT_STORED", "ERROR", "CLIENT_ERROR", "SERVER_ERROR"};
  return std::ranges::any_of(kCodes, [&](const char* code) { return reply.starts_with(code); });
}

}  // namespace

Session::Session(FileDescriptor socket, WorkerContext& context, OriginConnection& shared_origin,
                 ConnectionPool& pool)
    : client_(std::move(socket)),
      context_(context),
      origin_(&shared_origin),
      pool_(pool),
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
  } else if (const auto& origin = lent_origin_ != nullptr ? lent_origin_ : own_origin_) {
    // It may have stopped receiving until the client has room.
    origin->HandleEvents(0);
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
  return *is_binary_ ? ParseBinaryCommand(input)
                     : ParseCommand(input, context_.shared.monitor.GetDialect());
}

bool Session::StartBatch() {
  if (!read_.keys.empty() || !deferred_lookups_.empty()) {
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
    AppendReply(client_.output(), command->pipelining_error);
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
      [[fallthrough]];
    case CommandKind::kRelay:
      StartRelay(*command);
      break;
    case CommandKind::kOversizedStore:
      StartOversizedStore(*command);
      break;
    case CommandKind::kCacheStats:
      Relay(context_.shared.statistics.FormatCacheStats(
          context_.shared.allocation.Get(), context_.shared.monitor.GetSuspectAddresses()));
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

bool Session::AddLookup() {
  if (!deferred_lookups_.empty()) {
    lookups_.push_back(deferred_lookups_.back());
    deferred_lookups_.pop_back();
    return true;
  }
  if (read_.keys.empty()) {
    const std::optional<Command> next = PeekCommand();
    if (!next || next->kind != CommandKind::kRead) return false;
    client_.Consume(next->bytes.size());
    read_ = *next;
  }
  const std::string_view key = TakeToken(read_.keys);
  const char* const command_start = read_.bytes.data();
  lookups_.push_back({this, command_start, key, read_.with_cas, read_.keys.empty()});
  return true;
}

void Session::StartReads() {
  const std::string_view exptime = read_.exptime;
  // A touch can expire its item, so it cannot be repeated. The first key is never deferred.
  const size_t max_count = exptime.empty() ? max_lookup_count_ : 1;
  while (lookups_.size() < max_count && AddLookup()) context_.cache.PrepareLookup(lookups_.back());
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
  expected_replies_ = {first.reply_format, first.reply_count != ReplyCount::kAny};
  AddToRelay(first);
  if (first.resets_stats) context_.shared.statistics.Reset();
  if (first.shows_connections && first.reply_format != ReplyFormat::kStream) {
    // The client may look for its descriptor in the origin's log.
    origin_ = &GetOwnOrigin();
    Relay(context_.shared.clients.FormatStats(context_.shared.listen_address));
  } else if (first.shows_connections && !std::exchange(watches_connections_, true)) {
    context_.shared.statistics.Add(kConnectionWatchers, 1);
  }
  size_t value_count = first.returns_value ? 1 : 0;
  for (size_t count = 1; count < kMaxBatchSize && can_share_batch(first); ++count) {
    const std::optional<Command> next = PeekCommand();
    if (!next || !can_share_batch(*next)) break;
    client_.Consume(next->bytes.size());
    AddToRelay(*next);
    is_pipelined_relay_ = true;
    if (next->returns_value) ++value_count;
  }
  pending_count_ = 1;
  // A shared connection cannot wait for a slow client. And an origin that lacks the memory to load
  // a value from its disk may announce it without sending it.
  const size_t max_value_count = context_.shared.monitor.HasExtstore() ? 0 : kMaxSharedValueCount;
  if (first.reply_format == ReplyFormat::kSharedText && value_count <= max_value_count) {
    origin_->QueueCommands(*this, relay_.bytes, expected_replies_);
  } else if (own_origin_ != nullptr || first.reply_format == ReplyFormat::kStream) {
    GetOwnOrigin().QueueCommands(*this, relay_.bytes, expected_replies_);
  } else {
    pool_.RequestConnection(*this);
  }
}

void Session::AddToRelay(const Command& command) {
  relay_.bytes = {relay_.bytes.begin(), command.bytes.end()};
  ++expected_replies_.max_count;
  if (command.reply_count == ReplyCount::kOne) ++expected_replies_.min_count;
  if (!command.is_key_base64) return RegisterWrite(command.keys, command.recache_effect);
  std::string key;
  absl::Base64Unescape({command.keys.data(), command.keys.size()}, &key);
  RegisterWrite(key, command.recache_effect);
  if (command.is_alone) expected_replies_.echoed_key = std::move(key);
}

void Session::SendOnConnection(std::unique_ptr<OriginConnection> connection) {
  lent_origin_ = std::move(connection);
  lent_origin_->QueueCommands(*this, relay_.bytes, expected_replies_);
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

void Session::RegisterWrite(std::string_view key, RecacheEffect recache_effect) {
  if (key.empty() || key.size() > kMaxKeyBytes) return;
  Coherence& coherence = context_.shared.coherence;
  const Word hash = written_hashes_.emplace_back(context_.cache.EncodeKey(key).hash);
  if (recache_effect == RecacheEffect::kRemovesToken) {
    if (const auto offer_number = coherence.FindCompletedRecacheOffer(hash)) {
      ending_offers_.emplace_back(hash, *offer_number);
    }
  }
  coherence.BeginWrite(hash);
  context_.shared.monitor.GetExpiryDetector().RecordWrite(hash);
  if (recache_effect == RecacheEffect::kOffersToken) coherence.AddRecacheOffer(hash);
}

void Session::StoreItem(Lookup& lookup, std::string_view data) {
  lookup.data_offset = item_data_.size();
  lookup.data_size = data.size();
  lookup.is_deferred = data.size() > kMaxCachedDataBytes && item_data_.size() >= kMaxBatchBytes &&
                       &lookup != &lookups_.front();
  if (!lookup.is_deferred) item_data_.append(data);
}

std::string_view Session::GetItem(const Lookup& lookup) const {
  if (lookup.is_deferred) return {};
  return std::string_view(item_data_).substr(lookup.data_offset, lookup.data_size);
}

void Session::RefuseLookup(Lookup& lookup, std::string_view error_line) {
  lookup.is_refused = true;
  refusal_ = error_line;
  CompleteRequest();
}

void Session::ReturnRecacheToken(const Lookup& lookup, uint64_t cas) {
  RegisterWrite(lookup.key, RecacheEffect::kOffersToken);
  ++pending_count_;
  origin_->QueueCommands(*this, fmt::format("md {} I C{}\r\n", lookup.key, cas),
                         {.is_counted = true, .min_count = 1, .max_count = 1});
}

void Session::Relay(std::string_view bytes) {
  if (!ending_offers_.empty() && IsFailureReply(bytes)) ending_offers_.clear();
  if (relay_.kind == CommandKind::kOversizedStore) {
    context_.shared.statistics.Add(bytes.starts_with("HD") ? kOwnDeleteHits : kOwnDeleteMisses, 1);
  } else if (lookups_.empty()) {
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
  if (relay_.has_flush_time) {
    context_.shared.monitor.EndDelayedFlush();
  } else if (relay_.kind == CommandKind::kFlush) {
    coherence.EndFlush();
  }
  if (lent_origin_ != nullptr) pool_.ReleaseConnection(*this, std::move(lent_origin_));
  if (status_.ok()) {
    for (const auto& [hash, number] : ending_offers_) coherence.RemoveRecacheOffer(hash, number);
    if (!lookups_.empty()) FinishReads();
    AppendReply(client_.output(), relay_.reply);
  } else {
    // A client with a connection of its own sees that connection end. In a pipeline, an error would
    // be taken for the reply to one command.
    if (relay_.reply_format == ReplyFormat::kSharedText && !is_pipelined_relay_) {
      AppendReply(client_.output(), fmt::format("SERVER_ERROR {}", GetMessage(status_)));
    }
    is_closing_ = true;
    status_ = absl::OkStatus();
  }
  written_hashes_.clear();
  ending_offers_.clear();
  relay_ = {};
  is_pipelined_relay_ = false;
  lookups_.clear();
  ClearBuffer(item_data_);
}

void Session::FinishReads() {
  size_t byte_count = 1;
  for (const Lookup& lookup : lookups_) byte_count += lookup.data_size;
  max_lookup_count_ = std::clamp<size_t>(kMaxBatchBytes * lookups_.size() / byte_count, 1,
                                         std::min(2 * max_lookup_count_, kMaxBatchSize));
  auto next = lookups_.begin();
  for (auto end = next; next == end && end != lookups_.end();) {
    const auto is_in_command = [command = next->command](const Lookup& lookup) {
      return lookup.command == command;
    };
    end = std::find_if_not(next, lookups_.end(), is_in_command);
    if (std::ranges::any_of(next, end, &Lookup::is_refused)) {
      client_.output().append(refusal_);
      std::erase_if(deferred_lookups_, is_in_command);
      if (read_.bytes.data() == next->command) read_ = {};
      next = end;
    }
    for (; next != end && !next->is_deferred; ++next) AppendItem(*next);
  }
  for (auto lookup = lookups_.rbegin(); lookup.base() != next; ++lookup) {
    context_.shared.statistics.RecordOwnGet(lookup->header.exists != 0);
    deferred_lookups_.push_back(
        {this, lookup->command, lookup->key, lookup->with_cas, lookup->is_last});
  }
}

void Session::AppendItem(const Lookup& lookup) {
  std::string& output = client_.output();
  if (lookup.header.exists != 0) {
    std::array<char, sizeof("VALUE \r\n") + kMaxKeyBytes + 3 * kMaxFieldBytes> line;
    char* cursor = WriteText(WriteText(line.data(), "VALUE "), lookup.key);
    cursor = WriteField(WriteField(cursor, lookup.header.flags), lookup.data_size);
    if (lookup.with_cas) cursor = WriteField(cursor, lookup.header.cas);
    output.append(line.data(), WriteText(cursor, "\r\n") - line.data());
    output.append(GetItem(lookup)).append("\r\n");
  }
  if (lookup.is_last) output.append("END\r\n");
}

}  // namespace capsule::memcached
