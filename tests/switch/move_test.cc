// What a move sends over a slow or lossy link.
#include <gtest/gtest.h>

#include <map>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

using namespace std::chrono_literals;
using Status = proto::PlacementStatus;

// Switch 1 holds a full allocation of several windows of chunks, and moves it to switch 2.
class MoveTest : public testing::Test {
 protected:
  void SetUp() override {
    const proto::Placement placement =
        MakePlacement(1, MakeLayout({{{.row_count = kStageWords, .array_count = 3}}}));
    source_.Configure({{placement}});
    fleet_.RunUntilIdle();
    for (const uint32_t block : memory::ListBlocks(placement.layout())) {
      std::ranges::fill(source_.pipeline().memory().GetBlock(block), 1);
    }
    const MovePlacements move =
        MakeMove(placement, source_.peer(), destination_.peer(), placement.layout(), 2);
    source_.Configure({{move.send}});
    destination_.Configure({{move.receive}});
  }

  // Counts the transmissions of each chunk with words.
  void CountChunk(const proto::Transfer& chunk) {
    if (!chunk.delta().empty()) ++send_counts_[chunk.chunk_index()];
  }

  SimulatedFleet fleet_{2};
  SimulatedSwitch& source_ = fleet_.GetSwitch(1);
  SimulatedSwitch& destination_ = fleet_.GetSwitch(2);
  std::map<uint32_t, uint32_t> send_counts_;
};

TEST_F(MoveTest, SendsNoChunkTwiceOverASlowLink) {
  std::vector<proto::NodeMessage> link;
  fleet_.set_filter([&](const OutgoingMessage& outgoing) {
    if (!outgoing.message.has_transfer()) return true;
    CountChunk(outgoing.message.transfer());
    link.push_back(outgoing.message);
    return false;
  });
  for (int round = 0; round < 10; ++round) {
    fleet_.RunFor(500ms);
    for (const proto::NodeMessage& message : std::exchange(link, {})) {
      destination_.Deliver(source_.node_address(), message);
    }
  }
  EXPECT_EQ(source_.FindStatus(1)->phase(), Status::PHASE_HANDED_OVER);
  EXPECT_EQ(source_.FindStatus(1)->move_pause_us(), 500000U);
  EXPECT_GT(send_counts_.size(), 10U);
  for (const auto& [chunk_index, send_count] : send_counts_) {
    EXPECT_EQ(send_count, 1U) << "chunk " << chunk_index;
  }
}

TEST_F(MoveTest, ResendsALostChunkAfterOneShortTimeout) {
  fleet_.set_filter([&](const OutgoingMessage& outgoing) {
    const proto::Transfer& chunk = outgoing.message.transfer();
    CountChunk(chunk);
    return chunk.chunk_index() != 3 || send_counts_[3] != 1 || chunk.query();
  });
  fleet_.RunFor(25ms);
  EXPECT_EQ(source_.FindStatus(1)->phase(), Status::PHASE_HANDED_OVER);
  EXPECT_EQ(send_counts_[2], 1U);
  EXPECT_EQ(send_counts_[3], 2U);
}

}  // namespace
}  // namespace capsule::control
