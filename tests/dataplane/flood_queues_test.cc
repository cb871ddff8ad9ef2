#include "dataplane/flood_queues.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "dataplane/flood_detector.h"
#include "pipeline/handover.h"
#include "pipeline/test_switch.h"

namespace capsule::dataplane {
namespace {

using Bytes = std::vector<std::byte>;
using testing::Optional;

constexpr Address kLoopback = {0x7f000001, 0};

wire::Target MakeTarget(AllocationId allocation_id) {
  return GetTarget(pipeline::MakeBounds(allocation_id, 1, 1));
}

// One capsule for each allocation. The program has a constant, which the filter must skip too.
Bytes MakeDatagram(const std::vector<wire::Target>& targets) {
  static const Program kProgram =
      pipeline::AssembleOrAbort(".array a\n.result x\nadd_fetch x, a[0], 0x123456789");
  wire::SendBuffer buffer;
  for (const wire::Target& target : targets) buffer.AppendCapsule(target, 0, kProgram, {});
  return pipeline::ToVector(buffer.bytes());
}

Bytes MakeDatagram(AllocationId allocation_id) { return MakeDatagram({MakeTarget(allocation_id)}); }

FloodClass GetClass(const Bytes& datagram) {
  const wire::Target& target = *FindFirstTarget(datagram);
  return {target.tenant_id, {GetTokenPrefix(target.token)}, static_cast<uint32_t>(datagram.size())};
}

// Names allocation 1, without its token.
Bytes MakeForgedDatagram() {
  wire::Target target = MakeTarget(1);
  target.token.fill(0x11);
  return MakeDatagram({target});
}

// Allocations 1 to 4 have a tenant each, and 5 and 6 belong to the tenant of 4.
class FloodDetectorTest : public testing::Test {
 protected:
  FloodDetectorTest() {
    for (AllocationId id = 1; id <= 6; ++id) {
      pipeline::Bounds bounds = pipeline::MakeBounds(id, 1, 1, id);
      bounds.tenant_id = MakeTarget(std::min<AllocationId>(id, 4)).tenant_id;
      pipeline_->Publish(bounds);
    }
  }

  // Repeats `pattern` until the detector reports a class, for at most `window_count` windows.
  std::optional<FloodClass> FeedBacklog(const std::vector<Bytes>& pattern,
                                        size_t window_count = 1) {
    for (size_t index = 0; index < window_count * FloodDetector::kWindowDatagramCount; ++index) {
      const wire::Datagram datagram{{}, pattern[index % pattern.size()]};
      if (auto flood_class = detector_.AddBacklog({&datagram, 1}, *pipeline_)) return flood_class;
    }
    return std::nullopt;
  }

