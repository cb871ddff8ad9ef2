#include "lane/unix_socket.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>

namespace capsule::lane {
namespace {

constexpr size_t kMaxDescriptorCount = 4;

struct alignas(cmsghdr) ControlBuffer {
  std::byte bytes[CMSG_SPACE(kMaxDescriptorCount * sizeof(int))] = {};
};

// Opens a socket, and calls `function`, which is bind or connect.
FileDescriptor OpenSocket(const std::string& name,
                          int (*function)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{AF_UNIX, {}};
  errno = ENAMETOOLONG;
  if (name.copy(address.sun_path, sizeof(address.sun_path) - 1) != name.size())
    return FileDescriptor();
  FileDescriptor result(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool has_succeeded = function(result.get(), reinterpret_cast<const sockaddr*>(&address),
                                      offsetof(sockaddr_un, sun_path) + name.size()) == 0;
  return has_succeeded ? std::move(result) : FileDescriptor();
}

}  // namespace

FileDescriptor ListenAt(const std::string& name) {
  const bool is_path = !name.starts_with('\0');
  if (is_path && !ConnectTo(name).is_open() && errno == ECONNREFUSED) unlink(name.c_str());
  FileDescriptor listener = OpenSocket(name, bind);
  const bool is_listening = listener.is_open() && (!is_path || chmod(name.c_str(), 0666) == 0) &&
                            listen(listener.get(), SOMAXCONN) == 0;
  return is_listening ? std::move(listener) : FileDescriptor();
}

FileDescriptor ConnectTo(const std::string& name) { return OpenSocket(name, connect); }

bool SendBytes(const FileDescriptor& connection, std::span<const std::byte> bytes,
               const std::vector<int>& descriptors) {
  iovec data{const_cast<std::byte*>(bytes.data()), bytes.size()};
  ControlBuffer control;
  const size_t descriptor_bytes = std::min(descriptors.size(), kMaxDescriptorCount) * sizeof(int);
  const msghdr header{
      nullptr, 0, &data, 1, control.bytes, descriptors.empty() ? 0 : CMSG_LEN(descriptor_bytes), 0};
  if (cmsghdr* rights = CMSG_FIRSTHDR(&header)) {
    rights->cmsg_len = header.msg_controllen;
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptor_bytes);
  }
  return sendmsg(connection.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT) > 0;
}

bool ReceiveBytes(const FileDescriptor& connection, std::span<std::byte> bytes,
                  std::span<FileDescriptor> descriptors) {
  iovec data{bytes.data(), bytes.size()};
  ControlBuffer control;
  const size_t max_count = std::min(descriptors.size(), kMaxDescriptorCount);
  msghdr header{nullptr, 0, &data, 1, control.bytes, CMSG_LEN(max_count * sizeof(int)), 0};
  const ssize_t byte_count = recvmsg(connection.get(), &header, MSG_CMSG_CLOEXEC);
  if (byte_count < 0) return false;
  size_t count = 0;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (; count < (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int); ++count) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(rights) + count * sizeof(int), sizeof(int));
      descriptors[count] = FileDescriptor(descriptor);
    }
  }
  errno = EPROTO;
  // At the limit of descriptors the kernel drops those that do not fit.
  return byte_count == std::ssize(bytes) && count == descriptors.size();
}

bool PeekBytes(const FileDescriptor& connection, std::span<std::byte> bytes) {
  shutdown(connection.get(), SHUT_RD);
  return recv(connection.get(), bytes.data(), bytes.size(), MSG_PEEK | MSG_TRUNC | MSG_DONTWAIT) ==
         std::ssize(bytes);
}

void ShutDownConnection(const FileDescriptor& connection) {
  shutdown(connection.get(), SHUT_RDWR);
  while (recv(connection.get(), nullptr, 0, MSG_DONTWAIT | MSG_TRUNC) > 0) {
  }
}

bool HasUnreadOutput(const FileDescriptor& connection) {
  int byte_count = 0;
  return ioctl(connection.get(), SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
}

}  // namespace capsule::lane
