// A TCP connection over loopback, whose server reads nothing.
#include "relay/stall_detector.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>

#include "base/file.h"
#include "capsule/address.h"
#include "relay/limits.h"

namespace capsule::relay {
namespace {

class StallDetectorTest : public testing::Test {
 protected:
  StallDetectorTest() {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address = Address{INADDR_LOOPBACK, 0}.ToSockaddr();
    socklen_t size = sizeof(address);
    auto* const name = reinterpret_cast<sockaddr*>(&address);
    EXPECT_EQ(bind(listener.get(), name, size), 0);
    EXPECT_EQ(listen(listener.get(), 1), 0);
    getsockname(listener.get(), name, &size);
    EXPECT_EQ(connect(client_.get(), name, size), 0);
    server_ = FileDescriptor(accept(listener.get(), nullptr, nullptr));
  }

  // Returns whether `byte_count` more bytes, and then kLinkStallTimeout, end in a stall.
  bool IsStalledAfterSend(size_t byte_count) {
    const std::vector<char> bytes(byte_count);
    detector_.MeasureStall(client_.get(), now_);
    send(client_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return detector_.MeasureStall(client_.get(), now_ += kLinkStallTimeout) >= kLinkStallTimeout;
  }

  const FileDescriptor client_{socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor server_;
  StallDetector detector_;
  TimePoint now_;
};

TEST_F(StallDetectorTest, DroppedPacketsAreAStall) {
  sock_filter drop_all = BPF_STMT(BPF_RET, 0);
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(server_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  EXPECT_TRUE(IsStalledAfterSend(8));
}

TEST_F(StallDetectorTest, AFullReceiveBufferIsNoStall) {
  // The window closes only after some probes, and the test's clock is faster than the kernel's.
  const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
  for (int count = 0; count < 100; count = IsStalledAfterSend(1 << 20) ? 0 : count + 1)
    ASSERT_LT(Clock::now(), deadline);
}

}  // namespace
}  // namespace capsule::relay
