#include "dataplane/packet_thread.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <atomic>
#include <functional>
#include <random>
#include <set>

#include "dataplane/allocation_counter.h"
#include "dataplane/batch.h"
#include "dataplane/packet_thread_fixture.h"
#include "support/test_helpers.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {
namespace {

TEST_F(PacketThreadTest, ServesOnlyUnderALeaseAndResumesIntact) {
  EXPECT_EQ(Increment().header.status, ReplyStatus::kNoLease);
  thread_->SetLeaseDeadline(TimePoint::max());
  EXPECT_THAT(Increment().results, testing::ElementsAre(1, 1));
  thread_->SetLeaseDeadline(Clock::now());
  EXPECT_EQ(Increment().header.status, ReplyStatus::kNoLease);
  thread_->SetLeaseDeadline(TimePoint::max());
  EXPECT_THAT(Increment().results, testing::ElementsAre(2, 2));
}

// Otherwise the client cannot rule out that the previous process executed the capsule.
TEST_F(PacketThreadTest, RefusalOfFirstCapsuleAfterRestartCoversTheTimeSinceStart) {
  thread_ = *PacketThread::Start({.address = kLoopback});
  const TimePoint start_time = Clock::now();
  ASSERT_TRUE(WaitUntil([&] { return Clock::now() >= start_time + std::chrono::milliseconds(1); }));
  SendCapsules(increment_, 1);
  const wire::ReplyHeader header = Receive(1).replies.at(0).header;
  EXPECT_EQ(header.status, ReplyStatus::kUnknownSender);
  EXPECT_GE(header.version, 1000) << "microseconds without an execution";
}

TEST_F(PacketThreadTest, SendsAllOutputBeforeAJobRuns) {
  thread_->SetLeaseDeadline(TimePoint::max());
  const Program forward = pipeline::AssembleOrAbort(".argument index\nforward index");
  // More destinations than one partial send serves.
  std::array<std::unique_ptr<wire::UdpSocket>, 8> endpoints;
  pipeline::Access access = *bounds_.access;
  wire::SendBuffer batch(thread_->local_address());
  batch.numbering() = numbering_;
  for (auto& endpoint : endpoints) {
    endpoint = *wire::UdpSocket::Bind(kLoopback);
    batch.AppendCapsule(target_, 0, forward, {{access.endpoints.size()}});
    access.endpoints.push_back(endpoint->local_address());
  }
  bounds_.access = std::make_shared<pipeline::Access>(access);
  // The next turn of the packet thread finds both the batch and the second job.
  SubmitJob([&](Pipeline& pipeline) {
    pipeline.Publish(bounds_);
    client_->Send(batch);
    SubmitJob([&](Pipeline& same_pipeline) {
      if (same_pipeline.counters().executed == 0) return false;
      EXPECT_TRUE(endpoints.back()->WaitUntilReadable(kTimeout / 4));
      return true;
    });
    return true;
  });
  WaitForJobs(2);
}

TEST_F(PacketThreadTest, EachIncrementIsAppliedOnceWhileBlocksAreRelocated) {
  thread_->SetLeaseDeadline(TimePoint::max());
  const std::array layouts = {bounds_, pipeline::MakeBounds(1, 2, 10, 50)};
  constexpr size_t kBatchSize = 64;
  Word expected = 0;
  for (size_t round = 0; round < 300; ++round) {
    SendCapsules(increment_, kBatchSize);
    SubmitJob(
        [&source = layouts[round % 2], &destination = layouts[1 - round % 2]](Pipeline& pipeline) {
          for (uint32_t array = 0; array < 2; ++array) {
            std::ranges::swap_ranges(
                pipeline.memory().GetBlock(source.blocks->GetRowBlocks(0)[array]),
                pipeline.memory().GetBlock(destination.blocks->GetRowBlocks(0)[array]));
          }
          pipeline.Publish(destination);
          return true;
        });
    for (const pipeline::Reply& reply : Receive(kBatchSize).replies) {
      ++expected;
      EXPECT_EQ(reply.results, std::vector<Word>(2, expected));
    }
  }
  WaitForJobs(300);
  EXPECT_EQ(expected, 300 * kBatchSize);
}

TEST_F(PacketThreadTest, BacklogOfUnbatchedCapsulesExecutesSeriallyOnSeveralThreads) {
  thread_->SetLeaseDeadline(TimePoint::max());
  // Fits the smallest default receive queue.
  constexpr size_t kBacklog = 200;
  constexpr size_t kRoundCount = 40;
  std::set<Word> totals;
  for (size_t round = 0; round < kRoundCount; ++round) {
    // The job holds the pipeline while it sends, so the capsules queue up.
    RunOnPacketThread([&](Pipeline&) {
      for (size_t count = 0; count < kBacklog; ++count) SendCapsules(increment_, 1);
    });
    for (const pipeline::Reply& reply : Receive(kBacklog).replies) {
      EXPECT_EQ(reply.results.at(0), reply.results.at(1));
      totals.insert(reply.results[0]);
    }
  }
  EXPECT_EQ(totals.size(), kRoundCount * kBacklog);
  EXPECT_EQ(*totals.rbegin(), kRoundCount * kBacklog);
}

// For ThreadSanitizer. The packet thread filters the batch of an I/O thread.
TEST_F(PacketThreadTest, IoThreadsReadNoSubmittedBatch) {
  thread_->SetLeaseDeadline(TimePoint::max());
  constexpr size_t kCapsuleCount = 100;
  static constexpr lane::Offer kNoRecords;
  for (size_t round = 0; round < 40; ++round) {
    RunOnPacketThread([&](Pipeline&) {
      for (size_t count = 0; count < kCapsuleCount; ++count) {
        client_->SendDatagram({thread_->local_address(), std::as_bytes(std::span(&kNoRecords, 1))});
        SendCapsules(increment_, 1);
      }
    });
    ASSERT_EQ(Receive(kCapsuleCount).replies.size(), kCapsuleCount);
  }
}

TEST_F(PacketThreadTest, UnfinishedJobStarvesNeitherTrafficNorOtherJobs) {
  thread_->SetLeaseDeadline(TimePoint::max());
  SubmitJob([](Pipeline&) { return false; });
  std::vector<int> order;
  order.reserve(5000);
  for (int index = 0; index < 5000; ++index) {
    SubmitJob([&order, index](Pipeline&) {
      order.push_back(index);
      return true;
    });
  }
  EXPECT_EQ(Increment().header.status, ReplyStatus::kOk);
  WaitForJobs(5000);
  EXPECT_EQ(order.size(), 5000);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST_F(PacketThreadTest, JobsOfOneTenantGetOneSliceBetweenThoseOfAnother) {
  constexpr int kJobCount = 300;
  constexpr int kSliceCount = 10;
  int slice_count = 0;
  int competing_slice_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    SubmitJob(
        [&](Pipeline&) {
          if (slice_count > 0 && slice_count < kSliceCount) ++competing_slice_count;
          return slice_count == kSliceCount;
        },
        /*tenant_id=*/1);
  }
  SubmitJob([&](Pipeline&) { return ++slice_count == kSliceCount; }, /*tenant_id=*/2);
  WaitForJobs(kJobCount + 1);
  EXPECT_EQ(competing_slice_count, kSliceCount - 1);
}

TEST_F(PacketThreadTest, ShowsNoProgressWhileASliceHangs) {
  EXPECT_TRUE(WaitUntil([&] {
    Increment();
    return thread_->HasRecentProgress();
  }));
  std::atomic<bool> is_released = false;
  SubmitJob([&](Pipeline&) {
    is_released.wait(false);
    return true;
  });
  EXPECT_TRUE(WaitUntil([&] { return !thread_->HasRecentProgress(); }));
  is_released = true;
  is_released.notify_one();
  WaitForJobs(1);
}

TEST_F(PacketThreadTest, AllocatesNothing) {
  thread_->SetLeaseDeadline(TimePoint::max());
  const pipeline::Bounds other = pipeline::MakeBounds(2, 20, 1000, 10);
  size_t before = 0;
  RunOnPacketThread([&](Pipeline& pipeline) {
    before = GetThreadAllocationCount();
    pipeline::Bounds copy = other;
    for (copy.tenant_id = 2; copy.tenant_id <= pipeline::kMaxAllocations; ++copy.tenant_id) {
      copy.allocation_id = copy.tenant_id;
      pipeline.Publish(copy);
    }
  });
  client_->SendDatagram({thread_->local_address(), {}});
  SendCapsules(increment_, 500);
  SendCapsules(pipeline::AssembleOrAbort("forward 0"), 500);
  const pipeline::Output output = Receive(1000);
  EXPECT_EQ(output.replies.size(), 500);
  EXPECT_EQ(output.forwards.size(), 500);
  size_t after = 0;
  CapsuleCounts counters;
  RunOnPacketThread([&](Pipeline& pipeline) {
    pipeline.Remove(2);
    counters = pipeline.counters();
    after = GetThreadAllocationCount();
  });
  EXPECT_EQ(after, before);
  EXPECT_GT(GetThreadAllocationCount(), 0);
  EXPECT_EQ(counters, (CapsuleCounts{.executed = 1000, .forwarded = 500, .malformed = 1}));
}

// Floods are sent from a job, so that the switch cannot keep up on any machine.
class FloodTest : public PacketThreadTest {
 protected:
  static constexpr size_t kNeighborCount = 100;
  // The request IDs of the flood proper start here.
  static constexpr uint64_t kFirstFloodId = 1000;

