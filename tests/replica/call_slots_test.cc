#include "replica/call_slots.h"

#include <gtest/gtest.h>

namespace capsule::replica {
namespace {

class CallSlotsTest : public testing::Test {
 protected:
  // The result is set once the slot is granted.
  std::shared_ptr<CallSlot>& RequestSlot(std::optional<uint32_t> tenant_id,
                                         const SlotLimits& limits) {
    SpawnTask(io_context_, AcquireInto(results_.emplace_back(), tenant_id, limits));
    io_context_.poll();
    return results_.back();
  }

  Task<void> AcquireInto(std::shared_ptr<CallSlot>& slot, std::optional<uint32_t> tenant_id,
                         const SlotLimits& limits) {
    slot = co_await slots_.Acquire(tenant_id, limits);
  }

  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  CallSlots slots_;
  std::deque<std::shared_ptr<CallSlot>> results_;
};

TEST_F(CallSlotsTest, ABacklogWaitsInOrderAndDelaysNobodyElse) {
  auto& first = RequestSlot(1, kListSlots);
  const auto& second = RequestSlot(1, kListSlots);
  const auto& third = RequestSlot(1, kListSlots);
  EXPECT_TRUE(first && !second);
  EXPECT_TRUE(RequestSlot(1, kMemorySlots));
  EXPECT_TRUE(RequestSlot(2, kListSlots));
  EXPECT_TRUE(RequestSlot(std::nullopt, kListSlots));
  EXPECT_TRUE(RequestSlot(std::nullopt, kListSlots));

  constexpr size_t kByteCount = 100'000;
  const TimePoint start_time = Clock::now();
  std::exchange(first, nullptr)->ChargeBytes(kByteCount);
  while (!second) io_context_.run_one();
  EXPECT_GE(Clock::now() - start_time, kListSlots.ComputeHoldTime(kByteCount));
  EXPECT_FALSE(third);
}

TEST_F(CallSlotsTest, AChangeThatWaitsLosesItsSlot) {
  for (size_t index = 0; index < kSmallCallSlots.slot_count; ++index) {
    ASSERT_TRUE(RequestSlot(1, kSmallCallSlots));
  }
  const auto& next = RequestSlot(1, kSmallCallSlots);
  while (!next) ASSERT_GT(io_context_.run_one_for(std::chrono::seconds(15)), 0);
}

}  // namespace
}  // namespace capsule::replica
