#include "memcached/origin_connection.h"

#include <sys/socket.h>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "memcached/binary_protocol.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

// Returns the index of the line feed that ends the first line of `input`, or npos. The origin
// echoes a key without encoding it unless its item was stored with the base64 flag.
size_t FindLineEnd(std::string_view input, std::string_view echoed_key) {
  const size_t index = input.find('\n');
  const size_t prefix_size = echoed_key.find('\n');
  if (index == std::string_view::npos || prefix_size > index) return index;
  const std::string_view head = input.substr(0, index - prefix_size);
  if ((head != "ME " && !head.ends_with(" k")) ||
      input.substr(head.size(), prefix_size) != echoed_key.substr(0, prefix_size)) {
    return index;
  }
  return input.find('\n', head.size() + echoed_key.size());
}

}  // namespace

OriginConnection::OriginConnection(WorkerContext& context, Session* owner)
    : context_(context), is_shared_(owner == nullptr), owner_(owner) {
  context_.connections.insert(this);
}

OriginConnection::~OriginConnection() {
  if (stream_.socket().is_open()) {
    context_.shared.monitor.RemoveOwnConnection(local_address_, /*has_unanswered_writes=*/false);
  }
  context_.connections.erase(this);
  context_.unflushed_connections.erase(this);
}

absl::Status OriginConnection::EnsureConnected() {
  if (stream_.socket().is_open()) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(const auto stream, TcpStream::Connect(context_.shared.origin_address));
  CAPSULE_RETURN_IF_ERROR(
      context_.poller.AddStream(stream->socket().get(), static_cast<EventHandler*>(this)));
  stream->output().swap(stream_.output());
  stream_ = std::move(*stream);
  // After a kill, the kernel would otherwise keep sending writes that the lock no longer covers.
  stream_.ResetOnClose(true);
  connect_time_ = receive_time_ = Clock::now();
  context_.progress_check_time =
      std::min(context_.progress_check_time, connect_time_ + kProgressCheckInterval);
  local_address_ = stream_.GetLocalAddress();
  context_.shared.monitor.AddOwnConnection(local_address_);
  return absl::OkStatus();
}

bool OriginConnection::PredatesLock(TimePoint now) const {
  return now - connect_time_ > context_.lock.GetHeldTime(now);
}

absl::Status OriginConnection::ReplaceOldSocket() {
  if (!PredatesLock(Clock::now())) return absl::OkStatus();
  std::string output = std::move(stream_.output());
  Disconnect(/*has_unanswered_writes=*/false);
  stream_.output() = std::move(output);
  return EnsureConnected();
}

void OriginConnection::AddRequest(Request request) {
  if (stream_.GetUnsentByteCount() == 0) context_.unflushed_connections.insert(this);
  const TimePoint now = context_.cache.now();
  if (requests_.empty()) {
    wait_start_time_ = now;
    was_idle_ = true;
  }
  context_.progress_check_time =
      std::min(context_.progress_check_time, now + kProgressCheckInterval);
  requests_.push_back(std::move(request));
}

void OriginConnection::AddRead(OriginRead read) {
  AddRequest({.read = std::move(read)});
  requests_.back().read.AppendRequest(stream_.output());
}

void OriginConnection::QueueRead(Lookup& lookup, std::string_view exptime) {
  if (!exptime.empty()) {
    OriginRead read(exptime);
    read.AddLookup(lookup);
    return AddRead(std::move(read));
  }
  if (open_read_.GetLookupCount() == 0) context_.unflushed_connections.insert(this);
  open_read_.AddLookup(lookup);
  if (open_read_.GetLookupCount() == kMaxKeysPerGets) {
    AddRead(std::exchange(open_read_, OriginRead()));
  }
}

void OriginConnection::QueueCommands(Session& session, std::string_view commands,
                                     const ExpectedReplies& expected) {
  AddRequest({.session = &session, .expected = expected});
  is_reply_verified_ = expected.format == ReplyFormat::kBinary || expected.is_counted;
  std::string& output = stream_.output().append(commands);
  // The reply to a no-op proves that the origin has executed every command before it.
  if (expected.format <= ReplyFormat::kText) output.append("mn\r\n");
  if (expected.format == ReplyFormat::kBinary) output.append(GetBinaryNoOp());
}