  void StartSwitch(uint32_t flood_thread_count) {
    thread_ = *PacketThread::Start({.address = kLoopback,
                                    .overflow_thread_count = 0,
                                    .flood_thread_count = flood_thread_count});
    thread_->SetLeaseDeadline(TimePoint::max());
    pipeline::Access access = *flood_bounds_.access;
    access.max_packets_per_s = 1000;
    flood_bounds_.access = std::make_shared<pipeline::Access>(access);
    RunOnPacketThread([&](Pipeline& pipeline) {
      pipeline.Publish(bounds_);
      pipeline.Publish(flood_bounds_);
      numbering_.sender_id = pipeline.OpenSender(bounds_.tenant_id);
      flood_buffer_.numbering().sender_id = pipeline.OpenSender(flood_bounds_.tenant_id);
    });
  }

  void SendUnbatched(wire::Target target, uint64_t first_id, size_t count) {
    for (uint64_t request_id = first_id; request_id < first_id + count; ++request_id) {
      if (has_random_tokens_) std::ranges::generate(target.token, std::ref(random_));
      flood_buffer_.Clear();
      flood_buffer_.set_destination(thread_->local_address());
      flood_buffer_.AppendCapsule(target, request_id, increment_, {}, kPayload);
      flooder_->Send(flood_buffer_);
    }
  }

