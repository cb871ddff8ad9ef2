#include "dataplane/fair_scheduler.h"

#include <gtest/gtest.h>

#include <map>

namespace capsule::dataplane {
namespace {

using std::chrono::microseconds;
using std::chrono::nanoseconds;

class FairSchedulerTest : public testing::Test {
 protected:
  static constexpr size_t kDatagramBytes = 968;

  // Returns the number of datagrams that the shared batch took.
  size_t MakeBacklog(uint32_t tenant_id) {
    size_t count = 0;
    while (scheduler_.AdmitToSharedBatch(tenant_id, kDatagramBytes)) ++count;
    return count;
  }

  // Serves tenants whose input never ends, and returns the time that each got.
  std::map<uint32_t, Duration> ServeSlices(const std::map<uint32_t, Duration>& datagram_costs,
                                           int slice_count) {
    std::map<uint32_t, Duration> times;
    const size_t charged_bytes = FairScheduler::GetChargedBytes(kDatagramBytes);
    for (; slice_count > 0; --slice_count) {
      const FairScheduler::Slice slice = scheduler_.StartSlice();
      const int64_t datagram_count = (slice.max_bytes + charged_bytes - 1) / charged_bytes;
      last_slice_cost_ = datagram_count * datagram_costs.at(slice.tenant_id);
      times[slice.tenant_id] += last_slice_cost_;
      scheduler_.ChargeTenant(slice.tenant_id, last_slice_cost_);
      scheduler_.EndSlice(slice, datagram_count * charged_bytes, last_slice_cost_);
      scheduler_.EndTurn({});
    }
    return times;
  }

  void EnqueueNumber(uint32_t tenant_id, uint64_t number, size_t byte_count = sizeof(Word)) {
    const std::vector<uint64_t> words(byte_count / sizeof(number), number);
    scheduler_.EnqueueDatagram(tenant_id, {{}, std::as_bytes(std::span(words))});
  }

  std::map<uint32_t, std::vector<uint64_t>> DrainQueues() {
    std::map<uint32_t, std::vector<uint64_t>> numbers;
    wire::ReceiveBuffer buffer;
    while (scheduler_.HasBacklog()) {
      buffer.Clear();
      const FairScheduler::Slice slice = scheduler_.StartSlice();
      scheduler_.EndSlice(slice, scheduler_.DequeueDatagrams(slice, buffer), microseconds(10));
      for (const wire::Datagram& datagram : buffer.datagrams()) {
        numbers[slice.tenant_id].push_back(*reinterpret_cast<const Word*>(datagram.bytes.data()));
      }
    }
    return numbers;
  }