  pipeline::DatagramRecorder recorder_;
  const std::unique_ptr<pipeline::Pipeline> pipeline_ =
      std::make_unique<pipeline::Pipeline>(recorder_);
  FloodDetector detector_;
};

TEST_F(FloodDetectorTest, AddsUpTheAllocationsOfATenant) {
  const std::optional<FloodClass> flood_class =
      FeedBacklog({MakeDatagram(4), MakeDatagram(5), MakeDatagram(6), MakeDatagram(1)});
  ASSERT_TRUE(flood_class.has_value());
  EXPECT_THAT(flood_class->token_prefixes,
              testing::UnorderedElementsAre(0xa4a4a4a4, 0xa5a5a5a5, 0xa6a6a6a6));
}

TEST_F(FloodDetectorTest, ReportsTheMajorityWithoutItsOccasionalBatches) {
  std::vector<Bytes> pattern(20, MakeDatagram(1));
  pattern.insert(pattern.end(), 10, MakeDatagram(2));
  pattern.push_back(MakeDatagram({MakeTarget(1), MakeTarget(2)}));
  EXPECT_THAT(FeedBacklog(pattern), Optional(GetClass(MakeDatagram(1))));
}

TEST_F(FloodDetectorTest, ReportsSmallerSharesOnlyInALongBacklog) {
  const std::vector<Bytes> pattern = {MakeDatagram(1), MakeDatagram(2), MakeDatagram(3),
                                      MakeDatagram(2), MakeDatagram(4)};
  constexpr uint32_t kShortCount = FloodDetector::kLongBacklogWindowCount - 1;
  EXPECT_EQ(FeedBacklog(pattern, kShortCount), std::nullopt);
  detector_.EndBacklog();
  EXPECT_EQ(FeedBacklog(pattern, kShortCount), std::nullopt);
  EXPECT_THAT(FeedBacklog(pattern), Optional(GetClass(MakeDatagram(2))));
}

TEST_F(FloodDetectorTest, ForgedDatagramsDoNotCountForTheAllocationThatTheyName) {
  const std::optional<FloodClass> flood_class =
      FeedBacklog({MakeForgedDatagram(), MakeForgedDatagram(), MakeDatagram(1)});
  ASSERT_TRUE(flood_class.has_value());
  EXPECT_NE(flood_class->sender_id, MakeTarget(1).tenant_id);
  EXPECT_THAT(flood_class->token_prefixes, testing::ElementsAre(0x11111111));
}

TEST_F(FloodDetectorTest, DistinctInvalidTokensFormOneClass) {
  std::vector<Bytes> pattern(30, MakeDatagram(1));
  for (AllocationId id = 10; id < 50; ++id) pattern.push_back(MakeDatagram(id));
  const uint32_t size = pattern.back().size();
  EXPECT_THAT(FeedBacklog(pattern), Optional(FloodClass{kUnknownTokensSenderId, {}, size}));
}

TEST_F(FloodDetectorTest, ListsCurrentAndPreviousTokensUpToTheLimit) {
  pipeline::Bounds bounds = pipeline::MakeBounds(7, 1, 1);
  pipeline::Access access = *bounds.access;
  access.replaced_tokens.emplace_back(wire::Token{0x22, 0x22, 0x22, 0x22});
  bounds.access = std::make_shared<pipeline::Access>(access);
  pipeline_->Publish(bounds);
  EXPECT_THAT(ListKnownTokens(*pipeline_),
              Optional(testing::IsSupersetOf({0xa1a1a1a1, 0xa7a7a7a7, 0x22222222U})));
  while (++bounds.allocation_id <= kMaxKnownTokenCount) pipeline_->Publish(bounds);
  EXPECT_EQ(ListKnownTokens(*pipeline_), std::nullopt);
}

TEST_F(FloodDetectorTest, MalformedDatagramsFormOneClass) {
  EXPECT_THAT(FeedBacklog({Bytes(), Bytes(100), MakeDatagram(1)}),
              Optional(testing::Field(&FloodClass::sender_id, kMalformedSenderId)));
}

TEST_F(FloodDetectorTest, MergedMessagesFormAClassOnlyWithoutValidTokens) {
  const auto find_sender_id = [&](const Bytes& bytes) -> std::optional<uint64_t> {
    const auto flood_class =
        FindMergedFlood(std::vector(64, wire::Datagram{{}, bytes}), *pipeline_);
    if (!flood_class) return std::nullopt;
    return flood_class->sender_id;
  };
  Bytes invalid_record = MakeDatagram(1);
  invalid_record[sizeof(wire::DatagramHeader)] = std::byte{0xff};
  EXPECT_EQ(find_sender_id(Bytes(100)), kMalformedSenderId);
  EXPECT_EQ(find_sender_id(invalid_record), kUnknownTokensSenderId);
  EXPECT_EQ(find_sender_id(MakeForgedDatagram()), kUnknownTokensSenderId);
  EXPECT_EQ(find_sender_id(MakeDatagram(1)), std::nullopt);
}

class FloodQueuesTest : public testing::Test {
 protected:
  void Send(const Bytes& datagram) { sender_->SendDatagram({shared_->local_address(), datagram}); }

  // Sends `datagram`, and returns whether a flood queue received it.
  bool IsSteered(const Bytes& datagram) {
    Send(datagram);
    for (const TimePoint end = Clock::now() + std::chrono::seconds(10); Clock::now() < end;) {
      if (!shared_->Receive(buffer_).empty()) return false;
      queues_.Receive(buffer_);
      if (!buffer_.IsEmpty()) return true;
    }
    ADD_FAILURE() << "no queue received the datagram";
    return false;
  }

  bool AssignQueue(const Bytes& datagram) { return queues_.AssignQueue(GetClass(datagram), {}); }