  // More than the largest receive queue holds, with the neighbor's capsules spread over it.
  void SendFloodAndNeighbor(const wire::Target& target) {
    for (size_t count = 0; count < kNeighborCount; ++count) {
      SendUnbatched(target, kFirstFloodId, 200);
      SendCapsules(increment_, 1);
    }
  }

  // Causes a growing backlog, and floods once `target` has a queue.
  void FloodAfterDetection(const wire::Target& target) {
    SubmitJob([this, target, allocation_count = std::optional<size_t>()](Pipeline&) mutable {
      if (!allocation_count) allocation_count = GetThreadAllocationCount();
      if (thread_->GetFloodClassCount() == 0) {
        // A little more than the switch receives between two slices.
        SendUnbatched(target, 0, Batch::kDefaultMessageCount + 4);
        return false;
      }
      EXPECT_EQ(GetThreadAllocationCount(), allocation_count);
      SendFloodAndNeighbor(target);
      return true;
    });
    WaitForJobs(1);
  }

  void ExpectNeighborLostNothing() {
    const std::vector<pipeline::Reply> replies = Receive(kNeighborCount).replies;
    ASSERT_EQ(replies.size(), kNeighborCount);
    for (Word index = 0; index < kNeighborCount; ++index) {
      EXPECT_EQ(replies[index].results, std::vector<Word>(2, index + 1));
    }
    EXPECT_EQ(thread_->GetReceiveDropCount(), 0);
  }

  static constexpr std::array<std::byte, 1120> kPayload = {};
  pipeline::Bounds flood_bounds_ = pipeline::MakeBounds(2, 2, 10, 50);
  const std::unique_ptr<wire::UdpSocket> flooder_ = *wire::UdpSocket::Bind(kLoopback);
  wire::SendBuffer flood_buffer_;
  bool has_random_tokens_ = false;
  std::mt19937 random_;
};

TEST_F(FloodTest, NeighborLosesNothingAndFlooderIsServedAndThrottled) {
  StartSwitch(2);
  FloodAfterDetection(GetTarget(flood_bounds_));
  ExpectNeighborLostNothing();
  std::set<ReplyStatus> statuses;
  while (statuses.size() < 2 && flooder_->WaitUntilReadable(kTimeout)) {
    for (const wire::Datagram& datagram : flooder_->Receive(receive_buffer_)) {
      for (wire::RecordReader reader(datagram.bytes); const auto reply = reader.ReadReply();) {
        if (reply->header->request_id >= kFirstFloodId) statuses.insert(reply->header->status);
      }
    }
  }
  EXPECT_THAT(statuses, testing::UnorderedElementsAre(ReplyStatus::kOk, ReplyStatus::kThrottled));
}

TEST_F(FloodTest, FloodThatNamesTheNeighborWithoutItsTokenCostsItNothing) {
  StartSwitch(2);
  wire::Target forged = target_;
  forged.token.fill(0x11);
  FloodAfterDetection(forged);
  ExpectNeighborLostNothing();
}

TEST_F(FloodTest, FloodWithRandomTokensCostsTheNeighborNothing) {
  StartSwitch(2);
  has_random_tokens_ = true;
  FloodAfterDetection(target_);
  ExpectNeighborLostNothing();
}

TEST_F(FloodTest, SameFloodOverflowsTheSharedQueueWithoutIsolation) {
  StartSwitch(0);
  RunOnPacketThread([&](Pipeline&) { SendFloodAndNeighbor(GetTarget(flood_bounds_)); });
  EXPECT_GT(thread_->GetReceiveDropCount(), 0);
}

}  // namespace
}  // namespace capsule::dataplane