  FairScheduler scheduler_;
  Duration last_slice_cost_{0};
};

TEST_F(FairSchedulerTest, BackloggedTenantsGetEqualTimeWhateverTheirCosts) {
  for (const uint32_t tenant_id : {1, 2, 3}) MakeBacklog(tenant_id);
  scheduler_.EndTurn({});
  const auto times =
      ServeSlices({{1, nanoseconds(1500)}, {2, microseconds(27)}, {3, microseconds(250)}}, 10'000);
  EXPECT_NEAR(1.0 * times.at(2) / times.at(1), 1, 0.02);
  EXPECT_NEAR(1.0 * times.at(3) / times.at(1), 1, 0.02);
}

TEST_F(FairSchedulerTest, SliceAndShareOfTheBatchShrinkToTheMeasuredCost) {
  EXPECT_EQ(MakeBacklog(1), 9);
  scheduler_.EndTurn({});
  ServeSlices({{1, microseconds(20)}}, 2);
  EXPECT_EQ(last_slice_cost_, kQuantum);
  DrainQueues();
  EXPECT_EQ(MakeBacklog(1), 2);
}

TEST_F(FairSchedulerTest, OnlyTheTenantThatCostTooMuchLeavesTheSharedBatch) {
  ASSERT_TRUE(scheduler_.AdmitToSharedBatch(1, 4000));
  ASSERT_TRUE(scheduler_.AdmitToSharedBatch(2, 200));
  ASSERT_TRUE(scheduler_.AdmitToSharedBatch(3, 200));
  scheduler_.ChargeTenant(3, microseconds(200));
  scheduler_.EndTurn(microseconds(200));
  EXPECT_FALSE(scheduler_.AdmitToSharedBatch(1, 200));
  EXPECT_TRUE(scheduler_.AdmitToSharedBatch(2, 200));
  EXPECT_FALSE(scheduler_.AdmitToSharedBatch(3, 200));
  DrainQueues();
  EXPECT_TRUE(scheduler_.AdmitToSharedBatch(3, 200));
}

TEST_F(FairSchedulerTest, TenantWithFanoutWaitsAloneUntilItEnds) {
  for (uint32_t count = 0; count < FairScheduler::kMaxPendingSendCount; ++count) {
    for (const uint32_t tenant_id : {1, 2}) scheduler_.RecordPendingSend(tenant_id);
  }
  scheduler_.RecordPendingSend(1);
  scheduler_.EndTurn({});
  EXPECT_EQ(MakeBacklog(1), 0);
  EXPECT_FALSE(scheduler_.HasBacklog(/*includes_fanout=*/false));
  EXPECT_GT(MakeBacklog(2), 0);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(scheduler_.StartSlice(/*includes_fanout=*/false).tenant_id, 2);
  }
  EXPECT_TRUE(scheduler_.StartSlice().has_fanout);
  for (uint64_t number = 0; number < FairScheduler::kMaxQueueSizeForLoneRequest; ++number) {
    ASSERT_TRUE(scheduler_.ShouldQueueLoneRequest(1));
    EnqueueNumber(1, number);
  }
  EXPECT_FALSE(scheduler_.ShouldQueueLoneRequest(1));
  scheduler_.RemoveIdleAccounts();
  EXPECT_TRUE(scheduler_.HasFanout(1));
  scheduler_.RemoveIdleAccounts();
  EXPECT_FALSE(scheduler_.HasFanout(1));
}

TEST_F(FairSchedulerTest, LoneRequestsWaitBehindBatchesButNotBehindEachOther) {
  const std::array<std::byte, 64> bytes = {};
  EnqueueNumber(1, 0);
  EXPECT_FALSE(scheduler_.ShouldQueueLoneRequest(1));
  scheduler_.EnqueueDatagram(1, {{}, bytes}, /*is_lone_request=*/false);
  EnqueueNumber(1, 1);
  EXPECT_FALSE(scheduler_.ShouldQueueLoneRequest(2));
  wire::ReceiveBuffer buffer(1);
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(scheduler_.ShouldQueueLoneRequest(1));
    scheduler_.DequeueDatagrams({.tenant_id = 1, .max_bytes = 1, .has_fanout = false}, buffer);
  }
  EXPECT_FALSE(scheduler_.ShouldQueueLoneRequest(1));
}

TEST_F(FairSchedulerTest, PreemptionCostsATenantABoundedNumberOfRounds) {
  MakeBacklog(1);
  scheduler_.ChargeTenant(2, std::chrono::seconds(1));
  scheduler_.EndTurn({});
  const int slice_count = kMaxDebt / kQuantum + 3;
  EXPECT_TRUE(ServeSlices({{1, microseconds(4)}, {2, microseconds(4)}}, slice_count).contains(2));
}

TEST_F(FairSchedulerTest, FullPoolDropsTheOldestDatagramsOfTheLongestQueue) {
  MakeBacklog(1);
  MakeBacklog(2);
  for (uint64_t number = 0; number < DatagramPool::kCapacity; ++number)
    EnqueueNumber(1, number, kMaxDatagramBytes);
  for (uint64_t number = 0; number < 100; ++number) EnqueueNumber(2, number, kMaxDatagramBytes);
  EXPECT_EQ(scheduler_.drop_count(), 100);
  const auto numbers = DrainQueues();
  EXPECT_EQ(numbers.at(2).size(), 100);
  EXPECT_EQ(numbers.at(1).size(), DatagramPool::kCapacity - 100);
  EXPECT_EQ(numbers.at(1).front(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(numbers.at(1)));
}

TEST_F(FairSchedulerTest, PoolAndQueuesAreMeasuredInBytes) {
  std::vector<uint64_t> expected_numbers(3 * DatagramPool::kCapacity);
  for (uint64_t number = 0; number < expected_numbers.size(); ++number) {
    expected_numbers[number] = number;
    EnqueueNumber(1, number, 8 + number % 200);
    EnqueueNumber(2, number, kMaxDatagramBytes);
  }
  const auto numbers = DrainQueues();
  EXPECT_EQ(numbers.at(1), expected_numbers);
  EXPECT_EQ(numbers.at(2).front(), scheduler_.drop_count());
  EXPECT_GT(numbers.at(2).size(), DatagramPool::kCapacity / 2);
}

TEST_F(FairSchedulerTest, ReportsTheTimeOfCapsulesOnceAndChargesJobsOnlyAsDebt) {
  for (const uint32_t tenant_id : {1, 1, 2})
    scheduler_.AdmitToSharedBatch(tenant_id, kDatagramBytes);
  scheduler_.ChargeTenant(1, microseconds(5));
  scheduler_.ChargeJob(2, microseconds(100));
  scheduler_.EndTurn(microseconds(30));
  EXPECT_EQ(scheduler_.recent_used_time(), microseconds(35));
  EXPECT_EQ(scheduler_.TakeUsedTime(1), microseconds(25));
  EXPECT_EQ(scheduler_.TakeUsedTime(2), microseconds(10));
  EXPECT_EQ(scheduler_.TakeUsedTime(2), Duration::zero());
  EXPECT_TRUE(scheduler_.AdmitToSharedBatch(1, kDatagramBytes));
  EXPECT_FALSE(scheduler_.AdmitToSharedBatch(2, kDatagramBytes));
}

}  // namespace
}  // namespace capsule::dataplane
