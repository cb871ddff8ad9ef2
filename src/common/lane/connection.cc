#include "lane/connection.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

namespace capsule::lane {
namespace {

struct SocketName {
  // In the abstract namespace.
  explicit SocketName(uint64_t name) {
    const char* end = fmt::format_to(&address.sun_path[1], "capsule-lanes-{:016x}", name);
    size = end - reinterpret_cast<const char*>(&address);
  }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{AF_UNIX, {}};
  socklen_t size;
};

FileDescriptor OpenSocket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Of the memory file and the doorbell.
using GrantDescriptors = std::array<int, 2>;

struct GrantMessage {
  msghdr Describe() {
    data = {&grant, sizeof(grant)};
    return {nullptr, 0, &data, 1, control, CMSG_LEN(sizeof(GrantDescriptors)), 0};
  }

  Grant grant{};
  iovec data{};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(GrantDescriptors))] = {};
};

}  // namespace

std::optional<Offer> ParseOffer(std::span<const std::byte> datagram) {
  Offer offer;
  if (datagram.size() != sizeof(offer) ||
      std::memcmp(datagram.data(), &offer, offsetof(Offer, secrets)) != 0) {
    return std::nullopt;
  }
  std::memcpy(&offer, datagram.data(), sizeof(offer));
  return offer;
}

FileDescriptor Listen(uint64_t socket_name) {
  FileDescriptor listener = OpenSocket();
  const SocketName name(socket_name);
  const bool is_listening =
      bind(listener.get(), name.get(), name.size) == 0 && listen(listener.get(), SOMAXCONN) == 0;
  return is_listening ? std::move(listener) : FileDescriptor();
}

FileDescriptor Connect(uint64_t socket_name, const Ticket& ticket) {
  FileDescriptor connection = OpenSocket();
  const SocketName name(socket_name);
  const bool is_sent = connect(connection.get(), name.get(), name.size) == 0 &&
                       send(connection.get(), &ticket, sizeof(ticket), MSG_NOSIGNAL) > 0;
  return is_sent ? std::move(connection) : FileDescriptor();
}

std::optional<Ticket> PeekTicket(const FileDescriptor& connection) {
  Ticket ticket;
  shutdown(connection.get(), SHUT_RD);
  if (recv(connection.get(), &ticket, sizeof(ticket), MSG_PEEK | MSG_TRUNC | MSG_DONTWAIT) !=
      sizeof(ticket)) {
    return std::nullopt;
  }
  return ticket;
}

bool SendGrant(const FileDescriptor& connection, const Grant& grant, const FileDescriptor& file,
               const FileDescriptor& doorbell) {
  GrantMessage message{grant};
  const msghdr header = message.Describe();
  cmsghdr* rights = CMSG_FIRSTHDR(&header);
  rights->cmsg_len = header.msg_controllen;
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  const GrantDescriptors descriptors = {file.get(), doorbell.get()};
  std::memcpy(CMSG_DATA(rights), descriptors.data(), sizeof(descriptors));
  return sendmsg(connection.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT) > 0;
}

std::optional<ReceivedGrant> ReceiveGrant(const FileDescriptor& connection) {
  GrantMessage message;
  msghdr header = message.Describe();
  const ssize_t byte_count = recvmsg(connection.get(), &header, MSG_CMSG_CLOEXEC);
  if (byte_count < 0) return std::nullopt;
  GrantDescriptors descriptors = {-1, -1};
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    std::memcpy(descriptors.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
  }
  ReceivedGrant received{message.grant, FileDescriptor(descriptors[0]),
                         FileDescriptor(descriptors[1])};
  // At the limit of descriptors the kernel drops those that do not fit.
  if (byte_count == sizeof(Grant) && received.doorbell.is_open()) return received;
  errno = EPROTO;
  return std::nullopt;
}

}  // namespace capsule::lane
