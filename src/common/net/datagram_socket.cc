#include "net/datagram_socket.h"

#include <fmt/compile.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <utility>

namespace capsule::net {
namespace {

constexpr int kReceiveBufferBytes = 4 << 20;
constexpr size_t kDatagramsPerCall = 16;

}  // namespace

absl::StatusOr<DatagramSocket> DatagramSocket::Bind(Address address, std::string key) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_in name = address.ToSockaddr();
  socklen_t size = sizeof(name);
  // Without SO_REUSEADDR, so that a second process with this address fails here.
  if (bind(descriptor.get(), reinterpret_cast<sockaddr*>(&name), size) != 0 ||
      getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&name), &size) != 0) {
    return MakeErrnoError("bind");
  }
  setsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof(int));
  return DatagramSocket(std::move(descriptor), Address::FromSockaddr(name), std::move(key));
}

bool DatagramSocket::Send(Address recipient, std::string_view payload) const {
  if (!admission_->AdmitDatagram(recipient.ip, kMacBytes + payload.size())) return false;
  const std::string datagram = ComputeDatagramMac(recipient, payload).append(payload);
  const sockaddr_in name = recipient.ToSockaddr();
  return sendto(descriptor(), datagram.data(), datagram.size(), 0,
                reinterpret_cast<const sockaddr*>(&name), sizeof(name)) >= 0;
}

void DatagramSocket::Receive(size_t max_count, Handler handler) const {
  std::array<std::array<char, kMaxDatagramBytes>, kDatagramsPerCall> buffers;
  std::array<iovec, kDatagramsPerCall> vectors;
  std::array<mmsghdr, kDatagramsPerCall> headers;
  for (size_t index = 0; index < kDatagramsPerCall; ++index) {
    vectors[index] = {buffers[index].data(), kMaxDatagramBytes};
    headers[index] = {{nullptr, 0, &vectors[index], 1, nullptr, 0, 0}, 0};
  }
  size_t total_count = 0;
  for (int count = kDatagramsPerCall; count == kDatagramsPerCall && total_count < max_count;) {
    count = recvmmsg(descriptor(), headers.data(), headers.size(), 0, nullptr);
    for (int index = 0; index < count; ++index, ++total_count) {
      const std::string_view datagram(buffers[index].data(), headers[index].msg_len);
      const std::string_view mac = datagram.substr(0, kMacBytes);
      const std::string_view payload = datagram.substr(mac.size());
      const bool is_authentic = AreEqualInConstantTime(mac, ComputeDatagramMac(address_, payload));
      handler(is_authentic ? std::optional(payload) : std::nullopt);
    }
  }
}

std::string DatagramSocket::ComputeDatagramMac(Address recipient, std::string_view payload) const {
  return ComputeMac(key_, fmt::format(FMT_COMPILE("capsule-node-1 {} {} {}"), recipient.ip,
                                      recipient.port, payload));
}

}  // namespace capsule::net
