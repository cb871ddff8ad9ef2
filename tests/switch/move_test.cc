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
    move_ = MakeMove(placement, source_.peer(), destination_.peer(), placement.layout(), 2);
    source_.Configure({{move_.send}});
    destination_.Configure({{move_.receive}});
  }

  // Counts the transmissions of each chunk with words.
  void CountChunk(const proto::Transfer& chunk) {
    if (!chunk.delta().empty()) ++send_counts_[chunk.chunk_index()];
  }

  // Runs the move up to the seal, and returns the handover datagram instead of delivering it. The
  // last Transfer is lost, and so are the queries for it.
  proto::NodeMessage InterceptHandover() {
    fleet_.set_filter([this](const OutgoingMessage& outgoing) {
      if (IsHandover(outgoing.message)) handover_ = outgoing.message;
      // The first pass has read row 0, so the last delta has it again.
      if (outgoing.message.transfer().chunk_index() == 1) AddToCounter(source_);
      return !IsHandover(handover_) || outgoing.message.has_transfer_ack();
    });
    fleet_.RunUntilIdle();
    return handover_;
  }

  TestReply AddToCounter(SimulatedSwitch& node) {
    static const Program kProgram =
        *Program::Assemble(".array counter\n.result total\nadd_fetch total, counter[0], 1");
    return node.Execute(MakeTarget(move_.send), kProgram, {});
  }

  MovePlacements move_;
  proto::NodeMessage handover_;
  SimulatedFleet fleet_{2};
  SimulatedSwitch& source_ = fleet_.GetSwitch(1);
  SimulatedSwitch& destination_ = fleet_.GetSwitch(2);
  std::map<uint32_t, uint32_t> send_counts_;
};

