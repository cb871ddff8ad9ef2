// What the models of the services share.
#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <cmath>
#include <cstdint>
#include <random>
#include <thread>

#include "capsule/channel.h"
#include "support/test_helpers.h"

namespace capsule::services {

inline constexpr Address kAnyLoopbackPort = {0x7f000001, 0};

// An index below `count`, with probability about proportional to 1 / (index + 1).
inline uint32_t DrawSkewedIndex(std::mt19937_64& random, uint32_t count) {
  const double exponent = std::uniform_real_distribution<double>(0, 1)(random);
  return std::min(count, static_cast<uint32_t>(std::pow(count + 1.0, exponent))) - 1;
}

// Keeps capsules in flight on a thread of its own, and fails the test when a reply breaks a
// promise.
class Workload {
 public:
  virtual ~Workload() = default;

  // Waits for `count` more successful capsules through the switch.
  void WaitForProgress(uint64_t count) const {
    const uint64_t target = success_count_ + count;
    ASSERT_TRUE(WaitUntil([&] { return success_count_ >= target; }));
  }

  // Returns when every capsule has completed. A derived class calls it in its destructor.
  void Stop() { thread_ = {}; }

 protected:
  void Start() {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      // A short timeout keeps lost datagrams from occupying the window.
      const auto channel = Channel::Open({.max_batch = 4,
                                          .timeout = std::chrono::milliseconds(100),
                                          .retry_interval = std::chrono::milliseconds(10)})
                               .value();
      while (!stop.stop_requested() || channel->GetPendingCount() > 0) {
        while (!stop.stop_requested() && channel->GetPendingCount() < kWindowSize) Submit(*channel);
        for (const Completion& completion : channel->Poll(std::chrono::milliseconds(10))) {
          CheckCompletion(completion);
          if (completion.IsOk() && !completion.bypassed) ++success_count_;
        }
      }
    });
  }

  std::mt19937_64 random_{42};

 private:
  static constexpr size_t kWindowSize = 48;

  virtual void Submit(Channel& channel) = 0;
  virtual void CheckCompletion(const Completion& completion) = 0;

  std::atomic<uint64_t> success_count_ = 0;
  std::jthread thread_;
};

}  // namespace capsule::services
