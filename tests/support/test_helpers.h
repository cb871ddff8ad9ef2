// Assertions on absl::Status, polling, loopback addresses and temporary directories. Header-only.
#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "base/loopback_subnet.h"
#include "base/status.h"
#include "base/temporary_directory.h"
#include "base/timing.h"

namespace capsule {

inline testing::AssertionResult IsOk(const absl::Status& status) {
  return status.ok() ? testing::AssertionSuccess() : testing::AssertionFailure() << status;
}

template <typename Value>
testing::AssertionResult IsOk(const absl::StatusOr<Value>& result) {
  return IsOk(result.status());
}

// Polls `predicate` until it holds. Returns false after `timeout`.
template <typename Predicate>
[[nodiscard]] bool WaitUntil(Predicate predicate, Duration timeout = std::chrono::seconds(15)) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!predicate()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

// A loopback IP that no concurrent test process or local cluster uses. Requires index <
// kSubnetSize.
inline uint32_t GetReservedIp(uint32_t index) {
  static const SubnetReservation kSubnet = ReserveRandomSubnet().value();
  return kSubnet.first_ip + index;
}

}  // namespace capsule

#define ASSERT_OK(expression) ASSERT_TRUE(::capsule::IsOk(expression))
#define EXPECT_OK(expression) EXPECT_TRUE(::capsule::IsOk(expression))

// ASSERT_OK_AND_ASSIGN(auto value, ReturnsStatusOr());
#define ASSERT_OK_AND_ASSIGN(declaration, expression)         \
  auto CAPSULE_CONCAT(macro_result, __LINE__) = (expression); \
  ASSERT_OK(CAPSULE_CONCAT(macro_result, __LINE__));          \
  declaration = *std::move(CAPSULE_CONCAT(macro_result, __LINE__))