bool OriginConnection::Flush() {
  if (has_deferred_replies_) HandleEvents(0);
  if (open_read_.GetLookupCount() > 0) AddRead(std::exchange(open_read_, OriginRead()));
  if (stream_.GetUnsentByteCount() == 0) return !has_deferred_replies_;
  absl::Status status = context_.lock.GetStatus();
  if (status.ok()) status = EnsureConnected();
  if (status.ok() && !context_.lock.IsHeld(Clock::now())) return false;
  if (status.ok() && std::exchange(was_idle_, false)) status = ReplaceOldSocket();
  if (status.ok()) status = stream_.SendWithoutWaiting();
  if (!status.ok()) Close(status);
  return !has_deferred_replies_;
}

void OriginConnection::HandleEvents(uint32_t events) {
  stream_.RecordEvents(events);
  if (const absl::Status status = ReceiveReplies(); !status.ok()) Close(status);
  if (is_shut_down_ && requests_.empty()) Disconnect(/*has_unanswered_writes=*/false);
  if (stream_.GetUnsentByteCount() > 0 || has_deferred_replies_) {
    context_.unflushed_connections.insert(this);
  }
}

void OriginConnection::CheckProgress(TimePoint now) {
  // Behind an address translation, the monitor would take such a socket for a foreign one.
  if (requests_.empty() && PredatesLock(now)) Disconnect(/*has_unanswered_writes=*/false);
  if (requests_.empty() || now - wait_start_time_ < kProgressCheckInterval) return;
  if (owner_ != nullptr && owner_->HasClientClosed() && stream_.GetUnsentByteCount() == 0) {
    // The client may still receive. The origin answers every complete command, and then closes.
    shutdown(stream_.socket().get(), SHUT_WR);
    is_shut_down_ = true;
  }
  const ReplyFormat format = requests_.front().expected.format;
  if (format == ReplyFormat::kDump || format == ReplyFormat::kStream || stream_.is_readable()) {
    wait_start_time_ = now;
  } else if (now - wait_start_time_ > kOriginSilenceTimeout &&
             context_.lock.GetHeldTime(now) > kOriginRecoveryTime &&
             stream_.GetSilenceTime() > kOriginSilenceTimeout) {
    // TCP may not retransmit for minutes after a partition has healed.
    Close(MakeError(absl::StatusCode::kUnavailable,
                    "the connection to the origin was silent for {} s",
                    kOriginSilenceTimeout.count()));
  }
}

bool OriginConnection::IsReusable() const {
  return is_reply_verified_ && stream_.socket().is_open() && stream_.GetInput().empty();
}

