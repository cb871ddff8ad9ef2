// A load balancer with four backends on a SimulatedSwitch.
#pragma once

#include <gmock/gmock.h>

#include "hashing/key_hash.h"
#include "services/flow_workload.h"
#include "services/route_program.h"
#include "services/simulated_switch.h"
#include "services/stored_pool.h"

namespace capsule::services {

inline constexpr std::chrono::seconds kIdleTimeout{10};

constexpr uint64_t CountWords(uint32_t row_count) { return kPoolSlotCount + 65 + 8 * row_count; }

class LoadBalancerTest : public testing::Test {
 protected:
  using Route = std::pair<uint32_t, PinState>;

  void SetUp() override { backends_.Accept(switch_.allocation()); }

  Route RouteFlow(uint64_t flow) {
    const RoutedPacket packet = balancer_.Route(*channel_, flow, "x").value();
    EXPECT_EQ(packet.payload, std::to_string(packet.backend) + "x");
    return {packet.backend, packet.state};
  }

  // Leaves one row in each way, and pins flows 1 and 2 to backend 0 in that order.
  void FillBothWays() {
    switch_.Resize(CountWords(1));
    ASSERT_OK(balancer_.SetPool({{1}}));
    ASSERT_EQ(RouteFlow(1), Route(0, PinState::kNew));
    ASSERT_EQ(RouteFlow(2), Route(0, PinState::kNew));
    ASSERT_OK(balancer_.SetPool({{0, 1}}));
  }

  // Calls `interrupt` before it passes on the completion with the number `interrupt_count`.
  absl::Status RunUpdate(PoolUpdate& update, uint32_t interrupt_count = 0,
                         const std::function<void()>& interrupt = {}) {
    for (uint32_t count = 0;;) {
      for (const Completion& completion : channel_->Poll(std::chrono::seconds(1))) {
        if (++count == interrupt_count) interrupt();
        if (const auto status = update.HandleCompletion(completion, *channel_)) return *status;
      }
    }
  }

  Word GetGeneration() const {
    return ParseStoredPool(switch_.allocation().GetInfo().spec).GetGeneration();
  }

  // Returns the backend. See GetPinProgram for the arguments.
  Word PinFlow(uint64_t flow, Word generation, Word offered_word, Word removed_word = 0) {
    const Word lifetime_us = std::chrono::microseconds(kIdleTimeout).count();
    const std::array arguments = {HashKey(flow), generation,  offered_word,
                                  removed_word,  lifetime_us, lifetime_us};
    const Completion completion =
        channel_->Call(switch_.allocation(), GetPinProgram(), {.arguments = arguments});
    EXPECT_EQ(completion.outcome, Outcome::kReplied);
    return completion.results[kPinBackend];
  }

  // Leaves the handle in epoch 2, with the record of epoch 1.
  void AdoptEpochWithoutRecord() {
    switch_.LoseContents(/*sends_record=*/false);
    ASSERT_TRUE(absl::IsDataLoss(balancer_.Route(*channel_, 1).status()));
    switch_.allocation().AdoptEpoch(2);
  }

  // As in another process.
  LoadBalancer OpenBalancer() const {
    return LoadBalancer::Open(switch_.allocation(), {kIdleTimeout}).value();
  }

  EchoBackends backends_{4};
  SimulatedSwitch switch_{LoadBalancer::MakeTables(CountWords(500)).value(),
                          backends_.GetAddresses()};
  const std::unique_ptr<Channel> channel_ =
      Channel::Open({.timeout = std::chrono::seconds(5)}).value();
  const LoadBalancer balancer_ = OpenBalancer();
};

}  // namespace capsule::services
