// The `time` instruction while the hosts' wall clocks are stepped.
#include <gtest/gtest.h>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

// The parameter is the wall clock of the destination: that of the source, behind it or ahead.
using AllocationTimeTest = testing::TestWithParam<int64_t>;
INSTANTIATE_TEST_SUITE_P(DestinationClocks, AllocationTimeTest,
                         testing::Values(5000, 4200, 60'000'000));

// The pipelines' own time stays 0 in a SimulatedFleet.
TEST_P(AllocationTimeTest, AClockStepAffectsOnlyLaterEpochsAlsoAcrossAMove) {
  const Program program = Program::Assemble(".result now\ntime now").value();
  SimulatedFleet fleet(2);
  const auto read_time = [&](SimulatedSwitch& node, const proto::Placement& placement) {
    fleet.RunUntilIdle();
    return node.Execute(MakeTarget(placement), program, {}).results.at(0);
  };
  SimulatedSwitch& source = fleet.GetSwitch(1);
  SimulatedSwitch& destination = fleet.GetSwitch(2);
  const proto::Placement placement = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
  source.StepWallClock(1000);
  source.Configure({{placement}});
  EXPECT_EQ(read_time(source, placement), 1000);
  source.StepWallClock(4000);
  EXPECT_EQ(read_time(source, placement), 1000);

  destination.StepWallClock(GetParam());
  MovePlacements move =
      MakeMove(placement, source.peer(), destination.peer(), placement.layout(), 2);
  source.Configure({{move.send}});
  destination.Configure({{move.receive}});
  EXPECT_EQ(read_time(destination, move.serve), 1000);
  move.serve.set_epoch(2);
  destination.Configure({{move.serve}});
  EXPECT_EQ(read_time(destination, move.serve), GetParam());
}

TEST(MoveTimeTest, ADelayedFirstChunkOfZeroMemoryDoesNotSetTheTimeBack) {
  SimulatedFleet fleet(2);
  SimulatedSwitch& source = fleet.GetSwitch(1);
  SimulatedSwitch& destination = fleet.GetSwitch(2);
  const proto::Placement placement = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
  // A handover datagram can precede the last chunk, so an earlier one must have the bound.
  bool has_early_time_bound = false;
  fleet.set_filter([&](const OutgoingMessage& outgoing) {
    const proto::Transfer& chunk = outgoing.message.transfer();
    has_early_time_bound |= chunk.chunk_index() > 0 && !chunk.last() && !chunk.query() &&
                            chunk.max_time_offset_us() != INT64_MAX;
    return true;
  });
  source.StepWallClock(1'000'000);
  source.Configure({{placement}});
  fleet.RunUntilIdle();
  const MovePlacements move =
      MakeMove(placement, source.peer(), destination.peer(), placement.layout(), 2);
  source.Configure({{move.send}});
  fleet.RunFor(std::chrono::milliseconds(300));
  destination.Configure({{move.receive}});
  fleet.RunUntilIdle();

  const Program program = Program::Assemble(".result now\ntime now").value();
  EXPECT_EQ(destination.Execute(MakeTarget(move.serve), program, {}).results.at(0), 1'000'000);
  EXPECT_TRUE(has_early_time_bound);
}