absl::Status OriginConnection::ReceiveReplies() {
  while (has_deferred_replies_ ||
         ((owner_ == nullptr || owner_->SendOutput()) && stream_.is_readable())) {
    if (!has_deferred_replies_) CAPSULE_RETURN_IF_ERROR(stream_.ReceiveWithoutWaiting());
    const TimePoint now = Clock::now();
    if (!has_deferred_replies_) receive_time_ = now;
    has_deferred_replies_ = !stream_.GetInput().empty() && !context_.lock.IsHeld(now);
    if (has_deferred_replies_) {
      // The origin may have exited, and then the lock does not return.
      const bool has_failed =
          stream_.has_peer_closed() && now > receive_time_ + kOriginSilenceTimeout;
      return has_failed ? absl::UnavailableError("the connection was closed")
                        : context_.lock.GetStatus();
    }
    for (bool is_complete = true; is_complete && !stream_.GetInput().empty();) {
      CAPSULE_ASSIGN_OR_RETURN(is_complete, ConsumeReply());
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> OriginConnection::ConsumeReply() {
  if (requests_.empty()) return MakeMismatchError();
  const Request& request = requests_.front();
  if (request.expected.format == ReplyFormat::kBinary) return ConsumePacket();
  const std::string_view input = stream_.GetInput();
  const size_t length = FindLineEnd(input, request.expected.echoed_key);
  if (length == std::string_view::npos) {
    if (input.size() > kMaxLineBytes) return MakeMismatchError();
    return false;
  }
  const std::string_view line = input.substr(0, length + 1);
  return request.session == nullptr ? ConsumeRead(line) : ConsumeText(line);
}

absl::StatusOr<bool> OriginConnection::ConsumeRead(std::string_view line) {
  OriginRead& read = requests_.front().read;
  CAPSULE_ASSIGN_OR_RETURN(const size_t reply_size, read.ParseReply(line, stream_.GetInput()));
  stream_.Consume(reply_size);
  if (!read.IsComplete()) return reply_size > 0;
  for (OriginRead& retry : read.DeliverResults(context_.cache, context_.shared.statistics)) {
    AddRead(std::move(retry));
  }
  requests_.pop_front();
  return true;
}

absl::StatusOr<bool> OriginConnection::ConsumeText(std::string_view line) {
  Request& request = requests_.front();
  const ExpectedReplies& expected = request.expected;
  size_t reply_size = line.size();
  bool is_last = false;
  if (expected.format == ReplyFormat::kDump) {
    request.session->Relay(line);
    is_last = !line.starts_with("key=") && !line.starts_with("mg ") && line != "OK\r\n";
  } else if (expected.format == ReplyFormat::kStream) {
    request.session->Relay(line);
    is_last = !std::exchange(request.is_streaming, true) && line != "OK\r\n";
  } else if (line == "MN\r\n") {
    if (request.reply_count < expected.min_count) return MakeMismatchError();
    is_last = true;
  } else {
    if (expected.is_counted && request.reply_count == expected.max_count) {
      return MakeMismatchError();
    }
    CAPSULE_ASSIGN_OR_RETURN(reply_size, RelayReply(line, *request.session));
    if (reply_size == 0) return false;
    ++request.reply_count;
  }
  stream_.Consume(reply_size);
  if (is_last) CompleteRequest();
  return true;
}

absl::StatusOr<size_t> OriginConnection::RelayReply(std::string_view line, Session& session) const {
  std::string_view fields = line.substr(0, line.size() - 2);
  const std::string_view code = TakeToken(fields);
  if (code == "VA") {
    const auto data_size = ParseInteger<uint32_t>(TakeToken(fields));
    if (!data_size) return MakeMismatchError();
    const std::string_view input = stream_.GetInput();
    CAPSULE_ASSIGN_OR_RETURN(const size_t reply_size, FindDataEnd(input, line.size(), *data_size));
    session.Relay(input.substr(0, reply_size));
    return reply_size;
  }
  if (code == "VALUE" && is_shared_) return MakeMismatchError();
  if (code == "STAT") {
    const std::string_view name = TakeToken(fields);
    const auto value = context_.shared.statistics.Adjust(name, TakeToken(fields));
    session.Relay(value ? fmt::format("STAT {} {}\r\n", name, *value) : line);
  } else {
    session.Relay(line);
  }
  return line.size();
}

bool OriginConnection::ConsumePacket() {
  const std::optional<BinaryPacket> packet = BinaryPacket::Parse(stream_.GetInput());
  if (!packet) return false;
  stream_.Consume(packet->bytes.size());
  if (packet->AnswersNoOp()) {
    CompleteRequest();
    return true;
  }
  const std::optional<uint64_t> value =
      packet->IsStat() ? context_.shared.statistics.Adjust(packet->key, packet->value)
                       : std::nullopt;
  requests_.front().session->Relay(value ? packet->ReplaceValue(std::to_string(*value))
                                         : packet->bytes);
  return true;
}

void OriginConnection::CompleteRequest() {
  requests_.front().session->CompleteRequest();
  requests_.pop_front();
}

void OriginConnection::Disconnect(bool has_unanswered_writes) {
  if (stream_.socket().is_open()) {
    stream_.ResetOnClose(has_unanswered_writes);
    context_.shared.monitor.RemoveOwnConnection(local_address_, has_unanswered_writes);
  }
  stream_ = TcpStream(FileDescriptor());
  has_deferred_replies_ = is_shut_down_ = false;
}

void OriginConnection::Close(const absl::Status& status) {
  // A client can make the origin close its own connection, which says nothing about the items.
  const bool may_change_items = is_shared_ || (owner_ != nullptr && owner_->IsWriting());
  if (may_change_items) context_.shared.coherence.SuspendFills(Clock::now() + kSuspensionMargin);
  Disconnect(may_change_items && !requests_.empty());
  std::exchange(open_read_, OriginRead()).FailLookups(status);
  for (const Request& request : std::exchange(requests_, {})) {
    if (request.session != nullptr) request.session->FailRequest(status);
    request.read.FailLookups(status);
  }
}

}  // namespace capsule::memcached
