#include "dataplane/batch.h"

#include <gtest/gtest.h>

#include <set>

#include "pipeline/test_switch.h"

namespace capsule::dataplane {
namespace {

class BatchTest : public testing::Test {
 protected:
  static constexpr Address kLoopback = {0x7f000001, 0};
  static constexpr size_t kClientCount = 20;

  BatchTest() {
    for (auto& client : clients_) client = *wire::UdpSocket::Bind(kLoopback);
  }

  void ExecuteProbeOfEachClient() {
    wire::SendBuffer probe(socket_->local_address());
    probe.AppendProbe({}, 0);
    for (const auto& client : clients_) client->Send(probe);
    ASSERT_EQ(socket_->Receive(batch_.input()).size(), kClientCount);
    batch_.Execute(*pipeline_);
  }

  pipeline::Output TakeOutput() {
    pipeline::Output output;
    for (auto& datagram : recorder_.TakeDatagrams()) output.Add(std::move(datagram));
    return output;
  }

  const std::unique_ptr<wire::UdpSocket> socket_ = *wire::UdpSocket::Bind(kLoopback);
  std::array<std::unique_ptr<wire::UdpSocket>, kClientCount> clients_;
  pipeline::DatagramRecorder recorder_;
  const std::unique_ptr<pipeline::Pipeline> pipeline_ =
      std::make_unique<pipeline::Pipeline>(recorder_);
  std::atomic<TimePoint> deadline_ = TimePoint::max();
  Batch batch_{deadline_, recorder_};
};

TEST_F(BatchTest, DiscardsOutputWhoseLeaseEndedBeforeTheSend) {
  ExecuteProbeOfEachClient();
  deadline_ = Clock::now();
  batch_.SendOutput();
  EXPECT_EQ(TakeOutput().replies.size(), 0);
}

TEST_F(BatchTest, LeaseThatEndsDuringAnInterleavedSendStopsTheRest) {
  ExecuteProbeOfEachClient();
  size_t sent_count = 0;
  batch_.SendOutputInterleaved([&] {
    if (deadline_.exchange(TimePoint::min()) == TimePoint::max()) {
      sent_count = TakeOutput().replies.size();
    }
  });
  EXPECT_GT(sent_count, 0);
  EXPECT_EQ(TakeOutput().replies.size(), 0);
}

TEST_F(BatchTest, UnsentOutputDoesNotLeaveWithTheRefusalsAfterTheLease) {
  ExecuteProbeOfEachClient();
  deadline_ = Clock::now();
  ExecuteProbeOfEachClient();
  batch_.SendOutput();
  EXPECT_EQ(TakeOutput().replies.size(), kClientCount);
}

TEST_F(BatchTest, PartialSendsMergeAnswersAndStarveNoClient) {
  constexpr size_t kRoundCount = 10;
  for (size_t round = 0; round < kRoundCount; ++round) {
    ExecuteProbeOfEachClient();
    batch_.SendPartOfOutput();
  }
  const pipeline::Output output = TakeOutput();
  std::set<uint16_t> ports;
  for (const pipeline::Reply& reply : output.replies) ports.insert(reply.destination.port);
  EXPECT_EQ(ports.size(), kClientCount);
  EXPECT_LT(output.datagrams.size(), output.replies.size() / 2);

  while (batch_.HasOutput()) batch_.SendPartOfOutput();
  EXPECT_EQ(output.replies.size() + TakeOutput().replies.size(), kRoundCount * kClientCount);
}

}  // namespace
}  // namespace capsule::dataplane