// Moves an allocation while the acknowledgements take `delays`, by their chunk index. The last
// delay applies to later ones too. Returns how far `time` has advanced, or nothing if the source
// still serves after 5 s.
std::optional<Duration> MeasureTimeGain(std::span<const std::chrono::milliseconds> delays) {
  SimulatedFleet fleet(2);
  SimulatedSwitch& source = fleet.GetSwitch(1);
  SimulatedSwitch& destination = fleet.GetSwitch(2);
  std::multimap<TimePoint, proto::NodeMessage> delayed_acks;
  const TimePoint start_time = fleet.now();
  fleet.set_filter([&](const OutgoingMessage& outgoing) {
    if (!outgoing.message.has_transfer_ack()) return true;
    const size_t index = outgoing.message.transfer_ack().next_chunk_index();
    delayed_acks.emplace(fleet.now() + delays[std::min(index, delays.size() - 1)],
                         outgoing.message);
    return false;
  });
  const proto::Placement placement = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
  source.Configure({{placement}});
  fleet.RunUntilIdle();
  const MovePlacements move =
      MakeMove(placement, source.peer(), destination.peer(), placement.layout(), 2);
  source.Configure({{move.send}});
  destination.Configure({{move.receive}});
  while (fleet.now() < start_time + std::chrono::seconds(5)) {
    fleet.RunFor(std::chrono::milliseconds(1));
    while (!delayed_acks.empty() && delayed_acks.begin()->first <= fleet.now()) {
      source.Deliver(destination.node_address(),
                     delayed_acks.extract(delayed_acks.begin()).mapped());
    }
  }
  const Program program = Program::Assemble(".result now\ntime now").value();
  if (source.Execute(MakeTarget(placement), program, {}).status == ReplyStatus::kOk) {
    return std::nullopt;
  }
  return std::chrono::microseconds(
      destination.Execute(MakeTarget(move.serve), program, {}).results.at(0));
}

TEST(MoveTimeTest, ASlowSampleIsRepeated) {
  using std::chrono_literals::operator""ms;
  EXPECT_LE(MeasureTimeGain({{500ms, 500ms, 500ms, 60ms, 2ms}}).value(), 3ms);
}

TEST(MoveTimeTest, ALongRoundTripIsAcceptedOnlyWithinTheBound) {
  using std::chrono_literals::operator""ms;
  EXPECT_LE(MeasureTimeGain({{140ms}}).value(), 141ms);
  EXPECT_EQ(MeasureTimeGain({{160ms}}), std::nullopt);
}

TEST(MoveTimeTest, MovesAfterTheFirstGainAtMostAHundredthOfTheElapsedTime) {
  using std::chrono_literals::operator""ms;
  constexpr Duration kAckDelay = 30ms;
  const Program program = Program::Assemble(".result now\ntime now").value();
  SimulatedFleet fleet(2);
  std::multimap<TimePoint, OutgoingMessage> delayed_acks;
  fleet.set_filter([&](const OutgoingMessage& outgoing) {
    if (outgoing.message.has_transfer_ack())
      delayed_acks.emplace(fleet.now() + kAckDelay, outgoing);
    return !outgoing.message.has_transfer_ack();
  });
  SimulatedSwitch* source = &fleet.GetSwitch(1);
  SimulatedSwitch* destination = &fleet.GetSwitch(2);
  proto::Placement placement = MakePlacement(1, MakeLayout({{{.row_count = 1}}}));
  source->Configure({{placement}});
  fleet.RunUntilIdle();
  const TimePoint start_time = fleet.now();
  for (uint32_t version = 2; version < 8; ++version) {
    const MovePlacements move =
        MakeMove(placement, source->peer(), destination->peer(), placement.layout(), version);
    source->Configure({{move.send}});
    destination->Configure({{move.receive}});
    const TimePoint deadline = fleet.now() + std::chrono::seconds(5);
    while (destination->Execute(MakeTarget(move.serve), program, {}).status != ReplyStatus::kOk) {
      ASSERT_LT(fleet.now(), deadline);
      fleet.RunFor(1ms);
      while (!delayed_acks.empty() && delayed_acks.begin()->first <= fleet.now()) {
        source->Deliver(destination->node_address(),
                        delayed_acks.extract(delayed_acks.begin()).mapped().message);
      }
    }
    placement = move.serve;
    source->Configure(std::span<const proto::Placement>());
    destination->Configure({{placement}});
    fleet.RunUntilIdle();
    delayed_acks.clear();
    std::swap(source, destination);
  }

  const std::chrono::microseconds gain(
      source->Execute(MakeTarget(placement), program, {}).results.at(0));
  EXPECT_GE(gain, 6 * kAckDelay);
  EXPECT_LE(gain, kAckDelay + 1ms + (fleet.now() - start_time) / 100);
}

}  // namespace
}  // namespace capsule::control
