#include "memcached/origin_connection.h"

#include "base/status.h"
#include "cli_limits/limits.h"
#include "memcached/binary_protocol.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

// Parses a token such as "f5".
template <typename Integer>
std::optional<Integer> TakeMetaFlag(std::string_view& line, char flag) {
  const std::string_view token = TakeToken(line);
  return token.starts_with(flag) ? ParseInteger<Integer>(token.substr(1)) : std::nullopt;
}

// The next line of the reply to a gets, a gats or `mg KEY f c t v`.
struct ItemLine {
  static std::optional<ItemLine> Parse(std::string_view fields, std::string_view key) {
    const std::string_view code = TakeToken(fields);
    if (code == "END" || code == "EN") return ItemLine{};
    if (code == "VALUE") {
      if (TakeToken(fields) != key) return ItemLine{};
      const auto flags = ParseInteger<uint32_t>(TakeToken(fields));
      const auto data_size = ParseInteger<uint32_t>(TakeToken(fields));
      const auto cas = ParseInteger<uint64_t>(TakeToken(fields));
      if (!flags || !data_size || !cas) return std::nullopt;
      return ItemLine{true, *flags, *data_size, *cas, 0};
    }
    const auto data_size = ParseInteger<uint32_t>(TakeToken(fields));
    const auto flags = TakeMetaFlag<uint32_t>(fields, 'f');
    const auto cas = TakeMetaFlag<uint64_t>(fields, 'c');
    const auto ttl_s = TakeMetaFlag<int64_t>(fields, 't');
    if (code != "VA" || !data_size || !flags || !cas || !ttl_s) return std::nullopt;
    // The origin computes an unsigned difference, which wraps if the item expires during the call.
    return ItemLine{true, *flags, *data_size, *cas, *ttl_s > INT32_MAX ? 0 : *ttl_s};
  }

  bool exists = false;
  uint32_t flags = 0;
  uint32_t data_size = 0;
  uint64_t cas = 0;
  int64_t ttl_s = -1;
};

}  // namespace

absl::Status OriginConnection::EnsureConnected() {
  if (stream_.socket().is_open()) return absl::OkStatus();
  CAPSULE_ASSIGN_OR_RETURN(const auto stream, TcpStream::Connect(context_.origin_address));
  CAPSULE_RETURN_IF_ERROR(
      context_.poller.AddStream(stream->socket().get(), static_cast<EventHandler*>(this)));
  stream->output().swap(stream_.output());
  stream_ = std::move(*stream);
  return absl::OkStatus();
}

void OriginConnection::AddRequest(const Request& request) {
  if (stream_.GetUnsentByteCount() == 0) context_.unflushed_connections.insert(this);
  requests_.push_back(request);
  open_key_count_ = 0;
}

void OriginConnection::QueueRead(Lookup& lookup, std::string_view exptime) {
  std::string& output = stream_.output();
  if (lookup.is_admitted) {
    AddRequest({lookup.session, &lookup});
    // Only a meta get returns the remaining lifetime.
    output.append("mg ").append(lookup.key).append(" f c t v\r\n");
    return;
  }
  if (exptime.empty() && open_key_count_ > 0 && open_key_count_ < kMaxKeysPerGets) {
    requests_.back() = {lookup.session, &lookup};
    output.resize(output.size() - 2);
  } else {
    AddRequest({lookup.session, &lookup});
    output.append(exptime.empty() ? "gets" : "gats ").append(exptime);
  }
  output.append(" ").append(lookup.key).append("\r\n");
  requests_.emplace_back();
  if (exptime.empty()) ++open_key_count_;
}

void OriginConnection::QueueCommands(Session& session, std::string_view commands,
                                     ReplyFormat reply_format) {
  AddRequest({.session = &session, .reply_format = reply_format});
  std::string& output = stream_.output().append(commands);
  // The reply to a no-op proves that the origin has executed every command before it.
  if (reply_format <= ReplyFormat::kText) output.append("mn\r\n");
  if (reply_format == ReplyFormat::kBinary) output.append(GetBinaryNoOp());
}

bool OriginConnection::Flush() {
  open_key_count_ = 0;
  if (stream_.GetUnsentByteCount() == 0) return true;
  absl::Status status = context_.lock.GetStatus();
  if (status.ok()) status = EnsureConnected();
  if (status.ok() && !context_.lock.IsHeld(Clock::now())) return false;
  if (status.ok()) status = stream_.SendWithoutWaiting();
  if (!status.ok()) Close(status);
  return true;
}

void OriginConnection::HandleEvents(uint32_t events) {
  stream_.RecordEvents(events);
  if (const absl::Status status = ReceiveReplies(); !status.ok()) Close(status);
  if (stream_.GetUnsentByteCount() > 0) context_.unflushed_connections.insert(this);
}

