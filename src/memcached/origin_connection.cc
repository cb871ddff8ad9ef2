#include "memcached/origin_connection.h"

#include "base/status.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

// Parses a token such as "f5".
template <typename Integer>
std::optional<Integer> TakeMetaFlag(std::string_view& line, char flag) {
  const std::string_view token = TakeToken(line);
  return token.starts_with(flag) ? ParseInteger<Integer>(token.substr(1)) : std::nullopt;
}

}  // namespace

absl::Status OriginConnection::EnsureConnected() {
  if (stream_.socket().is_open()) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(const auto stream, TcpStream::Connect(address_));
  CAPSULE_RETURN_IF_ERROR(poller_.AddStream(stream->socket().get(), this));
  stream->output().swap(stream_.output());
  stream_ = std::move(*stream);
  return absl::OkStatus();
}

void OriginConnection::QueueRead(Lookup& lookup, std::string_view exptime) {
  // Only a meta get returns the remaining lifetime.
  std::string& output = stream_.output().append("mg ").append(lookup.key);
  if (!exptime.empty()) output.append(" T").append(exptime);
  output.append(" f c t v\r\n");
  requests_.push_back({lookup.session, &lookup});
}

void OriginConnection::QueueCommands(Session& session, std::span<const Command> commands) {
  for (const Command& command : commands) {
    stream_.output().append(command.line).append("\r\n").append(command.data);
  }
  // The reply to this no-op proves that the origin has executed every command before it.
  stream_.output().append("mn\r\n");
  requests_.push_back({&session});
}

bool OriginConnection::Flush() {
  if (stream_.GetUnsentByteCount() == 0) return true;
  absl::Status status = lock_.GetStatus();
  if (status.ok()) status = EnsureConnected();
  if (status.ok() && !lock_.IsHeld(Clock::now())) return false;
  if (status.ok()) status = stream_.SendWithoutWaiting();
  if (!status.ok()) Fail(status);
  return true;
}

void OriginConnection::HandleEvents(uint32_t events) {
  stream_.RecordEvents(events);
  if (const absl::Status status = ReceiveReplies(); !status.ok()) Fail(status);
}

absl::Status OriginConnection::ReceiveReplies() {
  while (stream_.is_readable()) {
    CAPSULE_RETURN_IF_ERROR(stream_.ReceiveWithoutWaiting());
    for (bool is_complete = true; is_complete;) {
      CAPSULE_ASSIGN_OR_RETURN(is_complete, ConsumeReply());
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> OriginConnection::ConsumeReply() {
  const std::string_view input = stream_.GetInput();
  const size_t length = input.find("\r\n");
  if (length == std::string_view::npos) {
    if (input.size() > kMaxLineBytes) return MakeReplyError(input);
    return false;
  }
  const std::string_view line = input.substr(0, length);
  if (requests_.empty()) return MakeReplyError(line);
  const Request request = requests_.front();
  if (request.lookup != nullptr) return ConsumeItem(line, *request.lookup);
  stream_.Consume(length + 2);
  if (line == "MN") {
    requests_.pop_front();
    request.session->CompleteRequest();
  } else {
    request.session->RelayLine(line);
  }
  return true;
}

absl::StatusOr<bool> OriginConnection::ConsumeItem(std::string_view line, Lookup& lookup) {
  size_t reply_size = line.size() + 2;
  std::string_view data;
  int64_t remaining_s = -1;
  std::string_view fields = line;
  const std::string_view code = TakeToken(fields);
  lookup.header.exists = code == "EN" ? 0 : 1;
  if (lookup.header.exists != 0) {
    const auto byte_count = ParseInteger<uint32_t>(TakeToken(fields));
    const auto flags = TakeMetaFlag<uint32_t>(fields, 'f');
    const auto cas = TakeMetaFlag<uint64_t>(fields, 'c');
    const auto ttl_s = TakeMetaFlag<int64_t>(fields, 't');
    if (code != "VA" || !byte_count || !flags || !cas || !ttl_s) return MakeReplyError(line);
    data = stream_.GetInput().substr(reply_size, *byte_count);
    reply_size += size_t{*byte_count} + 2;
    if (stream_.GetInput().size() < reply_size) return false;
    lookup.header.flags = *flags;
    lookup.header.cas = *cas;
    // The origin computes an unsigned difference, which wraps if the item expires during the call.
    remaining_s = *ttl_s > INT32_MAX ? 0 : *ttl_s;
  }
  stream_.Consume(reply_size);
  requests_.pop_front();
  cache_.Fill(lookup, data, remaining_s);
  lookup.session->CompleteLookup(lookup, data);
  return true;
}

void OriginConnection::Fail(const absl::Status& status) {
  coherence_.SuspendFills(Clock::now() + kSuspensionMargin);
  stream_ = TcpStream(FileDescriptor());
  for (const Request& request : std::exchange(requests_, {})) request.session->FailRequest(status);
}

}  // namespace capsule::memcached
