// The reset of a half-open connection.
#include "memcached/tcp_stream.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

namespace capsule::memcached {
namespace {

// For the calling thread, as before Linux 6.3.
void DisableLocalPortRangeOption() {
  constexpr uint32_t kLocalPortRangeOption = 51;
  std::array<sock_filter, 6> filter = {{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, SYS_setsockopt},
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, args[2])},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, kLocalPortRangeOption},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | ENOPROTOOPT},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
  }};
  const sock_fprog program = {filter.size(), filter.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

Address GetLocalAddress(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  EXPECT_EQ(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

FileDescriptor OpenListener() {
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address = Address{INADDR_LOOPBACK, 0}.ToSockaddr();
  EXPECT_EQ(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_EQ(listen(listener.get(), 1), 0);
  return listener;
}

// The expected failure of the known issue B408.
TEST(TcpStreamTest, ResetsAConnectionWhosePortIsSharedOnAnOlderKernel) {
  const FileDescriptor origin = OpenListener();
  const FileDescriptor other_server = OpenListener();
  const FileDescriptor other_client(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in peer = GetLocalAddress(other_server).ToSockaddr();
  ASSERT_EQ(connect(other_client.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)), 0);
  bool is_reset = false;
  std::thread([&] {
    DisableLocalPortRangeOption();
    is_reset = ResetHalfOpenConnection(GetLocalAddress(other_client), GetLocalAddress(origin));
  }).join();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reset), "is_reset");
}

}  // namespace
}  // namespace capsule::memcached