absl::Status OriginConnection::ReceiveReplies() {
  while ((owner_ == nullptr || owner_->SendOutput()) && stream_.is_readable()) {
    CAPSULE_RETURN_IF_ERROR(stream_.ReceiveWithoutWaiting());
    for (bool is_complete = true; is_complete && !stream_.GetInput().empty();) {
      CAPSULE_ASSIGN_OR_RETURN(is_complete, ConsumeReply());
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> OriginConnection::ConsumeReply() {
  const std::string_view input = stream_.GetInput();
  if (requests_.empty()) return MakeReplyError(input.substr(0, input.find('\r')));
  const Request& request = requests_.front();
  if (request.reply_format == ReplyFormat::kBinary) return ConsumePacket();
  const size_t length = input.find('\n');
  if (length == std::string_view::npos) {
    if (input.size() > kMaxLineBytes) return MakeReplyError(input);
    return false;
  }
  const std::string_view line = input.substr(0, length + 1);
  if (request.session == nullptr) {
    if (line.starts_with("VALUE")) return MakeReplyError("VALUE for a key that was not requested");
    stream_.Consume(line.size());
    requests_.pop_front();
    return true;
  }
  return request.lookup != nullptr ? ConsumeItem(line, *request.lookup) : ConsumeText(line);
}

absl::StatusOr<bool> OriginConnection::ConsumeItem(std::string_view line, Lookup& lookup) {
  const std::string_view fields = line.substr(0, line.size() - 2);
  // Without an item, the line of a gets belongs to a later key or ends the reply.
  size_t reply_size = lookup.is_admitted ? line.size() : 0;
  if (constexpr std::string_view kError = "SERVER_ERROR "; fields.starts_with(kError)) {
    // The origin refused this read only, for example for lack of memory.
    stream_.Consume(reply_size);
    requests_.pop_front();
    lookup.session->FailRequest(absl::AbortedError(std::string(fields.substr(kError.size()))));
    return true;
  }
  const std::optional<ItemLine> item = ItemLine::Parse(fields, lookup.key);
  if (!item) return MakeReplyError(fields);
  if (item->exists) reply_size = line.size() + item->data_size + 2;
  if (stream_.GetInput().size() < reply_size) return false;
  const std::string_view data = stream_.GetInput().substr(line.size(), item->data_size);
  lookup.header.exists = item->exists ? 1 : 0;
  lookup.header.flags = item->flags;
  lookup.header.cas = item->cas;
  stream_.Consume(reply_size);
  requests_.pop_front();
  context_.cache.Fill(lookup, data, item->ttl_s);
  lookup.session->CompleteLookup(lookup, data);
  return true;
}

absl::StatusOr<bool> OriginConnection::ConsumeText(std::string_view line) {
  Request& request = requests_.front();
  std::string_view fields = line.substr(0, line.size() - 2);
  const std::string_view code = TakeToken(fields);
  size_t reply_size = line.size();
  bool is_last = false;
  if (request.reply_format == ReplyFormat::kDump) {
    request.session->Relay(line);
    is_last = !line.starts_with("key=");
  } else if (request.reply_format == ReplyFormat::kStream) {
    request.session->Relay(line);
    is_last = !std::exchange(request.is_streaming, true) && code != "OK";
  } else if (line == "MN\r\n") {
    is_last = true;
  } else if (code == "VA") {
    const auto data_size = ParseInteger<uint32_t>(TakeToken(fields));
    if (!data_size) return MakeReplyError(code);
    reply_size += size_t{*data_size} + 2;
    if (stream_.GetInput().size() < reply_size) return false;
    request.session->Relay(stream_.GetInput().substr(0, reply_size));
  } else if (code == "STAT") {
    const std::string_view name = TakeToken(fields);
    const auto value = context_.shared.statistics.Adjust(name, TakeToken(fields));
    request.session->Relay(value ? fmt::format("STAT {} {}\r\n", name, *value) : line);
  } else {
    request.session->Relay(line);
  }
  stream_.Consume(reply_size);
  if (is_last) CompleteRequest();
  return true;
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

void OriginConnection::Close(const absl::Status& status) {
  // A client can make the origin close its own connection, which says nothing about the items.
  if (owner_ == nullptr || owner_->IsWriting()) {
    context_.shared.coherence.SuspendFills(Clock::now() + kSuspensionMargin);
  }
  stream_ = TcpStream(FileDescriptor());
  open_key_count_ = 0;
  for (const Request& request : std::exchange(requests_, {})) {
    if (request.session != nullptr) request.session->FailRequest(status);
  }
}

}  // namespace capsule::memcached
