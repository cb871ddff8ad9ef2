#include <gtest/gtest.h>

#include "capsule/services/load_balancer.h"
#include "hashing/key_hash.h"
#include "loadgen/driver.h"
#include "services/simulated_switch.h"

namespace capsule::loadgen {
namespace {

using services::PinState;

constexpr uint32_t kTrackedKeyCount = 16;
constexpr uint32_t kUntrackedKey = kTrackedKeyCount;
constexpr uint64_t kDriverTag = 1 << 16;

class BalancerDriverTest : public testing::Test {
 protected:
  Verdict CheckReply(uint32_t key, uint32_t backend, PinState state) {
    Operation operation{};
    operation.key = key;
    operation.client_index = 1;
    EXPECT_TRUE(driver_->Submit(*channel_, operation, 0, workload_.phases.front().traffic));
    const std::array<Word, 3> words = {services::HashKey(key), backend, static_cast<Word>(state)};
    const char payload = static_cast<char>(backend % workload_.sockets.endpoint_count);
    const Completion completion = {.outcome = Outcome::kEndpointReplied,
                                   .epoch = switch_.allocation().GetEpoch(),
                                   .results = words,
                                   .payload = {&payload, 1}};
    return driver_->Check(completion, operation, 0).verdict;
  }

  // Changes the pool until a backend has left it.
  uint32_t WaitForFormerBackend() {
    for (uint32_t backend = 0;; backend = (backend + 1) % kBackendCount) {
      Operation operation{};
      EXPECT_TRUE(driver_->Submit(*channel_, operation, 0, workload_.phases.front().traffic));
      for (const Completion& completion : channel_->Poll(std::chrono::milliseconds(10))) {
        if (completion.tag != kDriverTag) continue;
        driver_->HandleOwnCompletion(completion, nullptr, *channel_);
      }
      if (CheckReply(kUntrackedKey, backend, PinState::kPinned) == Verdict::kCorrect &&
          CheckReply(kUntrackedKey, backend, PinState::kNew) == Verdict::kWrong) {
        return backend;
      }
    }
  }

  const Workload workload_ =
      ParseWorkload("name = 'test'\ntraffic = { pool_change_interval = 1 }", "test").value();
  services::SimulatedSwitch switch_{services::LoadBalancer::MakeTables(5000).value()};
  const std::unique_ptr<Channel> channel_ = Channel::Open().value();
  const std::unique_ptr<Driver> driver_ =
      OpenBalancerDriver(
          {workload_, switch_.allocation(), 0, kTrackedKeyCount, kDriverTag, 1, true, false})
          .value();
};

TEST_F(BalancerDriverTest, AcceptsAFormerBackendOnlyAsAPin) {
  const uint32_t backend = WaitForFormerBackend();
  EXPECT_EQ(CheckReply(1, backend, PinState::kUnpinned), Verdict::kWrong);
  EXPECT_EQ(CheckReply(1, backend, PinState::kPinned), Verdict::kCorrect);
  EXPECT_EQ(CheckReply(1, backend, PinState::kUnpinned), Verdict::kWrong);
  EXPECT_EQ(CheckReply(kUntrackedKey, backend, PinState::kUnpinned), Verdict::kWrong);
}

TEST_F(BalancerDriverTest, RequiresAFlowToKeepItsPinExactlyWithinItsEpoch) {
  const uint32_t former_backend = WaitForFormerBackend();
  uint32_t backend = 0;
  while (CheckReply(kUntrackedKey, backend, PinState::kNew) == Verdict::kWrong) ++backend;
  for (const uint32_t key : {1, 2}) {
    EXPECT_EQ(CheckReply(key, former_backend, PinState::kPinned), Verdict::kCorrect);
  }
  EXPECT_EQ(CheckReply(1, backend, PinState::kUnpinned), Verdict::kWrong);
  switch_.LoseContents();
  driver_->HandleLoss();
  switch_.allocation().AdoptEpoch(2);
  EXPECT_EQ(CheckReply(2, backend, PinState::kUnpinned), Verdict::kCorrect);
  EXPECT_EQ(CheckReply(2, former_backend, PinState::kUnpinned), Verdict::kWrong);
}

}  // namespace
}  // namespace capsule::loadgen
