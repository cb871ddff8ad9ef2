#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>

#include "hashing/key_hash.h"
#include "services/flow_workload.h"
#include "services/load_balancer_fixture.h"
#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"
#include "services/route_program.h"
#include "services/simulated_switch.h"
#include "services/stored_pool.h"

namespace capsule::services {
namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

TEST_F(LoadBalancerTest, NewFlowsFollowTheWeights) {
  ASSERT_OK(balancer_.SetPool({{1, 0, 3}}));
  std::array<int, 4> counts{};
  for (uint64_t flow = 0; flow < 2000; ++flow) ++counts[RouteFlow(flow).first];
  EXPECT_NEAR(counts[0], 500, 60);
  EXPECT_EQ(counts[0] + counts[2], 2000);
}

TEST_F(LoadBalancerTest, EveryProcessFollowsTheStoredIdleTimeout) {
  ASSERT_OK(LoadBalancer::Open(switch_.allocation(), {seconds(100)}).status());
  const LoadBalancer default_balancer = LoadBalancer::Open(switch_.allocation()).value();
  ASSERT_OK(balancer_.SetPool({{1}}));
  ASSERT_EQ(RouteFlow(1), Route(0, PinState::kNew));
  ASSERT_TRUE(default_balancer.SubmitLookup(*channel_, 2, 0));
  ASSERT_EQ(LoadBalancer::ParseReply(channel_->Poll(seconds(10)).front()).value().flow, 2);
  switch_.AdvanceTime(seconds(99));
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow).second, PinState::kPinned);
  switch_.AdvanceTime(seconds(101));
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow).second, PinState::kNew);
}

TEST_F(LoadBalancerTest, OfferNeverReplacesAPinAndYieldsToALaterPool) {
  FillBothWays();
  const Word old_generation = GetGeneration();
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(PinFlow(flow, old_generation, 4), 0);
  ASSERT_OK(balancer_.SetPool({{0, 1}, {0}}));
  for (const uint64_t flow : {1, 2}) {
    EXPECT_EQ(PinFlow(flow, old_generation, 1), UINT64_MAX);
    EXPECT_EQ(PinFlow(flow, GetGeneration(), 4), 3);
    EXPECT_EQ(RouteFlow(flow), Route(3, PinState::kPinned));
  }
}

TEST_F(LoadBalancerTest, LookupReplacesOnlyThePinOfTheRemovedBackendUnderTheSendersPool) {
  FillBothWays();
  for (const uint64_t flow : {1, 2}) {
    EXPECT_EQ(PinFlow(flow, GetGeneration() - kGenerationUnit, 0, 1), 0);
    EXPECT_EQ(PinFlow(flow, GetGeneration() + kGenerationUnit, 0, 1), 0);
    EXPECT_EQ(PinFlow(flow, GetGeneration(), 0, 3), 0);
    EXPECT_EQ(PinFlow(flow, GetGeneration(), 0, 1), 1);
    EXPECT_EQ(RouteFlow(flow), Route(1, PinState::kPinned));
  }
}

// If both ways used the same index, 3.3% of these flows would find both rows taken, not 1.1%.
TEST_F(LoadBalancerTest, FewFlowsAreUnpinnedAtOneFlowForFourRows) {
  switch_.Resize(CountWords(8192));
  ASSERT_OK(balancer_.SetPool({{1}}));
  int unpinned_count = 0;
  for (uint64_t flow = 0; flow < 4096; ++flow) {
    unpinned_count += RouteFlow(flow).second == PinState::kUnpinned ? 1 : 0;
  }
  EXPECT_LT(unpinned_count, 4096 * 0.02);
  RecordProperty("unpinned_count", unpinned_count);
}