  const std::unique_ptr<wire::UdpSocket> sender_ = *wire::UdpSocket::Bind(kLoopback);
  const std::unique_ptr<wire::UdpSocket> shared_ = *wire::UdpSocket::Bind(kLoopback);
  FloodQueues queues_{*shared_};
  wire::ReceiveBuffer buffer_{1};
};

TEST_F(FloodQueuesTest, SteersOnlyTheCapsulesAndProbesOfTheClass) {
  ASSERT_TRUE(AssignQueue(MakeDatagram(1)));
  EXPECT_TRUE(IsSteered(MakeDatagram(1)));
  wire::SendBuffer probe;
  probe.AppendProbe(MakeTarget(1), 0);
  EXPECT_TRUE(IsSteered(pipeline::ToVector(probe.bytes())));

  EXPECT_FALSE(IsSteered(MakeDatagram(2)));
  EXPECT_FALSE(IsSteered(MakeForgedDatagram()));
  EXPECT_FALSE(IsSteered({}));
  Bytes other_magic = MakeDatagram(1);
  other_magic[3] = std::byte{'X'};
  EXPECT_FALSE(IsSteered(other_magic));
}

TEST_F(FloodQueuesTest, AggregateClassesExcludeHandoversAndFragments) {
  queues_.SetKnownTokens(KnownTokens{GetTokenPrefix(MakeTarget(1).token)});
  ASSERT_TRUE(queues_.AssignQueue({kMalformedSenderId, {}, UINT32_MAX}, {}));
  EXPECT_TRUE(IsSteered(Bytes(3)));
  EXPECT_TRUE(IsSteered(Bytes(1200)));
  EXPECT_FALSE(IsSteered(MakeForgedDatagram()));
  ASSERT_TRUE(queues_.AssignQueue({kUnknownTokensSenderId, {}, UINT32_MAX}, {}));
  EXPECT_TRUE(IsSteered(MakeForgedDatagram()));

  EXPECT_FALSE(IsSteered(MakeDatagram(1)));
  Bytes fragment = MakeForgedDatagram();
  fragment[offsetof(wire::DatagramHeader, part)] =
      static_cast<std::byte>(wire::DatagramPart::kSecondFragment);
  EXPECT_FALSE(IsSteered(fragment));
  Bytes handover = pipeline::ToVector(std::as_bytes(std::span(&pipeline::kHandoverMagic, 1)));
  handover.resize(200);
  EXPECT_FALSE(IsSteered(handover));
}

TEST_F(FloodQueuesTest, BatchOfSeveralTenantsIsSteeredOnlyIfSuchBatchesAreTheFlood) {
  const Bytes batch = MakeDatagram({MakeTarget(1), MakeTarget(2)});
  ASSERT_TRUE(AssignQueue(MakeDatagram(1)));
  EXPECT_FALSE(IsSteered(batch));
  ASSERT_TRUE(AssignQueue(batch));
  EXPECT_TRUE(IsSteered(batch));
  EXPECT_FALSE(IsSteered(MakeDatagram({MakeTarget(2), MakeTarget(1)})));
  EXPECT_FALSE(AssignQueue(MakeDatagram(1)));
  EXPECT_EQ(queues_.class_count(), 1);
}

TEST_F(FloodQueuesTest, TokensOfOneSenderShareAQueueUpToTheLimit) {
  for (AllocationId id = 1; id <= kMaxTokensPerClass + 1; ++id) {
    FloodClass flood_class = GetClass(MakeDatagram(id));
    flood_class.sender_id = 1;
    EXPECT_EQ(queues_.AssignQueue(flood_class, {}), id <= kMaxTokensPerClass);
  }
  for (AllocationId id = 1; id <= kMaxTokensPerClass + 1; ++id) {
    EXPECT_EQ(IsSteered(MakeDatagram(id)), id <= kMaxTokensPerClass);
  }
  EXPECT_EQ(queues_.class_count(), 1);
}

TEST_F(FloodQueuesTest, ClassesBeyondTheLimitStayInTheSharedQueue) {
  for (AllocationId id = 1; id <= kMaxFloodClassCount + 1; ++id) {
    EXPECT_EQ(AssignQueue(MakeDatagram(id)), id <= kMaxFloodClassCount);
  }
  for (AllocationId id = 1; id <= kMaxFloodClassCount + 1; ++id) {
    EXPECT_EQ(IsSteered(MakeDatagram(id)), id <= kMaxFloodClassCount);
  }
}

TEST_F(FloodQueuesTest, BacklogOfOneClassDoesNotDelayAnother) {
  ASSERT_TRUE(AssignQueue(MakeDatagram(1)));
  ASSERT_TRUE(AssignQueue(MakeDatagram(2)));
  for (int count = 0; count < 50; ++count) Send(MakeDatagram(1));
  Send(MakeDatagram(2));
  // Loopback keeps the order, so everything is queued once this has arrived.
  Send(MakeDatagram(3));
  ASSERT_TRUE(shared_->WaitUntilReadable(std::chrono::seconds(10)));
  std::vector<Bytes> received;
  for (int count = 0; count < 2; ++count) {
    queues_.Receive(buffer_);
    ASSERT_FALSE(buffer_.IsEmpty());
    received.push_back(pipeline::ToVector(buffer_.datagrams()[0].bytes));
  }
  EXPECT_THAT(received, testing::UnorderedElementsAre(MakeDatagram(1), MakeDatagram(2)));
}

TEST_F(FloodQueuesTest, ClassWithoutABacklogReturnsToTheSharedQueueAndFreesItsOwn) {
  ASSERT_TRUE(AssignQueue(MakeDatagram(1)));
  ASSERT_TRUE(AssignQueue(MakeDatagram(2)));
  for (uint32_t count = 0; count < FloodQueues::kMinMessagesPerS; ++count) {
    ASSERT_TRUE(IsSteered(MakeDatagram(1)));
  }
  wire::ReceiveBuffer backlog(FloodQueues::kMinBacklogMessageCount);
  for (uint32_t total = 0; total < FloodQueues::kMinMessagesPerS;
       total += backlog.message_count()) {
    for (size_t count = 0; count < FloodQueues::kMinBacklogMessageCount; ++count)
      Send(MakeDatagram(2));
    queues_.Receive(backlog);
    ASSERT_TRUE(backlog.IsFull());
  }
  const TimePoint check_time(kReleaseCheckInterval);
  queues_.ReleaseQuietQueues(check_time - Duration(1));
  EXPECT_TRUE(IsSteered(MakeDatagram(1)));
  queues_.ReleaseQuietQueues(check_time);
  EXPECT_FALSE(IsSteered(MakeDatagram(1)));
  ASSERT_TRUE(AssignQueue(MakeDatagram(3)));
  EXPECT_TRUE(IsSteered(MakeDatagram(2)));
  EXPECT_TRUE(IsSteered(MakeDatagram(3)));
  EXPECT_EQ(queues_.class_count(), 2);
}

TEST_F(FloodQueuesTest, ClassOfUnknownTokensFollowsTheKnownOnes) {
  const FloodClass unknown{
      kUnknownTokensSenderId, {}, static_cast<uint32_t>(MakeDatagram(1).size())};
  EXPECT_FALSE(queues_.AssignQueue(unknown, {}));
  KnownTokens known_tokens(kMaxKnownTokenCount - 1, GetTokenPrefix(MakeTarget(1).token));
  queues_.SetKnownTokens(known_tokens);
  ASSERT_TRUE(queues_.AssignQueue(unknown, {}));
  EXPECT_FALSE(IsSteered(MakeDatagram(1)));
  EXPECT_TRUE(IsSteered(MakeDatagram(2)));
  EXPECT_FALSE(IsSteered(MakeDatagram({MakeTarget(2), MakeTarget(1)})));

  known_tokens.push_back(GetTokenPrefix(MakeTarget(2).token));
  queues_.SetKnownTokens(known_tokens);
  EXPECT_FALSE(IsSteered(MakeDatagram(2)));
  ASSERT_TRUE(AssignQueue(MakeDatagram(1)));
  EXPECT_TRUE(IsSteered(MakeDatagram(1)));
  EXPECT_TRUE(IsSteered(MakeForgedDatagram()));

  queues_.SetKnownTokens(std::nullopt);
  EXPECT_FALSE(IsSteered(MakeForgedDatagram()));
  EXPECT_EQ(queues_.class_count(), 1);
}

TEST_F(FloodQueuesTest, SecondSwitchStillCannotBindThePort) {
  ASSERT_TRUE(AssignQueue(MakeDatagram(1)));
  EXPECT_EQ(wire::UdpSocket::Bind(shared_->local_address()).status().code(),
            absl::StatusCode::kAlreadyExists);
}

}  // namespace
}  // namespace capsule::dataplane
