// One sender's fragments must not displace those of another.
#include <gtest/gtest.h>

#include "dataplane/traffic_server.h"
#include "pipeline/test_switch.h"

namespace capsule::dataplane {
namespace {

constexpr uint32_t kLoopbackIp = 0x7f000001;

class FragmentTest : public testing::Test {
 protected:
  // Valid until the next call.
  std::array<wire::Datagram, 2> MakeFragments(uint16_t source_port) {
    buffer_.Clear();
    buffer_.AppendCapsule(GetTarget(bounds_), 1, program_, {},
                          std::vector<std::byte>(kMaxPayloadBytes));
    const Address source{kLoopbackIp, source_port};
    return {{{source, buffer_.GetDatagram(0)}, {source, buffer_.GetDatagram(1)}}};
  }

  const pipeline::Bounds bounds_ = pipeline::MakeBounds(1, 1, 10);
  const Program program_ = pipeline::AssembleOrAbort("drop");
  wire::SendBuffer buffer_;
};

TEST_F(FragmentTest, QueuedBacklogDoesNotFillTheReassembler) {
  const auto socket = wire::UdpSocket::Bind({kLoopbackIp, 0}).value();
  const auto pipeline = std::make_unique<pipeline::Pipeline>(*socket);
  const std::atomic<TimePoint> lease_deadline = TimePoint::max();
  Notifier notifier;
  LaneServer lane_server(*socket, /*public_address=*/{}, notifier);
  TrafficServer server(*pipeline, *socket, lane_server, lease_deadline, /*device=*/nullptr);
  pipeline->Publish(bounds_);
  buffer_.numbering().sender_id = pipeline->OpenSender(bounds_.tenant_id);
  constexpr size_t kCapsuleCount = 4 * wire::Reassembler::kCapacity;
  Batch batch(lease_deadline, *socket);
  for (size_t count = 0; count < kCapsuleCount; ++count) {
    batch.input().Clear();
    for (const wire::Datagram& fragment : MakeFragments(1)) batch.input().AddCopy(fragment);
    server.ExecuteBatch(batch);
  }
  ASSERT_LT(pipeline->counters().executed, kCapsuleCount / 2);
  while (server.HasWork()) {
    server.ReceiveFromSocket();
    server.ServeTurn([] {});
  }
  EXPECT_EQ(pipeline->counters().executed, kCapsuleCount);
}

TEST_F(FragmentTest, SourceWithManyUnmatchedFragmentsDisplacesItsOwn) {
  wire::Reassembler reassembler;
  const auto [first, second] = MakeFragments(1);
  const std::vector<std::byte> second_bytes = pipeline::ToVector(second.bytes);
  reassembler.AddFragment(first);
  for (size_t count = 0; count < 4 * wire::Reassembler::kCapacity; ++count) {
    reassembler.AddFragment(MakeFragments(2)[1]);
  }
  EXPECT_FALSE(reassembler.AddFragment({second.peer, second_bytes}).empty());
}

}  // namespace
}  // namespace capsule::dataplane
