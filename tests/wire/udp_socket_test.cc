#include "wire/udp_socket.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/test_switch.h"

namespace capsule::wire {
namespace {

using Bytes = std::vector<std::byte>;

class UdpSocketTest : public testing::Test {
 protected:
  static constexpr Address kLoopback = {0x7f000001, 0};

  std::vector<Bytes> ReceiveDatagrams(size_t count) {
    std::vector<Bytes> received;
    while (received.size() < count && receiver_->WaitUntilReadable(std::chrono::seconds(10))) {
      for (const Datagram& datagram : receiver_->Receive(buffer_)) {
        EXPECT_EQ(datagram.peer, sender_->local_address());
        received.push_back(pipeline::ToVector(datagram.bytes));
      }
    }
    return received;
  }

  void ExpectFullBufferArrives() {
    SendBuffer batch(receiver_->local_address());
    for (uint64_t request_id = 0; batch.AppendProbe({}, request_id);) ++request_id;
    std::vector<Bytes> expected(batch.datagram_count());
    for (size_t index = 0; index < expected.size(); ++index) {
      expected[index] = pipeline::ToVector(batch.GetDatagram(index));
    }
    sender_->Send(batch);
    EXPECT_TRUE(ReceiveDatagrams(kMaxDatagramsPerSend) == expected);
    EXPECT_EQ(sender_->send_failure_count(), 0);
  }

  const std::unique_ptr<UdpSocket> sender_ = *UdpSocket::Bind(kLoopback);
  const std::unique_ptr<UdpSocket> receiver_ = *UdpSocket::Bind(kLoopback);
  ReceiveBuffer buffer_{4};
};

TEST_F(UdpSocketTest, SegmentedSendArrivesAsItsDatagrams) { ExpectFullBufferArrives(); }

TEST_F(UdpSocketTest, FallsBackWhereTheKernelRefusesSegmentation) {
  // Linux refuses GSO on a socket that sends no checksums.
  const int enabled = 1;
  ASSERT_EQ(setsockopt(sender_->descriptor(), SOL_SOCKET, SO_NO_CHECK, &enabled, sizeof(enabled)),
            0);
  ExpectFullBufferArrives();
}

TEST_F(UdpSocketTest, RefusedDestinationDoesNotStopTheBatch) {
  std::vector<SendBuffer> batches;
  for (uint64_t index = 0; index < 100; ++index) {
    // Port 0 is invalid, and buffer 20 stays empty.
    batches.emplace_back(index == 10 ? kLoopback : receiver_->local_address(), 1);
    if (index != 20) batches.back().AppendProbe({}, index);
  }
  sender_->Send(batches);
  EXPECT_EQ(ReceiveDatagrams(98).size(), 98);
  EXPECT_EQ(sender_->send_failure_count(), 1);
  EXPECT_TRUE(receiver_->Receive(buffer_).empty());
}

TEST_F(UdpSocketTest, DeliversEmptyAndOversizedDatagramsWhole) {
  const std::vector<Bytes> expected = {Bytes(), Bytes(60000, std::byte{1})};
  for (const Bytes& bytes : expected) sender_->SendDatagram({receiver_->local_address(), bytes});
  EXPECT_TRUE(ReceiveDatagrams(2) == expected);
}

TEST_F(UdpSocketTest, BindErrorNamesTheAddress) {
  const absl::Status status = UdpSocket::Bind(receiver_->local_address()).status();
  EXPECT_EQ(status.code(), absl::StatusCode::kAlreadyExists);
  EXPECT_THAT(GetMessage(status), testing::HasSubstr(receiver_->local_address().ToString()));
}

}  // namespace
}  // namespace capsule::wire