TEST_F(LoadBalancerTest, EverySlotFollowsTheLastUpdateDespiteDuplicates) {
  switch_.SetFaults({.duplication = 0.9, .delay = 0.2});
  for (uint32_t round = 0; round < 24; ++round) {
    const uint32_t backend = 3 - round % 4;
    Pool pool = {{0, 0, 0, 0}, {(backend + 1) % 4}};
    pool.weights[backend] = 1;
    ASSERT_OK(balancer_.SetPool(pool));
    const std::vector<Word> slots = switch_.TakeSnapshot().arrays[0];
    for (uint32_t slot = 0; slot < kPoolSlotCount; ++slot) {
      ASSERT_EQ(slots[slot] & kPoolBackendMask, backend + 1) << "slot " << slot;
    }
  }
}

TEST_F(LoadBalancerTest, DrainedBackendKeepsItsFlowsAndFullRowsAreReported) {
  FillBothWays();
  EXPECT_EQ(RouteFlow(3), Route(1, PinState::kUnpinned));
  EXPECT_EQ(RouteFlow(1), Route(0, PinState::kPinned));
  EXPECT_EQ(RouteFlow(2), Route(0, PinState::kPinned));
}

TEST_F(LoadBalancerTest, FlowsOfARemovedBackendArePinnedAgain) {
  FillBothWays();
  ASSERT_OK(balancer_.SetPool({.weights = {0, 1}, .removed_backends = {3, 0}}));
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow), Route(1, PinState::kNew));
  ASSERT_OK(balancer_.SetPool({{1}}));
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow), Route(1, PinState::kPinned));
}

TEST_F(LoadBalancerTest, FlowExpiresJustAfterTheIdleTimeout) {
  FillBothWays();
  switch_.AdvanceTime(kIdleTimeout);
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow), Route(0, PinState::kPinned));
  switch_.AdvanceTime(kIdleTimeout);
  EXPECT_EQ(RouteFlow(3), Route(1, PinState::kUnpinned));
  switch_.AdvanceTime(std::chrono::microseconds(1));
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow), Route(1, PinState::kNew));
}

TEST_F(LoadBalancerTest, FlowInTheSecondWayDoesNotTakeAnExpiredRowOfTheFirst) {
  FillBothWays();
  for (int step = 0; step < 5; ++step) {
    switch_.AdvanceTime(seconds(6));
    EXPECT_EQ(RouteFlow(2), Route(0, PinState::kPinned));
  }
}

TEST_F(LoadBalancerTest, ExpiredRowsAreReused) {
  FillBothWays();
  for (int step = 0; step < 2; ++step) {
    switch_.AdvanceTime(seconds(7));
    EXPECT_EQ(RouteFlow(1), Route(0, PinState::kPinned));
  }
  EXPECT_EQ(RouteFlow(3), Route(1, PinState::kNew));
  switch_.AdvanceTime(seconds(13));
  for (const uint64_t flow : {4, 5}) EXPECT_EQ(RouteFlow(flow), Route(1, PinState::kNew));
}

TEST_F(LoadBalancerTest, CarriesTheLargestPayloadAndRefusesALargerOne) {
  ASSERT_OK(balancer_.SetPool({{1}}));
  const std::string payload(kMaxPacketPayloadBytes, 'p');
  EXPECT_EQ(balancer_.Route(*channel_, 1, payload).value().payload, "0" + payload);
  EXPECT_FALSE(balancer_.Route(*channel_, 1, payload + payload).ok());
}