TEST_F(MoveTest, SendsNoChunkTwiceOverASlowLink) {
  // Between two hosts, this round trip would exceed kMaxMoveTimeGain.
  source_.SetClockId(1);
  destination_.SetClockId(1);
  std::vector<proto::NodeMessage> link;
  fleet_.set_filter([&](const OutgoingMessage& outgoing) {
    if (!outgoing.message.has_transfer() && !IsHandover(outgoing.message)) return true;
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

TEST_F(MoveTest, ZeroesTheSourceOnceTheHandoverIsAcknowledged) {
  const auto count_nonzero_words = [this] {
    size_t count = 0;
    for (const uint32_t block : memory::ListBlocks(move_.send.layout())) {
      count +=
          kBlockWords - std::ranges::count(source_.pipeline().memory().GetBlock(block), Word{0});
    }
    return count;
  };
  const proto::NodeMessage handover = InterceptHandover();
  EXPECT_EQ(count_nonzero_words(), 3 * kStageWords);
  destination_.Deliver(source_.node_address(), handover);
  destination_.Poll();
  fleet_.RunUntilIdle();
  EXPECT_EQ(count_nonzero_words(), 0U);
  EXPECT_EQ(source_.FindStatus(1)->phase(), Status::PHASE_HANDED_OVER);
  EXPECT_EQ(AddToCounter(source_).status, ReplyStatus::kMoved);
}

TEST_F(MoveTest, AppliesTheHandoverDatagramOnceAndOnlyIfIntact) {
  const proto::NodeMessage handover = InterceptHandover();
  const size_t size = handover.replica_message().size();
  ASSERT_GT(size, sizeof(pipeline::HandoverHeader) + kCipherTagBytes);
  for (size_t index = 0; index < size; ++index) {
    proto::NodeMessage damaged = handover;
    (*damaged.mutable_replica_message())[index] ^= 1;
    destination_.Deliver(source_.node_address(), damaged);
    damaged.set_replica_message(handover.replica_message().substr(0, index));
    destination_.Deliver(source_.node_address(), damaged);
  }
  EXPECT_EQ(destination_.pipeline().counters().malformed, 2 * size);
  EXPECT_EQ(AddToCounter(destination_).status, ReplyStatus::kBusy);

  for (const Word expected_total : {3, 4}) {
    destination_.Deliver(source_.node_address(), handover);
    EXPECT_EQ(AddToCounter(destination_).results, std::vector{expected_total});
  }
}

TEST_F(MoveTest, RefusesTheHandoverDatagramAfterACancellation) {
  const proto::NodeMessage handover = InterceptHandover();
  move_.receive.set_cancel_move(true);
  destination_.Configure({{move_.receive}});
  destination_.Deliver(source_.node_address(), handover);
  fleet_.RunUntilIdle();
  EXPECT_EQ(destination_.FindStatus(1)->phase(), Status::PHASE_CANCELLED);
  EXPECT_EQ(AddToCounter(destination_).status, ReplyStatus::kBusy);
}

TEST_F(MoveTest, ReportsThePauseUntilTheActivationAndNotUntilTheAcknowledgement) {
  const proto::NodeMessage handover = InterceptHandover();
  fleet_.RunFor(3ms);
  destination_.Deliver(source_.node_address(), handover);
  fleet_.RunFor(10ms);
  destination_.Poll();
  fleet_.RunUntilIdle();
  // The allowance for clock drift over 3 ms is 3 us.
  EXPECT_EQ(source_.FindStatus(1)->move_pause_us(), 3003U);
}

// An allocation has moved from switch 1 to 2, and on to 3.
class RedirectTest : public testing::Test {
 protected:
  void SetUp() override {
    placement_.mutable_access()->add_endpoints("10.0.0.9:9000");
    fleet_.GetSwitch(1).Configure({{placement_}});
    fleet_.RunUntilIdle();
    for (const SwitchId source_id : {1, 2}) {
      SimulatedSwitch& source = fleet_.GetSwitch(source_id);
      SimulatedSwitch& destination = fleet_.GetSwitch(source_id + 1);
      const MovePlacements move = MakeMove(placement_, source.peer(), destination.peer(),
                                           placement_.layout(), source_id + 1);
      source.Configure({{move.send}});
      destination.Configure({{move.receive}});
      fleet_.RunUntilIdle();
      placement_ = move.serve;
      destination.Configure({{placement_}});
      source.Configure(source.MakeConfigure({}));
      fleet_.RunUntilIdle();
    }
  }

  void DisconnectFirstSwitch() {
    fleet_.set_filter([this](const OutgoingMessage& outgoing) {
      return outgoing.recipient != fleet_.GetSwitch(1).node_address();
    });
  }

  // Of the lease of switch 1.
  TimePoint GetForwardingExpiry() {
    return fleet_.GetSwitch(1).pipeline().FindBounds(1)->forwarding_expiry;
  }

  // For the whole redirect of the disconnected switch 1, the change is pending whenever that switch
  // can forward. It completes within 100 ms of the lease's end.
  void ExpectPendingWhileFirstSwitchForwards(proto::PlacementStatus::Phase phase) {
    const TimePoint expiry = GetForwardingExpiry();
    ASSERT_GT(expiry, fleet_.now());
    const TimePoint deadline = fleet_.now() + kRedirectDuration + 100ms;
    for (; fleet_.GetSwitch(1).pipeline().FindBounds(1) != nullptr; fleet_.RunFor(10ms)) {
      ASSERT_LT(fleet_.now(), deadline);
      ASSERT_EQ(GetForwardingExpiry(), expiry);
      if (fleet_.now() <= expiry) {
        ASSERT_TRUE(current_.FindStatus(1));
        ASSERT_TRUE(current_.FindStatus(1)->is_access_pending());
        ASSERT_EQ(current_.FindStatus(1)->phase(), phase);
      } else if (fleet_.now() > expiry + 100ms) {
        ASSERT_FALSE(current_.FindStatus(1));
      }
    }
    EXPECT_FALSE(current_.FindStatus(1));
  }

  void RemoveEndpoint() {
    placement_.mutable_access()->set_endpoints(0, "");
    current_.Configure({{placement_}});
    fleet_.RunUntilIdle();
  }

  SimulatedFleet fleet_{3};
  SimulatedSwitch& current_ = fleet_.GetSwitch(3);
  proto::Placement placement_ = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
};

TEST_F(RedirectTest, EveryRecentSourceFollowsAChangeOfTheAccess) {
  RemoveEndpoint();
  for (const SwitchId switch_id : {1, 2, 3}) {
    EXPECT_EQ(fleet_.GetSwitch(switch_id).pipeline().FindBounds(1)->access->endpoints.at(0),
              Address())
        << switch_id;
  }
  EXPECT_FALSE(current_.FindStatus(1));
}

TEST_F(RedirectTest, ASourceKeepsItsLeaseForAnAllocationWithoutEndpoints) {
  placement_.mutable_access()->clear_endpoints();
  current_.Configure({{placement_}});
  for (int step = 0; step < 300; ++step) {
    fleet_.RunFor(10ms);
    ASSERT_GT(GetForwardingExpiry(), fleet_.now());
  }
}

TEST_F(RedirectTest, AChangeIsPendingUntilTheLeaseOfAnUnreachableSourceEnds) {
  DisconnectFirstSwitch();
  RemoveEndpoint();
  ExpectPendingWhileFirstSwitchForwards(proto::PlacementStatus::PHASE_WORKING);
}

TEST_F(RedirectTest, ARemovalIsPendingUntilTheLeaseOfAnUnreachableSourceEnds) {
  DisconnectFirstSwitch();
  current_.Configure(current_.MakeConfigure({}));
  fleet_.RunUntilIdle();
  ExpectPendingWhileFirstSwitchForwards(proto::PlacementStatus::PHASE_REMOVING);
}

TEST_F(RedirectTest, ASourceThatReturnsAfterItsLeaseEndsTheRedirectOfARemovedAllocation) {
  DisconnectFirstSwitch();
  current_.Configure(current_.MakeConfigure({}));
  fleet_.RunFor(1s);
  EXPECT_LT(GetForwardingExpiry(), fleet_.now());
  fleet_.set_filter([](const OutgoingMessage& /*outgoing*/) { return true; });
  fleet_.RunFor(200ms);
  EXPECT_FALSE(current_.FindStatus(1));
  for (const SwitchId switch_id : {1, 2, 3}) {
    EXPECT_EQ(fleet_.GetSwitch(switch_id).pipeline().FindBounds(1), nullptr) << switch_id;
  }
}

TEST_F(RedirectTest, ARemovalIsCompleteOnceEveryRedirectHasEnded) {
  DisconnectFirstSwitch();
  current_.Configure(current_.MakeConfigure({}));
  fleet_.RunFor(300ms);
  EXPECT_TRUE(current_.FindStatus(1));
  fleet_.set_filter([](const OutgoingMessage& /*outgoing*/) { return true; });
  fleet_.RunFor(200ms);
  EXPECT_FALSE(current_.FindStatus(1));
  for (const SwitchId switch_id : {1, 2, 3}) {
    EXPECT_EQ(fleet_.GetSwitch(switch_id).pipeline().FindBounds(1), nullptr) << switch_id;
  }
}

TEST_F(RedirectTest, EveryRedirectEndsWhenTheCurrentSwitchFails) {
  SimulatedSwitch& source = fleet_.GetSwitch(2);
  proto::Configure configure = source.MakeConfigure({});
  *configure.mutable_membership()->add_grantors() = current_.peer();
  source.Configure(configure);
  fleet_.RunUntilIdle();
  ASSERT_NE(source.pipeline().FindBounds(1), nullptr);
  source.Configure(source.MakeConfigure({}));
  fleet_.RunUntilIdle();
  EXPECT_EQ(source.pipeline().FindBounds(1), nullptr);
  EXPECT_EQ(fleet_.GetSwitch(1).pipeline().FindBounds(1), nullptr);
}

TEST_F(RedirectTest, ARedirectOutlastsTheReplacementOfTheCurrentSwitchAsAGrantor) {
  SimulatedSwitch& source = fleet_.GetSwitch(2);
  proto::Configure configure = source.MakeConfigure({});
  *configure.mutable_membership()->add_grantors() = current_.peer();
  source.Configure(configure);
  configure = source.MakeConfigure({});
  configure.mutable_membership()->add_replaced_grantor_ids(current_.peer().switch_id());
  source.Configure(configure);
  source.Configure(source.MakeConfigure({}));
  fleet_.RunUntilIdle();
  EXPECT_NE(source.pipeline().FindBounds(1), nullptr);
}

TEST(TransferShareTest, TheBytesInFlightOfATenantDoNotGrowWithItsMoves) {
  const auto count_bytes_in_flight = [](uint32_t move_count) {
    SimulatedFleet fleet(2);
    SimulatedSwitch& source = fleet.GetSwitch(1);
    SimulatedSwitch& destination = fleet.GetSwitch(2);
    std::vector<proto::Placement> serves;
    std::vector<proto::Placement> sends;
    std::vector<proto::Placement> receives;
    for (uint32_t index = 0; index < move_count; ++index) {
      const proto::Layout layout = MakeLayout({{{.row_count = kStageWords}}}, 0, index);
      serves.push_back(MakePlacement(index + 1, layout));
      const auto move = MakeMove(serves.back(), source.peer(), destination.peer(), layout, 2);
      sends.push_back(move.send);
      receives.push_back(move.receive);
    }
    source.Configure(serves);
    fleet.RunUntilIdle();
    for (uint32_t block = 0; block < move_count * kBlocksPerStage; ++block)
      std::ranges::fill(source.pipeline().memory().GetBlock(block), 1);
    size_t byte_count = 0;
    fleet.set_filter([&](const OutgoingMessage& outgoing) {
      byte_count += outgoing.message.transfer().delta_size() * sizeof(Word);
      return outgoing.message.transfer().delta().empty();
    });
    destination.Configure(receives);
    source.Configure(sends);
    fleet.RunUntilIdle();
    return byte_count;
  };
  const size_t window_bytes = count_bytes_in_flight(1);
  EXPECT_GT(window_bytes, 500'000);
  EXPECT_LT(count_bytes_in_flight(kStageCount), window_bytes * 5 / 4);
}

}  // namespace
}  // namespace capsule::control
