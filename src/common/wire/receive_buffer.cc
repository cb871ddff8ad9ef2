#include "wire/receive_buffer.h"

#include <netinet/udp.h>

#include <algorithm>
#include <optional>

namespace capsule::wire {
namespace {

// The extra 17 cache lines keep the starts of the messages in different cache sets.
constexpr size_t kMessageStrideBytes = 65536 + 17 * 64;
// UDP_MAX_SEGMENTS in recent kernels.
constexpr size_t kMaxDatagramsPerMessage = 128;

template <typename Value>
std::optional<Value> FindControlValue(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(control), sizeof(value));
    return value;
  }
  return std::nullopt;
}

// The kernel's timestamps are wall times. Adding this converts one, modulo 2^32 ns.
uint32_t MeasureClockOffsetNs() {
  const std::chrono::nanoseconds wall_time = std::chrono::system_clock::now().time_since_epoch();
  return TruncateTime(Clock::now()) - wall_time.count();
}

}  // namespace

ReceiveBuffer::ReceiveBuffer(size_t max_message_count)
    : storage_(std::make_unique_for_overwrite<std::byte[]>(kCopyBytes + max_message_count *
                                                                            kMessageStrideBytes)),
      message_limit_(max_message_count),
      message_count_(max_message_count),
      messages_(max_message_count),
      headers_(max_message_count) {
  datagrams_.reserve(max_message_count * kMaxDatagramsPerMessage + kCopyBytes / kCopyAlignment);
  for (size_t index = 0; index < max_message_count; ++index) {
    Message& message = messages_[index];
    message.data = {&storage_[kCopyBytes + index * kMessageStrideBytes], kMessageStrideBytes};
    headers_[index].msg_hdr = {&message.source, 0, &message.data, 1, message.control, 0, 0};
  }
  ResetHeaders();
}

void ReceiveBuffer::Prefault(size_t byte_count) {
  for (const Message& message : messages_) std::memset(message.data.iov_base, 0, byte_count);
}

uint32_t ReceiveBuffer::FindLocalIp(const Datagram& datagram) {
  const size_t index = (reinterpret_cast<uintptr_t>(datagram.bytes.data()) -
                        reinterpret_cast<uintptr_t>(&storage_[kCopyBytes])) /
                       kMessageStrideBytes;
  if (index >= message_count_) return 0;
  const auto info = FindControlValue<in_pktinfo>(headers_[index].msg_hdr, SOL_IP, IP_PKTINFO);
  return info ? ntohl(info->ipi_spec_dst.s_addr) : 0;
}

void ReceiveBuffer::ResetHeaders() {
  for (mmsghdr& header : std::span(headers_).first(message_count_)) {
    header.msg_hdr.msg_namelen = sizeof(Message::source);
    header.msg_hdr.msg_controllen = sizeof(Message::control);
  }
  message_count_ = datagram_count_ = 0;
}

void ReceiveBuffer::Split(size_t message_count) {
  std::optional<uint32_t> clock_offset_ns;
  for (size_t index = 0; index < message_count; ++index) {
    msghdr& header = headers_[index].msg_hdr;
    const Address source = Address::FromSockaddr(messages_[index].source);
    std::span<const std::byte> rest(static_cast<std::byte*>(messages_[index].data.iov_base),
                                    headers_[index].msg_len);
    uint32_t arrival_time_ns = 0;
    if (const auto time = FindControlValue<timespec>(header, SOL_SOCKET, SO_TIMESTAMPNS)) {
      if (!clock_offset_ns) clock_offset_ns = MeasureClockOffsetNs();
      arrival_time_ns = time->tv_sec * std::nano::den + time->tv_nsec + *clock_offset_ns;
    }
    const size_t segment_bytes =
        std::max(FindControlValue<int>(header, SOL_UDP, UDP_GRO).value_or(INT32_MAX), 1);
    do {
      const size_t size = std::min(segment_bytes, rest.size());
      datagrams_.push_back({source, rest.first(size), arrival_time_ns});
      rest = rest.subspan(size);
    } while (!rest.empty());
  }
  message_count_ = message_count;
  datagram_count_ = datagrams_.size();
}

}  // namespace capsule::wire
