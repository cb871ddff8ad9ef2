// Two hosts on one Ethernet link: network namespaces joined by a veth pair. Loopback has no ARP.
// Needs capsule_launcher.
#pragma once

#include <sched.h>
#include <sys/socket.h>

#include <cstdlib>

#include "base/file.h"
#include "launcher/private_network.h"
#include "support/test_helpers.h"

namespace capsule {

// The test runs on the local host. Every address of 10.9.0.0/16 but these two is down.
class EthernetTest : public testing::Test {
 protected:
  static constexpr uint32_t kLocalIp = 0x0a090001;
  static constexpr uint32_t kRemoteIp = 0x0a090002;
  static constexpr uint32_t kFirstDeadIp = 0x0a090100;

  void SetUp() override {
    ASSERT_OK(EnterPrivateNetwork());
    remote_namespace_ = EnterNewNamespace();
    local_namespace_ = EnterNewNamespace();
    RunCommand(fmt::format("ip link add eth0 type veth peer name eth0 netns /proc/{}/fd/{}",
                           getpid(), remote_namespace_.get()));
    RunOnRemoteHost([] { RunCommand("ip addr add 10.9.0.2/16 dev eth0 && ip link set eth0 up"); });
    RunCommand("ip addr add 10.9.0.1/16 dev eth0 && ip link set eth0 up && ip link set lo up");
    const auto is_up = [] { return std::system("ip link show eth0 | grep -q 'state UP'") == 0; };
    ASSERT_TRUE(WaitUntil(is_up));
    RunOnRemoteHost([&] { ASSERT_TRUE(WaitUntil(is_up)); });
  }

  // A socket that `action` opens stays on the remote host.
  template <typename Action>
  void RunOnRemoteHost(Action action) {
    ASSERT_EQ(setns(remote_namespace_.get(), CLONE_NEWNET), 0);
    action();
    ASSERT_EQ(setns(local_namespace_.get(), CLONE_NEWNET), 0);
  }

  static void RunCommand(const std::string& command) {
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
  }

  // Gives the socket the send buffer that Debian's default net.core.wmem_max allows.
  static void LimitSendBuffer(int descriptor) {
    const int byte_count = 212992;
    ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &byte_count, sizeof(byte_count)), 0);
  }

 private:
  static FileDescriptor EnterNewNamespace() {
    EXPECT_EQ(unshare(CLONE_NEWNET), 0);
    return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  }

  FileDescriptor remote_namespace_;
  FileDescriptor local_namespace_;
};

}  // namespace capsule
