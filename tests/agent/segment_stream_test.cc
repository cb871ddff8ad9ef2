// Two streams on a simulated network, with a simulated clock.
#include "relay/segment_stream.h"

#include <gtest/gtest.h>

#include <cstring>
#include <map>
#include <random>

namespace capsule::relay {
namespace {

class SegmentStreamTest : public testing::Test {
 protected:
  // Each segment holds its own number.
  struct Peer {
    SegmentStream stream;
    uint64_t write_count = 0;
    uint64_t read_count = 0;
    bool is_reading = true;
  };
  struct Packet {
    Peer* receiver;
    SegmentHeader header;
    std::vector<std::byte> body;
  };

  void ServePeer(Peer& peer, Peer& other) {
    while (peer.is_reading && !peer.stream.PeekInput().empty()) {
      uint64_t number = 0;
      std::memcpy(&number, peer.stream.PeekInput().data(), sizeof(number));
      ASSERT_EQ(number, peer.read_count++);
      peer.stream.ConsumeInput();
    }
    for (; peer.write_count < segment_count_ && peer.stream.HasRoom(); ++peer.write_count)
      peer.stream.AddOutput(std::as_bytes(std::span(&peer.write_count, 1)));
    peer.stream.Send(now_, [&](const SegmentHeader& header, std::span<const std::byte> body) {
      transmission_count_ += body.empty() ? 0 : 1;
      if (random_() % 100 < loss_percent_) return;
      do {
        packets_.emplace(
            now_ + min_delay_ + std::chrono::milliseconds(random_() % (max_delay_ms_ + 1)),
            Packet{&other, header, {body.begin(), body.end()}});
      } while (random_() % 100 < duplicate_percent_);
    });
  }

  // Returns whether each peer has all segments, and knows that of the other.
  bool RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += std::chrono::milliseconds(1)) {
      while (!packets_.empty() && packets_.begin()->first <= now_) {
        const Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
        packet.receiver->stream.Receive(packet.header, packet.body, now_);
      }
      ServePeer(relay_, switch_);
      ServePeer(switch_, relay_);
    }
    return relay_.read_count == segment_count_ && switch_.read_count == segment_count_ &&
           !relay_.stream.HasOutput() && !switch_.stream.HasOutput();
  }

  uint64_t segment_count_ = 2000;
  uint32_t loss_percent_ = 0;
  uint32_t duplicate_percent_ = 0;
  Duration min_delay_{};
  // Added at random.
  uint32_t max_delay_ms_ = 0;
  uint64_t transmission_count_ = 0;
  std::mt19937 random_{1};
  TimePoint now_;
  std::multimap<TimePoint, Packet> packets_;
  Peer relay_;
  Peer switch_;
};

TEST_F(SegmentStreamTest, SendsEachSegmentOnceWithoutLoss) {
  EXPECT_TRUE(RunFor(std::chrono::milliseconds(200)));
  EXPECT_EQ(transmission_count_, 2 * segment_count_);
  EXPECT_EQ(relay_.stream.retransmission_time(), TimePoint::max());
}

TEST_F(SegmentStreamTest, DeliversOnceAndInOrderDespiteLossDuplicationAndReordering) {
  loss_percent_ = duplicate_percent_ = 20;
  max_delay_ms_ = 30;
  EXPECT_TRUE(RunFor(std::chrono::seconds(100)));
}

TEST_F(SegmentStreamTest, RepeatsLittleMoreThanTheLostSegments) {
  loss_percent_ = 3;
  EXPECT_TRUE(RunFor(std::chrono::seconds(2)));
  EXPECT_LT(transmission_count_, 2 * segment_count_ * 11 / 10);
}

TEST_F(SegmentStreamTest, FillsItsWindowAtALongRoundTrip) {
  min_delay_ = std::chrono::milliseconds(100);
  const uint64_t round_trip_count = segment_count_ / SegmentStream::kMaxWindow + 10;
  EXPECT_TRUE(RunFor(static_cast<int64_t>(round_trip_count) * 2 * min_delay_));
  EXPECT_LT(transmission_count_, 2 * segment_count_ * 11 / 10);
}

TEST_F(SegmentStreamTest, BacksOffWhileNothingArrives) {
  loss_percent_ = 100;
  EXPECT_FALSE(RunFor(std::chrono::seconds(2)));
  EXPECT_LT(transmission_count_, 150);
  loss_percent_ = 0;
  EXPECT_TRUE(RunFor(std::chrono::milliseconds(400)));
}

TEST_F(SegmentStreamTest, ContinuesAfterAStalledReaderAlthoughItsAcknowledgementIsLost) {
  switch_.is_reading = false;
  EXPECT_FALSE(RunFor(std::chrono::seconds(1)));
  EXPECT_LE(relay_.write_count, SegmentStream::kMaxWindow);
  switch_.is_reading = true;
  loss_percent_ = 100;
  RunFor(std::chrono::milliseconds(1));
  loss_percent_ = 0;
  EXPECT_TRUE(RunFor(std::chrono::seconds(1)));
}

TEST_F(SegmentStreamTest, IgnoresNumbersOutsideItsWindows) {
  RunFor(std::chrono::milliseconds(10));
  for (const uint32_t number : {100'000U, UINT32_MAX})
    relay_.stream.Receive({number, number, UINT64_MAX}, std::vector<std::byte>(8), now_);
  EXPECT_TRUE(RunFor(std::chrono::seconds(1)));
}

}  // namespace
}  // namespace capsule::relay