TEST_F(LoadBalancerTest, RefusesBadInput) {
  EXPECT_TRUE(absl::IsFailedPrecondition(balancer_.Route(*channel_, 1).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(balancer_.SetPool({{0, 0}})));
  EXPECT_TRUE(absl::IsInvalidArgument(balancer_.SetPool({{1}, {0}})));
  EXPECT_TRUE(absl::IsInvalidArgument(balancer_.SetPool({{1}, {kMaxEndpoints}})));
  EXPECT_TRUE(absl::IsInvalidArgument(balancer_.SetPool({std::vector<uint32_t>(65, 1)})));
  EXPECT_FALSE(LoadBalancer::Open(switch_.allocation(), {seconds(0)}).ok());
  EXPECT_FALSE(LoadBalancer::Open(Allocation(AllocationInfo{})).ok());
  switch_.LoseContents();
  EXPECT_FALSE(balancer_.SetPool({{1}}).ok());
}

// Packets arrive between the slices of resizes, while time passes and flows expire. Growth evicts
// nothing, so this model is exact.
TEST_F(LoadBalancerTest, MatchesAModelOfExpiryDuringGrowth) {
  struct Pin {
    uint32_t backend;
    seconds last_seen;
  };
  std::mt19937_64 random(1);
  std::map<uint64_t, Pin> pins;
  seconds now{0};
  size_t kept_count = 0;
  for (int step = 0; step < 12000; ++step) {
    if (step % 1000 == 0) {
      while (switch_.StepResize()) {
      }
      switch_.AdvanceTime(2 * kIdleTimeout);
      now += 2 * kIdleTimeout;
      switch_.Resize(CountWords(1 + random() % 30));
    }
    if (step % 1000 == 300) switch_.StartResize(CountWords(40 + random() % 200));
    if (step % 40 == 0) switch_.StepResize();
    if (step % 200 == 0) {
      ASSERT_OK(balancer_.SetPool({{1, step % 3U, step % 7U, step % 11U}}));
    }
    if (step % 10 == 0) {
      switch_.AdvanceTime(seconds(1));
      now += seconds(1);
    }
    const uint64_t flow = DrawSkewedIndex(random, 150);
    const auto [backend, state] = RouteFlow(flow);
    const auto pin = pins.find(flow);
    const bool is_live = pin != pins.end() && now - pin->second.last_seen <= kIdleTimeout;
    ASSERT_EQ(state == PinState::kPinned, is_live) << "flow " << flow << " at step " << step;
    ASSERT_EQ(backend, is_live ? pin->second.backend : backend);
    kept_count += is_live ? 1 : 0;
    if (state != PinState::kUnpinned) pins[flow] = {backend, now};
  }
  EXPECT_GT(kept_count, 5000);
}

TEST_F(LoadBalancerTest, FlowsKeepTheirBackendUnderNetworkFaultsResizesAndPoolChanges) {
  ASSERT_OK(balancer_.SetPool({{1, 1, 1, 1}}));
  switch_.SetFaults({.loss = 0.002, .duplication = 0.05, .delay = 0.05});
  FlowWorkload workload(switch_.allocation(), 400);
  std::mt19937_64 random(1);
  for (uint32_t round = 0; round < 16; ++round) {
    workload.WaitForProgress(2000);
    workload.RunResize([&] { return switch_.Resize(CountWords(50 + random() % 700)); });
    Pool pool = {{1, 2, 3, 4}};
    pool.weights[round % 4] = 0;
    if (round % 3 == 0) pool.removed_backends = {round % 4};
    workload.SetPool(pool);
  }
  workload.WaitForProgress(2000);
  workload.Stop();
  EXPECT_GT(workload.kept_pin_count(), 10000);
  // Nothing has expired, so no flow may have a row in both ways.
  const MemorySnapshot snapshot = switch_.TakeSnapshot();
  const std::set<Word> first_way(snapshot.arrays[2].begin(), snapshot.arrays[2].end());
  for (const Word hash : snapshot.arrays[7]) EXPECT_TRUE(hash == 0 || !first_way.contains(hash));
}

TEST_F(LoadBalancerTest, RemovalDuringAShrinkMissesNoFlow) {
  ASSERT_OK(balancer_.SetPool({{1}}));
  for (uint64_t flow = 0; flow < 300; ++flow) RouteFlow(flow);
  ASSERT_OK_AND_ASSIGN(const auto update,
                       PoolUpdate::Start(balancer_, {{0, 1}, {0}}, *channel_, 0));
  switch_.StartResize(CountWords(100));
  bool finished = false;
  for (uint32_t completion_count = 0; !finished;) {
    for (const Completion& completion : channel_->Poll(seconds(1))) {
      // The scan has passed the rows that the rest merge into.
      if (++completion_count == kPoolSlotCount + 150) {
        while (switch_.StepResize()) {
        }
      }
      const std::optional<absl::Status> status = update->HandleCompletion(completion, *channel_);
      ASSERT_OK(status.value_or(absl::OkStatus()));
      finished = status.has_value();
    }
  }
  for (uint64_t flow = 0; flow < 300; ++flow) EXPECT_EQ(RouteFlow(flow).first, 1);
}

TEST_F(LoadBalancerTest, OneScanUnpinsEveryRemovedBackend) {
  constexpr uint32_t kFlowCount = 200;
  ASSERT_OK(balancer_.SetPool({{1, 1, 1, 1}}));
  std::vector<Route> routes;
  routes.reserve(kFlowCount);
  for (uint64_t flow = 0; flow < kFlowCount; ++flow) routes.push_back(RouteFlow(flow));
  const auto update = PoolUpdate::Start(balancer_, {{0, 0, 0, 1}, {0, 1, 2}}, *channel_, 0).value();
  // One capsule for each slot, row and pin, and one each to read and to write the generation.
  ASSERT_OK(RunUpdate(*update, kPoolSlotCount + 500 + kFlowCount + 3,
                      [] { ADD_FAILURE() << "the update has sent too many capsules"; }));
  for (uint64_t flow = 0; flow < kFlowCount; ++flow) {
    const auto [backend, state] = RouteFlow(flow);
    EXPECT_EQ(backend, 3);
    EXPECT_EQ(state == PinState::kPinned, routes[flow] == Route(3, PinState::kNew)) << flow;
  }
}

TEST_F(LoadBalancerTest, RemovalLeavesTheBurstToTheOtherPacketsOfTheTenant) {
  ASSERT_OK(balancer_.SetPool({{1, 1}}));
  // The burst is 500 capsules.
  switch_.LimitPacketRate(5000);
  const auto update = PoolUpdate::Start(balancer_, {{0, 1}, {0}}, *channel_, 0).value();
  const auto channel = Channel::Open({.timeout = seconds(30)}).value();
  std::optional<absl::Status> status;
  uint32_t burst_count = 0;
  while (!status) {
    bool is_throttled = false;
    for (const Completion& completion : channel_->Poll(seconds(1))) {
      is_throttled |= completion.outcome == Outcome::kThrottled;
      status = update->HandleCompletion(completion, *channel_);
    }
    if (!is_throttled) continue;
    ++burst_count;
    for (uint64_t flow = 0; flow < 20; ++flow) ASSERT_OK(balancer_.Route(*channel, flow));
    switch_.AdvanceTime(100ms);
  }
  EXPECT_OK(*status);
  EXPECT_GT(burst_count, 0);
}

TEST_F(LoadBalancerTest, RemovalIsNotLostToAPoolThatIsStoredBeforeItsUpdate) {
  FillBothWays();
  balancer_.StorePoolAsync({{0, 1}, {0}}, [](const absl::Status& status) { EXPECT_OK(status); });
  ASSERT_OK(PoolUpdate::Start(balancer_, {{0, 0, 1}}, *Channel::Open().value(), 0));
  ASSERT_OK(OpenBalancer().RestorePool());
  ASSERT_OK(RunUpdate(*PoolUpdate::Start(balancer_, *channel_, 0).value()));
  for (const uint64_t flow : {1, 2}) EXPECT_EQ(RouteFlow(flow), Route(2, PinState::kNew));
}

TEST_F(LoadBalancerTest, RemovalContinuesAfterALaterPoolUnlessThatAddsTheBackend) {
  const LoadBalancer other = OpenBalancer();
  for (const uint32_t weight : {0, 1}) {
    ASSERT_OK(balancer_.SetPool({{1}, {1}}));
    for (uint64_t flow = 0; flow < 300; ++flow) RouteFlow(flow);
    const auto update = PoolUpdate::Start(balancer_, {{0, 1}, {0}}, *channel_, 0).value();
    const absl::Status status =
        RunUpdate(*update, kPoolSlotCount + 50, [&] { EXPECT_OK(other.SetPool({{weight, 1}})); });
    ASSERT_EQ(status.code(), weight == 0 ? absl::StatusCode::kOk : absl::StatusCode::kAborted);
    int kept_count = 0;
    for (uint64_t flow = 0; flow < 300; ++flow) {
      kept_count += RouteFlow(flow) == Route(0, PinState::kPinned) ? 1 : 0;
    }
    EXPECT_EQ(kept_count > 0, weight > 0);
  }
}

TEST_F(LoadBalancerTest, UnfinishedRemovalDoesNotUnpinTheNextBackendOfItsIndex) {
  balancer_.StorePoolAsync({{0, 1}, {0}}, [](const absl::Status& status) { EXPECT_OK(status); });
  const std::vector<Address> addresses = backends_.GetAddresses();
  switch_.SetEndpoints({addresses[2], addresses[1]});
  ASSERT_OK(OpenBalancer().SetPool({{1}}));
  ASSERT_EQ(balancer_.Route(*channel_, 1).value().backend, 0);
  ASSERT_OK(balancer_.SetPool({{0, 1}}));
  EXPECT_EQ(balancer_.Route(*channel_, 1).value().backend, 0);
}

TEST_F(LoadBalancerTest, DelayedScanSparesABackendThatWasAddedAgainAndDrained) {
  const auto update = PoolUpdate::Start(balancer_, {{0, 1}, {0}}, *channel_, 0).value();
  const auto channel = Channel::Open({.timeout = seconds(5)}).value();
  EXPECT_TRUE(absl::IsAborted(RunUpdate(*update, 1, [&] {
    const LoadBalancer other = OpenBalancer();
    EXPECT_OK(other.SetPool({{1}}));
    EXPECT_OK(other.Route(*channel, 1));
    EXPECT_OK(other.SetPool({{0, 1}}));
  })));
  EXPECT_EQ(RouteFlow(1), Route(0, PinState::kPinned));
}

TEST_F(LoadBalancerTest, UpdateThatSpansAnEpochLeavesTheNewOneRestorable) {
  const auto update = PoolUpdate::Start(balancer_, {{0, 1}}, *channel_, 0).value();
  EXPECT_TRUE(absl::IsDataLoss(RunUpdate(*update, kPoolSlotCount + 1, [&] {
    switch_.LoseContents();
    switch_.allocation().AdoptEpoch(2);
  })));
  ASSERT_OK(balancer_.RestorePool());
  ASSERT_OK_AND_ASSIGN(const RoutedPacket packet, balancer_.Route(*channel_, 1));
  EXPECT_EQ(Route(packet.backend, packet.state), Route(1, PinState::kNew));
}

TEST_F(LoadBalancerTest, FirstPacketOfAnEpochFindsItsPinOrElseFollowsItsHash) {
  ASSERT_OK(balancer_.SetPool({{1}}));
  const LoadBalancer idle_balancer = OpenBalancer();
  switch_.LoseContents();
  switch_.allocation().AdoptEpoch(2);
  EXPECT_EQ(RouteFlow(2).first, 0);
  ASSERT_TRUE(WaitUntil([&] { return balancer_.IsSwitchReady(); }));
  ASSERT_EQ(RouteFlow(1), Route(0, PinState::kNew));
  ASSERT_OK(balancer_.SetPool({{0, 1}}));
  EXPECT_EQ(idle_balancer.Route(*channel_, 1).value().backend, 0);
  ASSERT_TRUE(WaitUntil([&] { return idle_balancer.IsSwitchReady(); }));
}

TEST_F(LoadBalancerTest, PacketWaitsForTheRecordOfANewEpoch) {
  ASSERT_OK(balancer_.SetPool({{0, 1}}));
  AdoptEpochWithoutRecord();
  switch_.SetFaults({.duplication = 0.5, .delay = 0.1});
  ASSERT_TRUE(balancer_.SubmitPacket(*channel_, 1, "x", 0));
  ASSERT_THAT(channel_->Poll(std::chrono::milliseconds(100)), testing::IsEmpty());
  switch_.SendRecord();
  const std::span<const Completion> completions = channel_->Poll(seconds(10));
  ASSERT_EQ(completions.size(), 1);
  ASSERT_OK_AND_ASSIGN(const RoutedPacket packet, LoadBalancer::ParseReply(completions[0]));
  EXPECT_EQ(Route(packet.backend, packet.state), Route(1, PinState::kNew));
}

TEST_F(LoadBalancerTest, PacketWaitsForAPoolOnlyUntilItsTimeout) {
  ASSERT_OK(balancer_.SetPool({{1}}));
  AdoptEpochWithoutRecord();
  const auto channel = Channel::Open({.timeout = std::chrono::milliseconds(300)}).value();
  EXPECT_TRUE(absl::IsUnavailable(balancer_.Route(*channel, 1).status()));
}

TEST_F(LoadBalancerTest, PacketWaitsForAPoolThatItsHandleHasNeverSeen) {
  const Allocation outdated_handle(switch_.allocation().GetInfo());
  ASSERT_OK_AND_ASSIGN(const LoadBalancer outdated_balancer, LoadBalancer::Open(outdated_handle));
  ASSERT_OK(balancer_.SetPool({{0, 1}}));
  switch_.LoseContents();
  switch_.allocation().AdoptEpoch(2);
  ASSERT_TRUE(absl::IsDataLoss(outdated_balancer.Route(*channel_, 1).status()));
  outdated_handle.AdoptEpoch(2);
  ASSERT_TRUE(outdated_balancer.SubmitPacket(*channel_, 1, "x", 0));
  ASSERT_THAT(channel_->Poll(std::chrono::milliseconds(100)), testing::IsEmpty());
  ASSERT_OK(balancer_.RestorePool());
  const std::span<const Completion> completions = channel_->Poll(seconds(10));
  ASSERT_EQ(completions.size(), 1);
  ASSERT_OK_AND_ASSIGN(const RoutedPacket packet, LoadBalancer::ParseReply(completions[0]));
  EXPECT_EQ(packet.backend, 1);
}

TEST_F(LoadBalancerTest, OutdatedHandleWithoutAClientKeepsALaterPool) {
  ASSERT_OK(balancer_.SetPool({{1}}));
  const Allocation outdated_handle(switch_.allocation().GetInfo());
  ASSERT_OK(balancer_.SetPool({{0, 1}}));
  ASSERT_OK(LoadBalancer::Open(outdated_handle).status());
  EXPECT_EQ(RouteFlow(1), Route(1, PinState::kNew));
}

TEST_F(LoadBalancerTest, FlowWithTheHashZeroIsAFlowOfItsOwn) {
  ASSERT_OK(balancer_.SetPool({{1}}));
  EXPECT_EQ(balancer_.Route(*channel_, UnhashKey(0)).value().flow, UnhashKey(0));
  ASSERT_OK(balancer_.SetPool({{0, 1}}));
  switch_.Resize(CountWords(1));
  EXPECT_EQ(RouteFlow(UnhashKey(1)).first, 1);
  EXPECT_EQ(RouteFlow(UnhashKey(0)), Route(0, PinState::kPinned));
}

}  // namespace
}  // namespace capsule::services
