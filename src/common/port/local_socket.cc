#include "port/local_socket.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/sockios.h>
#include <sodium/randombytes.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace capsule::port {
namespace {

// Unread doorbells count against their sender. The kernel caps this at net.core.wmem_max.
constexpr int kSendBufferBytes = 4 << 20;
// Bounds one Receive.
constexpr int kMaxReceiveCallCount = 256;

struct SocketName {
  explicit SocketName(const LocalAddress& local) {
    const char* end = fmt::format_to(&address.sun_path[1], "capsule-{:016x}", local.name);
    size = end - reinterpret_cast<const char*>(&address);
  }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&address); }

  sockaddr_un address{AF_UNIX, {}};
  socklen_t size;
};

// Of the memory and the doorbell.
using LinkDescriptors = std::array<int, 2>;

// A doorbell has only the secret.
struct Message {
  msghdr Describe() {
    data = {&body, sizeof(body)};
    return {nullptr, 0, &data, 1, control, CMSG_LEN(sizeof(LinkDescriptors)), 0};
  }

  struct {
    uint64_t secret;
    LinkDescription description;
  } body;
  iovec data;
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(LinkDescriptors))];
};

bool AttachSecretFilter(int descriptor, uint64_t secret) {
  std::array<sock_filter, 6> filter = {{
      {BPF_LD | BPF_ABS, 0, 0, 0},
      {BPF_JMP | BPF_JEQ, 0, 3, ntohl(secret)},
      {BPF_LD | BPF_ABS, 0, 0, 4},
      {BPF_JMP | BPF_JEQ, 0, 1, ntohl(secret >> 32)},
      {BPF_RET, 0, 0, UINT32_MAX},
      {BPF_RET, 0, 0, 0},
  }};
  const sock_fprog program{filter.size(), filter.data()};
  return setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0;
}

}  // namespace

uint64_t GenerateSecret() {
  uint64_t secret = 0;
  randombytes_buf(&secret, sizeof(secret));
  return secret;
}

bool IsLocalNameBound(uint64_t name) {
  if (name == 0) return false;
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketName socket_name({.name = name});
  return connect(probe.get(), socket_name.get(), socket_name.size) == 0;
}

LocalSocket LocalSocket::OpenSender() {
  LocalSocket result;
  result.descriptor_ =
      FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  setsockopt(result.descriptor(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(int));
  return result;
}

LocalSocket LocalSocket::OpenReceiver() {
  LocalSocket result = OpenSender();
  result.address_ = {GenerateSecret() | 1, GenerateSecret()};
  SocketName name(result.address_);
  if (!AttachSecretFilter(result.descriptor(), result.address_.secret) ||
      bind(result.descriptor(), name.get(), name.size) != 0) {
    return {};
  }
  return result;
}

bool LocalSocket::SendDoorbell(const LocalAddress& destination) const {
  SocketName name(destination);
  return sendto(descriptor(), &destination.secret, sizeof(destination.secret), MSG_NOSIGNAL,
                name.get(), name.size) > 0;
}

bool LocalSocket::SendLink(const LocalAddress& destination, const LinkDescription& description,
                           int memory_descriptor, int doorbell_descriptor) const {
  SocketName name(destination);
  Message message{{destination.secret, description}, {}, {}};
  msghdr header = message.Describe();
  header.msg_name = name.get();
  header.msg_namelen = name.size;
  cmsghdr* rights = CMSG_FIRSTHDR(&header);
  header.msg_controllen = rights->cmsg_len =
      CMSG_LEN((doorbell_descriptor < 0 ? 1 : 2) * sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  const LinkDescriptors descriptors = {memory_descriptor, doorbell_descriptor};
  std::memcpy(CMSG_DATA(rights), descriptors.data(), sizeof(descriptors));
  return sendmsg(descriptor(), &header, MSG_NOSIGNAL) > 0;
}

void LocalSocket::Receive(absl::FunctionRef<void(const ReceivedLink&)> attach) const {
  constexpr int kMessageCount = 4;
  std::array<Message, kMessageCount> messages;
  std::array<mmsghdr, kMessageCount> headers;
  int count = kMessageCount;
  for (int call = 0; count == kMessageCount && call < kMaxReceiveCallCount; ++call) {
    for (int index = 0; index < count; ++index) headers[index] = {messages[index].Describe(), 0};
    count = recvmmsg(descriptor(), headers.data(), count, MSG_CMSG_CLOEXEC, nullptr);
    for (int index = 0; index < count; ++index) {
      const cmsghdr* rights = CMSG_FIRSTHDR(&headers[index].msg_hdr);
      if (rights == nullptr || rights->cmsg_type != SCM_RIGHTS) continue;
      LinkDescriptors descriptors = {-1, -1};
      std::memcpy(descriptors.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
      const ReceivedLink link{messages[index].body.description, FileDescriptor(descriptors[0]),
                              FileDescriptor(descriptors[1])};
      // At the limit of descriptors the kernel drops the doorbell, which the writer would still
      // use.
      if (headers[index].msg_len == sizeof(Message::body) &&
          (headers[index].msg_hdr.msg_flags & MSG_CTRUNC) == 0) {
        attach(link);
      }
    }
  }
}

bool LocalSocket::HasUnreadOutput() const {
  int byte_count = 0;
  return is_open() && ioctl(descriptor(), SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
}

}  // namespace capsule::port
