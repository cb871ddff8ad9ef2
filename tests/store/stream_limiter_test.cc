#include "store/stream_limiter.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <fstream>

#include "base/temporary_directory.h"
#include "store/etcd_process.h"

namespace capsule::store {
namespace {

constexpr uint64_t kLimit = StreamLimiter::kMaxUnappendedBytes;

// This process stands for the member, and has both ends of one connection to its peer port.
class StreamLimiterTest : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in name = Address{INADDR_LOOPBACK, 0}.ToSockaddr();
    auto* const generic_name = reinterpret_cast<sockaddr*>(&name);
    socklen_t size = sizeof(name);
    ASSERT_EQ(bind(listener_.get(), generic_name, size), 0);
    ASSERT_EQ(listen(listener_.get(), 1), 0);
    ASSERT_EQ(getsockname(listener_.get(), generic_name, &size), 0);
    ASSERT_EQ(connect(outgoing_.get(), generic_name, size), 0);
    accepted_ = FileDescriptor(accept(listener_.get(), nullptr, nullptr));
    if (DuplicateSockets(getpid()).empty()) GTEST_SKIP() << "the kernel refuses pidfd_getfd";

    std::filesystem::create_directories(segment_path_.parent_path());
    std::ofstream(segment_path_) << "entry";
    AllocatorConfig config;
    config.etcd_peer_address = {INADDR_LOOPBACK, ntohs(name.sin_port)};
    limiter_.emplace(getpid(), config, directory_.path());
    // The first call finds a new log, and the second reads the byte counts.
    for (int count = 0; count < 2; ++count) ASSERT_EQ(limiter_->CloseRedundantStreams(), 0);
  }

  static void TransferBytes(const FileDescriptor& sender, const FileDescriptor& receiver,
                            uint64_t byte_count) {
    std::array<char, 4096> buffer{};
    while (byte_count > 0) {
      const ssize_t size = std::min<uint64_t>(byte_count, buffer.size());
      ASSERT_EQ(send(sender.get(), buffer.data(), size, MSG_NOSIGNAL), size);
      ASSERT_EQ(recv(receiver.get(), buffer.data(), size, MSG_WAITALL), size);
      byte_count -= size;
    }
  }

  void AppendToLog() const {
    last_write_time(segment_path_, last_write_time(segment_path_) + std::chrono::seconds(1));
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path segment_path_ =
      directory_.path() / "member/wal/0000000000000000-0000000000000000.wal";
  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  const FileDescriptor outgoing_{socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor accepted_;
  std::optional<StreamLimiter> limiter_;
};

TEST_F(StreamLimiterTest, ClosesAStreamThatExceedsTheLimitWithoutAnAppend) {
  TransferBytes(accepted_, outgoing_, kLimit);
  EXPECT_EQ(limiter_->CloseRedundantStreams(), 0);
  TransferBytes(accepted_, outgoing_, 1);
  ASSERT_EQ(limiter_->CloseRedundantStreams(), 1);
  char byte = 0;
  EXPECT_EQ(recv(accepted_.get(), &byte, 1, 0), 0);
}

TEST_F(StreamLimiterTest, KeepsAStreamWhileTheLogGrows) {
  TransferBytes(accepted_, outgoing_, 2 * kLimit);
  AppendToLog();
  for (int count = 0; count < 3; ++count) EXPECT_EQ(limiter_->CloseRedundantStreams(), 0);
}

TEST_F(StreamLimiterTest, KeepsAnAcceptedConnectionWhichMayCarryADatabase) {
  TransferBytes(outgoing_, accepted_, 2 * kLimit);
  EXPECT_EQ(limiter_->CloseRedundantStreams(), 0);
}

}  // namespace
}  // namespace capsule::store
