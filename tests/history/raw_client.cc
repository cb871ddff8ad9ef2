#include "history/raw_client.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"
#include "base/file.h"
#include "capsule/outcome.h"
#include "history/programs.h"

namespace capsule::history {
namespace {

constexpr size_t kRouteCount = 3;
constexpr size_t kDeletedAllocationCount = 4;
constexpr size_t kDatagramHeaderBytes = 8;
constexpr size_t kReplyHeaderBytes = 24;
constexpr size_t kSenderIdOffset = 16;
constexpr size_t kSequenceOffset = 24;
// A switch keeps the replies to this many datagrams, and repeats them for a duplicate.
constexpr uint32_t kUnacknowledgedCount = 100;

template <typename Value>
void AppendValue(std::vector<std::byte>& bytes, const Value& value) {
  const auto value_bytes = std::as_bytes(std::span(&value, 1));
  bytes.insert(bytes.end(), value_bytes.begin(), value_bytes.end());
}

template <typename Value>
Value ReadValue(std::span<const std::byte> bytes, size_t offset) {
  CAPSULE_CHECK(offset + sizeof(Value) <= bytes.size(), "a reply is truncated at {}", offset);
  Value value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

std::vector<std::byte> EncodeDatagram(const Capsule& capsule, const AllocationInfo& route,
                                      uint64_t request_id, uint64_t sender_id, uint64_t sequence) {
  const std::span<const std::byte> program = GetProgram(capsule.kind).bytes();
  const auto arguments = GetArguments(capsule);
  std::vector<std::byte> bytes;
  bytes.reserve(kMaxDatagramBytes);
  AppendValue(bytes, std::array<uint8_t, kDatagramHeaderBytes>{'C', 'A', 'P', 'S', 2});
  AppendValue(bytes, std::array<uint32_t, 2>{7, kUnacknowledgedCount});
  AppendValue(bytes, sender_id);
  AppendValue(bytes, sequence);
  bytes.insert(bytes.end(), program.begin(), program.end());
  AppendValue(bytes, std::array<uint8_t, 8>{2, 0, arguments.size()});
  AppendValue(bytes, request_id);
  AppendValue(bytes, route.id);
  AppendValue(bytes, route.tenant_id);
  AppendValue(bytes, route.epoch);
  AppendValue(bytes, route.token);
  AppendValue(bytes, arguments);
  const uint16_t size = bytes.size();
  std::memcpy(&bytes[6], &size, sizeof(size));
  return bytes;
}

// Returns 0 unless the next datagram in the socket issues a sender ID.
uint64_t ReceiveSenderId(int descriptor) {
  std::array<std::byte, kDatagramHeaderBytes + kReplyHeaderBytes + sizeof(Word)> buffer{};
  recv(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT);
  const std::span reply = std::span(buffer).subspan(kDatagramHeaderBytes);
  const bool has_id = ReadValue<uint16_t>(buffer, 6) >= buffer.size() &&
                      ReadValue<ReplyStatus>(reply, 3) == ReplyStatus::kUnknownSender;
  return has_id ? ReadValue<Word>(reply, kReplyHeaderBytes) : 0;
}

}  // namespace

RawClient::RawClient(Recording& recording)
    : recording_(recording),
      random_(recording.MakeRandom()),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  CAPSULE_CHECK(socket_ >= 0, "cannot open a UDP socket: errno {}", errno);
  const int buffer_bytes = 4 << 20;
  setsockopt(socket_, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(buffer_bytes));
}

RawClient::~RawClient() { close(socket_); }

void RawClient::AddRoute(const AllocationInfo& info) {
  const std::lock_guard lock(mutex_);
  if (info.state == AllocationState::kDeleted) {
    deleted_ids_.push_back(info.id);
    if (deleted_ids_.size() <= kDeletedAllocationCount) return;
    routes_.erase(deleted_ids_.front());
    deleted_ids_.erase(deleted_ids_.begin());
    return;
  }
  if (info.switch_address.port == 0 || !info.spec.endpoints.empty()) return;
  std::vector<AllocationInfo>& routes = routes_[info.id];
  if (!routes.empty() && routes.back().epoch == info.epoch && routes.back().token == info.token &&
      routes.back().switch_address == info.switch_address) {
    return;
  }
  routes.push_back(info);
  if (routes.size() > kRouteCount) routes.erase(routes.begin());
}

void RawClient::Run(const std::stop_token& stop) {
  Pacer pacer(recording_.workload().raw_capsules_per_s);
  while (!stop.stop_requested()) {
    for (uint32_t count = pacer.TakeDueCount(recording_.GetTime()); count > 0; --count) {
      SendCapsule();
    }
    pollfd descriptor = {socket_, POLLIN, 0};
    poll(&descriptor, 1, 1);
    ReceiveReplies();
  }
  for (auto& [request_id, pending] : pending_) {
    recording_.Append(&History::capsules, std::move(pending.capsule));
  }
}

void RawClient::SendCapsule() {
  const std::lock_guard lock(mutex_);
  if (routes_.empty()) return;
  const auto draw_routes = [&]() -> const std::vector<AllocationInfo>& {
    return std::next(routes_.begin(), DrawIndex(random_, routes_.size()))->second;
  };
  const std::vector<AllocationInfo>& routes = draw_routes();
  AllocationInfo route = routes[DrawIndex(random_, routes.size())];
  const AllocationInfo& other = draw_routes().back();
  const uint32_t choice = DrawIndex(random_, 10);
  CapsuleKind kind = DrawIndex(random_, 2) == 0 ? CapsuleKind::kRead : CapsuleKind::kSwap;
  if (choice == 0 && other.id != route.id) {
    kind = CapsuleKind::kForged;
    route.token = other.token;
  } else if (choice == 1 && other.tenant_id != route.tenant_id) {
    kind = CapsuleKind::kForged;
    route.tenant_id = other.tenant_id;
  } else if (choice < 5) {
    route.token = routes.back().token;
  }
  const uint64_t request_id = recording_.TakeUniqueValue();
  const uint64_t sender_id = pending_[request_id].sender_id = sender_ids_[route.switch_address];
  const Capsule& capsule = pending_[request_id].capsule = {
      .client = kRawClient,
      .kind = kind,
      .allocation = route.id,
      .epoch = route.epoch,
      .row = DrawIndex(random_, kRegisterCount) * kRegisterRowStride,
      .value = kind == CapsuleKind::kRead ? 0 : request_id,
      .token = HashToken(route),
      .invoked = recording_.GetTime()};
  const std::vector<std::byte> datagram =
      EncodeDatagram(capsule, route, request_id, sender_id, ++sequence_);
  const sockaddr_in address = route.switch_address.ToSockaddr();
  sendto(socket_, datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof(address));
}

void RawClient::ReceiveReplies() {
  std::array<std::byte, kMaxDatagramBytes> buffer;
  sockaddr_in source{};
  socklen_t source_size = sizeof(source);
  for (ssize_t size = 0;
       (size = recvfrom(socket_, buffer.data(), buffer.size(), 0,
                        reinterpret_cast<sockaddr*>(&source), &source_size)) > 0;) {
    RecordReplies(std::span(buffer).first(size), Address::FromSockaddr(source));
  }
}

void RawClient::RecordReplies(std::span<const std::byte> datagram, Address source) {
  const size_t size = ReadValue<uint16_t>(datagram, 6);
  for (size_t offset = kDatagramHeaderBytes; offset < size;) {
    const std::span<const std::byte> reply = datagram.subspan(offset);
    const size_t word_count = ReadValue<uint8_t>(reply, 2);
    offset += kReplyHeaderBytes + word_count * sizeof(Word);
    const auto request_id = ReadValue<uint64_t>(reply, 8);
    const auto status = ReadValue<ReplyStatus>(reply, 3);
    const auto pending = pending_.find(request_id);
    if (status == ReplyStatus::kUnknownSender && pending != pending_.end() &&
        pending->second.sender_id == sender_ids_[source]) {
      sender_ids_[source] = word_count == 0 ? 0 : ReadValue<Word>(reply, kReplyHeaderBytes);
    }
    // These leave the outcome unknown, unless the capsule had no sender ID.
    if (status >= ReplyStatus::kDuplicate &&
        (pending == pending_.end() || pending->second.sender_id != 0)) {
      continue;
    }
    const std::span record = reply.first(kReplyHeaderBytes + word_count * sizeof(Word));
    if (pending == pending_.end()) {
      const auto first = first_replies_.find(request_id);
      if (first == first_replies_.end() ? WasExecuted(status)
                                        : !std::ranges::equal(first->second, record)) {
        recording_.AddProblem("a raw capsule got two different answers");
      }
      continue;
    }
    auto entry = pending_.extract(pending);
    if (entry.mapped().sender_id != 0)
      first_replies_[request_id].assign(record.begin(), record.end());
    Capsule& capsule = entry.mapped().capsule;
    capsule.completed = recording_.GetTime();
    capsule.effect = status == ReplyStatus::kOk ? Effect::kExecuted
                     : WasExecuted(status)      ? Effect::kFaulted
                                                : Effect::kNotExecuted;
    capsule.status = GetReplyStatusName(status);
    capsule.reply_epoch = ReadValue<uint32_t>(reply, 16);
    capsule.version = ReadValue<uint32_t>(reply, 20);
    for (size_t index = 0; index < word_count; ++index) {
      capsule.words.push_back(ReadValue<Word>(reply, kReplyHeaderBytes + index * sizeof(Word)));
    }
    recording_.Append(&History::capsules, std::move(capsule));
  }
}

void RunFlood(const std::stop_token& stop, const Recording& recording,
              const AllocationInfo& route) {
  // A pause is long enough for the switch to end the isolation of the flood.
  constexpr Micros kBurstTime = 1500 * kMillisecond;
  constexpr Micros kPeriod = 4000 * kMillisecond;
  const FileDescriptor flood_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  CAPSULE_CHECK(flood_socket.get() >= 0, "cannot open a UDP socket: errno {}", errno);
  std::vector<std::byte> datagram = EncodeDatagram({}, route, 0, 0, 0);
  uint64_t sender_id = 0;
  uint64_t sequence = 0;
  const sockaddr_in address = route.switch_address.ToSockaddr();
  while (!stop.stop_requested()) {
    if (const Micros now = recording.GetTime(); now % kPeriod >= kBurstTime) {
      recording.SleepUntil(now + kMillisecond);
    } else {
      if (sender_id == 0) sender_id = ReceiveSenderId(flood_socket.get());
      ++sequence;
      std::memcpy(&datagram[kSenderIdOffset], &sender_id, sizeof(sender_id));
      std::memcpy(&datagram[kSequenceOffset], &sequence, sizeof(sequence));
      sendto(flood_socket.get(), datagram.data(), datagram.size(), 0,
             reinterpret_cast<const sockaddr*>(&address), sizeof(address));
    }
  }
}

}  // namespace capsule::history
