// Forged, out-of-range, malformed and excessive requests.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "pipeline/test_switch.h"

namespace capsule::pipeline {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;

class IngressTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kRowCount = 100;
  static constexpr size_t kProgramOffset =
      sizeof(wire::DatagramHeader) + sizeof(wire::SenderRecord);

  IngressTest() { pipeline_.Publish(bounds_); }

  void ChangeAccess(const std::function<void(Access&)>& change) {
    Access access = *bounds_.access;
    change(access);
    bounds_.access = std::make_shared<Access>(access);
    pipeline_.Publish(bounds_);
  }

  ReplyStatus RunWrite(const wire::Target& target, Word index = 0) {
    return switch_.RunCapsule(target, write_, {index}).header.status;
  }

  std::vector<std::byte> MakeWriteDatagram(const wire::Target& target, size_t capsule_count = 1) {
    wire::SendBuffer buffer({}, 1);
    for (size_t count = 0; count < capsule_count; ++count) {
      buffer.AppendCapsule(target, count, write_, std::vector<Word>{0});
    }
    return ToVector(buffer.bytes());
  }

  size_t CountReplies(const wire::Target& target, size_t request_count, ReplyStatus status) {
    for (size_t count = 0; count < request_count; ++count)
      switch_.SubmitCapsule(target, write_, {0});
    return std::ranges::count(switch_.TakeOutput().replies, status,
                              [](const Reply& reply) { return reply.header.status; });
  }

  const Program write_ = AssembleOrAbort(".array a, b\n.argument index\nwrite a[index], 1");
  Bounds bounds_ = MakeBounds(1, 2, kRowCount);
  const wire::Target target_ = GetTarget(bounds_);
  TestSwitch switch_{{.min_group_size = GetParam()}};
  Pipeline& pipeline_ = switch_.pipeline();
};

INSTANTIATE_TEST_SUITE_P(MinGroupSizes, IngressTest, testing::ValuesIn(kMinGroupSizes));

TEST_P(IngressTest, EveryTokenBitIsChecked) {
  for (size_t bit = 0; bit < kTokenBytes * 8; ++bit) {
    wire::Target forged = target_;
    forged.token[bit / 8] ^= 1 << bit % 8;
    const Reply reply = switch_.RunCapsule(forged, write_, {0});
    EXPECT_EQ(reply.header.status, ReplyStatus::kAccessDenied);
    EXPECT_EQ(reply.header.epoch, 0);
  }
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
  EXPECT_EQ(*pipeline_.FindCounters(1), CapsuleCounts{.rejected = kTokenBytes * 8});
}

TEST_P(IngressTest, ForgedIdentifiersHaveNoEffect) {
  const Bounds neighbor = MakeBounds(2, 2, kRowCount, 1);
  pipeline_.Publish(neighbor);
  EXPECT_EQ(RunWrite({2, neighbor.tenant_id, 7, target_.token}), ReplyStatus::kAccessDenied);
  EXPECT_EQ(RunWrite({1, neighbor.tenant_id, 7, target_.token}), ReplyStatus::kAccessDenied);
  EXPECT_EQ(RunWrite({1, target_.tenant_id, 7, {}}), ReplyStatus::kAccessDenied);
  EXPECT_EQ(RunWrite({3, target_.tenant_id, 7, target_.token}), ReplyStatus::kUnknownAllocation);
  const Reply reply = switch_.RunCapsule({1, target_.tenant_id, 6, target_.token}, write_, {0});
  EXPECT_EQ(reply.header.status, ReplyStatus::kWrongEpoch);
  EXPECT_EQ(reply.header.epoch, 7);
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.rejected = 5});
}

TEST_P(IngressTest, CapsuleAfterAnAdmittedOneInItsDatagramPassesEveryCheck) {
  const auto publish = [&](AllocationId id, const std::function<void(Bounds&, Access&)>& change) {
    Bounds bounds = MakeBounds(id, id == 2 ? 1 : 2, kRowCount, id);
    Access access = *bounds.access;
    change(bounds, access);
    bounds.access = std::make_shared<Access>(access);
    pipeline_.Publish(bounds);
    return GetTarget(bounds);
  };
  const wire::Target limited =
      publish(5, [](Bounds&, Access& access) { access.max_packets_per_s = 1; });
  const std::vector<std::pair<wire::Target, std::optional<ReplyStatus>>> cases = {
      {{9, target_.tenant_id, 7, target_.token}, ReplyStatus::kUnknownAllocation},
      {{1, target_.tenant_id + 1, 7, target_.token}, ReplyStatus::kAccessDenied},
      {{1, target_.tenant_id, 7, {}}, ReplyStatus::kAccessDenied},
      {{1, target_.tenant_id, 6, target_.token}, ReplyStatus::kWrongEpoch},
      {publish(2, [](Bounds&, Access&) {}), ReplyStatus::kUnknownArray},
      {publish(3,
               [](Bounds& bounds, Access&) {
                 bounds.state = ServingState::kBusy;
                 bounds.activation = std::make_shared<std::atomic<bool>>(false);
               }),
       ReplyStatus::kBusy},
      {publish(4, [](Bounds&,
                     Access& access) { access.allowed_networks = {{0x0a000000, 0xff000000}}; }),
       std::nullopt},
      {limited, ReplyStatus::kOk},
      {limited, ReplyStatus::kThrottled}};
  const Program program = AssembleOrAbort(".array a, b\nread _, b[0]");
  for (const auto& [target, expected_status] : cases) {
    wire::SendBuffer buffer;
    buffer.AppendCapsule(target_, 0, program, {});
    buffer.AppendCapsule(target, 1, program, {});
    switch_.SubmitDatagram(buffer.bytes());
    std::optional<ReplyStatus> status;
    for (const Reply& reply : switch_.TakeOutput().replies) {
      if (reply.header.request_id == 1) status = reply.header.status;
    }
    EXPECT_EQ(status, expected_status) << "allocation " << target.allocation_id;
  }
  EXPECT_EQ(pipeline_.counters().executed, cases.size() + 1);
  EXPECT_EQ(*pipeline_.FindCounters(5), (CapsuleCounts{.executed = 1, .throttled = 1}));
}

TEST_P(IngressTest, DatagramThatOverflowsAGroupExecutesEachCapsuleOnce) {
  switch_.SubmitDatagram(MakeWriteDatagram(target_, 25));
  switch_.SubmitDatagram(MakeWriteDatagram(target_, 25));
  const Output output = switch_.TakeOutput();
  ASSERT_EQ(output.replies.size(), 50);
  for (size_t index = 0; index < 50; ++index) {
    EXPECT_EQ(output.replies[index].header.request_id, index % 25);
  }
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.executed = 50});
}

TEST_P(IngressTest, PreviousTokenWorksUntilItIsWithdrawn) {
  ChangeAccess([](Access& access) {
    access.replaced_tokens.emplace_back(std::exchange(access.token, {1}));
  });
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kOk);
  EXPECT_EQ(RunWrite(GetTarget(bounds_)), ReplyStatus::kOk);
  ChangeAccess([](Access& access) { access.replaced_tokens.clear(); });
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kAccessDenied);
}

TEST_P(IngressTest, SecretOfAReplacedTokenExpiresWithIt) {
  const TimePoint expiry(milliseconds(10));
  const uint64_t secret = wire::DeriveForwardSecret(target_.token);
  ChangeAccess([&](Access& access) {
    access.replaced_tokens.emplace_back(wire::Token{2});
    access.replaced_tokens.emplace_back(std::exchange(access.token, {1}), expiry);
  });
  wire::Target endpoint = target_;
  endpoint.token = wire::MakeEndpointToken(target_.token, secret);
  wire::SendBuffer buffer({}, 1);
  buffer.AppendControlRequest({.type = wire::RecordType::kRelay}, endpoint, {});
  wire::RecordReader reader(buffer.bytes());
  const wire::RequestHeader& relay = *reader.ReadRequest()->header;
  const PublishedBounds published(bounds_);
  for (const TimePoint now : {expiry - milliseconds(1), expiry}) {
    pipeline_.SetTime(now, 0);
    EXPECT_EQ(pipeline_.IsAuthentic(relay), now < expiry);
    const TimePoint next_time = now + std::chrono::microseconds(1);
    EXPECT_EQ(published.ChooseReplacedSecret(now, /*is_resent=*/true) == secret ||
                  published.ChooseReplacedSecret(next_time, /*is_resent=*/true) == secret,
              now < expiry);
  }
}

TEST_P(IngressTest, IndexBeyondTheRowCountFaults) {
  for (const Word index : {Word{kRowCount}, Word{kBlockWords}, Word{1} << 32, ~Word{0}}) {
    EXPECT_EQ(RunWrite(target_, index), ReplyStatus::kIndexOutOfRange) << index;
  }
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
  EXPECT_EQ(RunWrite(target_, kRowCount - 1), ReplyStatus::kOk);
  EXPECT_EQ(pipeline_.counters(), (CapsuleCounts{.executed = 5, .faulted = 4}));
}

TEST_P(IngressTest, ArrayBeyondTheAllocationIsRefusedBeforeAnyWrite) {
  for (const char* use : {"write c[0], 1", "rows count, c", "read pair, b[0]"}) {
    const Program program =
        AssembleOrAbort(std::string(".array a, b, c\n.local pair[2]\nwrite a[0], 1\n") + use);
    EXPECT_EQ(switch_.RunCapsule(target_, program).header.status, ReplyStatus::kUnknownArray);
  }
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
}

TEST_P(IngressTest, InvalidProgramIsRefusedBeforeAnyWrite) {
  const size_t capsule_offset = kProgramOffset + write_.bytes().size();
  const size_t last_instruction_offset = kProgramOffset + 2 * sizeof(Word);
  for (const size_t offset :
       {last_instruction_offset, capsule_offset + offsetof(wire::RequestHeader, flags),
        capsule_offset + offsetof(wire::RequestHeader, program_index)}) {
    std::vector<std::byte> datagram = MakeWriteDatagram(target_);
    datagram[offset] = std::byte{0xfe};
    switch_.SubmitDatagram(datagram);
    EXPECT_EQ(switch_.TakeOnlyReply().header.status, ReplyStatus::kInvalidProgram) << offset;
  }
  EXPECT_EQ(switch_.RunCapsule(target_, write_, {0, 0}).header.status,
            ReplyStatus::kInvalidProgram);
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.malformed = 4});
}

TEST_P(IngressTest, ProgramThatDiffersFromAValidatedOneInAnyByteIsValidatedAgain) {
  for (size_t offset = sizeof(Word); offset < 3 * sizeof(Word); ++offset) {
    ASSERT_EQ(RunWrite(target_), ReplyStatus::kOk);
    std::vector<std::byte> datagram = MakeWriteDatagram(target_);
    datagram[kProgramOffset + offset] = std::byte{0xfe};
    switch_.SubmitDatagram(datagram);
    EXPECT_EQ(switch_.TakeOnlyReply().header.status, ReplyStatus::kInvalidProgram) << offset;
  }
}

TEST_P(IngressTest, PayloadThatCannotBeForwardedIsRefused) {
  const Program program = AssembleOrAbort(".result words[32]\nforward 0");
  for (const size_t excess : {0, 1}) {
    wire::SendBuffer buffer;
    const std::vector<std::byte> payload(
        wire::GetMaxPayloadBytes(program, program.argument_count()) + excess);
    buffer.numbering().sender_id = pipeline_.OpenSender(target_.tenant_id);
    buffer.AppendCapsule(target_, 0, program, {}, payload);
    switch_.SubmitBuffer(buffer);
  }
  const Output output = switch_.TakeOutput();
  EXPECT_EQ(output.forwards.size(), 1);
  ASSERT_EQ(output.replies.size(), 1);
  EXPECT_EQ(output.replies[0].header.status, ReplyStatus::kInvalidProgram);
}

TEST_P(IngressTest, MalformedDatagramsAreCountedAndUnanswered) {
  const std::vector<std::byte> datagram = MakeWriteDatagram(target_);
  for (size_t size = 0; size < datagram.size(); ++size) {
    switch_.SubmitDatagram(std::span(datagram).first(size));
  }
  // A reply that reaches a switch must not be answered, or two switches could loop.
  wire::SendBuffer reply;
  reply.AppendReply({}, std::vector<Word>(8));
  switch_.SubmitDatagram(reply.bytes());
  EXPECT_THAT(switch_.TakeOutput().datagrams, IsEmpty());
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.malformed = datagram.size() + 1});
}

TEST_P(IngressTest, RegistersOfEarlierCapsulesAreNotVisible) {
  const Program fill = AssembleOrAbort(".argument secret[32]\nreply");
  const Program peek = AssembleOrAbort(".argument own\n.result words[32]\nreply");
  for (uint32_t count = 0; count < Pipeline::kMaxInFlight; ++count) {
    switch_.RunCapsule(target_, fill, std::vector<Word>(32, 0x5ec2e7));
  }
  EXPECT_EQ(switch_.RunCapsule(target_, peek, {1}).results, std::vector<Word>(32));
}

TEST_P(IngressTest, SourceOutsideTheAllowedNetworksGetsNoAnswer) {
  switch_.SubmitDatagram(MakeWriteDatagram(target_), {0x0a000001, 53});
  EXPECT_THAT(switch_.TakeOutput().datagrams, IsEmpty());
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.rejected = 1});
}

TEST_P(IngressTest, UnauthenticatedSendersGetFewerBytesAtALimitedRate) {
  const wire::Target forged{.allocation_id = 9};
  const auto measure_amplification = [&](std::span<const std::byte> datagram) {
    switch_.SubmitDatagram(datagram);
    const Output output = switch_.TakeOutput();
    EXPECT_EQ(output.datagrams.size(), 1);
    return 1.0 * output.datagrams.at(0).bytes.size() / datagram.size();
  };
  wire::SendBuffer distinct_targets;
  for (AllocationId id = 10; id < 30; ++id) {
    distinct_targets.AppendCapsule({.allocation_id = id}, 0, write_, {{0}});
    EXPECT_LT(measure_amplification(distinct_targets.bytes()), 0.5);
  }
  // All but the first are short capsules.
  EXPECT_LT(measure_amplification(MakeWriteDatagram(forged, 50)), 1);
  pipeline_.SetTime(TimePoint(milliseconds(1000)), 0);
  EXPECT_EQ(CountReplies(forged, 5000, ReplyStatus::kUnknownAllocation),
            Pipeline::kMaxUnauthenticatedRepliesPerS / 10);
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kOk);
}

TEST_P(IngressTest, FloodIsThrottledExplicitlyAndSparesNeighbors) {
  const Bounds neighbor = MakeBounds(2, 2, kRowCount, 1);
  pipeline_.Publish(neighbor);
  ChangeAccess([](Access& access) { access.max_packets_per_s = 1000; });
  EXPECT_EQ(CountReplies(target_, 300, ReplyStatus::kThrottled), 200);
  EXPECT_EQ(CountReplies(GetTarget(neighbor), 300, ReplyStatus::kOk), 300);
  // Publishing new bounds refills nothing, and time refills at the configured rate.
  pipeline_.Publish(bounds_);
  pipeline_.SetTime(TimePoint(milliseconds(25)), 0);
  EXPECT_EQ(CountReplies(target_, 100, ReplyStatus::kOk), 25);
  EXPECT_EQ(*pipeline_.FindCounters(1), (CapsuleCounts{.executed = 125, .throttled = 275}));
}

TEST_P(IngressTest, AnswersABoundedNumberOfThrottledDatagramsForEachTenant) {
  ChangeAccess([](Access& access) { access.max_packets_per_s = 10; });
  Bounds neighbor = MakeBounds(2, 2, kRowCount, 1);
  neighbor.tenant_id = bounds_.tenant_id + 1;
  neighbor.access = bounds_.access;
  pipeline_.Publish(neighbor);
  // A bucket holds 100 ms of its rate.
  constexpr size_t kAnswerCount = Pipeline::kMaxRefusedDatagramsPerS / 10;
  EXPECT_EQ(CountReplies(target_, 2 * kAnswerCount, ReplyStatus::kThrottled), kAnswerCount);
  EXPECT_EQ(pipeline_.FindCounters(1)->throttled, 2 * kAnswerCount - 1);
  EXPECT_EQ(CountReplies(GetTarget(neighbor), 3, ReplyStatus::kThrottled), 2);
  pipeline_.SetTime(TimePoint(milliseconds(1)), 0);
  EXPECT_EQ(CountReplies(target_, 1, ReplyStatus::kThrottled), 1);
}

TEST_P(IngressTest, AllocationsOfOneTenantShareItsRate) {
  ChangeAccess([](Access& access) { access.max_packets_per_s = 1000; });
  Bounds second = bounds_;
  second.allocation_id = 2;
  pipeline_.Publish(second);
  EXPECT_EQ(CountReplies(target_, 70, ReplyStatus::kOk), 70);
  EXPECT_EQ(CountReplies(GetTarget(second), 70, ReplyStatus::kOk), 30);
  // Replacing an allocation refills nothing.
  pipeline_.Remove(1);
  pipeline_.Publish(bounds_);
  EXPECT_EQ(CountReplies(target_, 70, ReplyStatus::kOk), 0);
}

TEST_P(IngressTest, RemovingATenantsLastAllocationDoesNotRefillItsRate) {
  ChangeAccess([](Access& access) { access.max_packets_per_s = 1000; });
  EXPECT_EQ(CountReplies(target_, 200, ReplyStatus::kOk), 100);
  pipeline_.Remove(1);
  pipeline_.Publish(bounds_);
  EXPECT_EQ(CountReplies(target_, 200, ReplyStatus::kOk), 0);
}

TEST(TenantLimitersTest, AFullTableDropsTheLimiterThatHasBeenUnusedForLongest) {
  TenantLimiters limiters(3);
  const auto take_token = [&](uint32_t tenant_id) {
    return limiters.Acquire(tenant_id).capsules.TryAcquire({}, 1);
  };
  for (const uint32_t tenant_id : {1, 2, 3}) EXPECT_TRUE(take_token(tenant_id));
  limiters.Release(3);
  limiters.Release(2);
  EXPECT_TRUE(take_token(4));
  limiters.Release(4);
  EXPECT_FALSE(take_token(1));
  EXPECT_FALSE(take_token(2));
  EXPECT_TRUE(take_token(3));
}

TEST_P(IngressTest, StatesOtherThanServingExecuteNothing) {
  bounds_.state = ServingState::kBusy;
  pipeline_.Publish(bounds_);
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kBusy);

  bounds_.state = ServingState::kMoved;
  bounds_.moved_to = {0x7f000009, 99};
  bounds_.blocks = nullptr;
  pipeline_.Publish(bounds_);
  const Reply moved = switch_.RunCapsule(target_, write_, {0});
  EXPECT_EQ(moved.header.status, ReplyStatus::kMoved);
  EXPECT_THAT(moved.results, ElementsAre(0x7f0000090063));
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{.deferred = 2});
}

TEST_P(IngressTest, BusyAllocationServesOnceActivated) {
  const auto activation = std::make_shared<std::atomic<bool>>(false);
  bounds_.state = ServingState::kBusy;
  bounds_.activation = activation;
  pipeline_.Publish(bounds_);
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kBusy);
  *activation = true;
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kOk);
  EXPECT_EQ(switch_.GetWord(bounds_, 0, 0), 1);
}

TEST_P(IngressTest, ProbeReportsTheEpochOnlyUnderALease) {
  switch_.SubmitProbe(target_);
  const wire::ReplyHeader serving = switch_.TakeOnlyReply().header;
  EXPECT_EQ(std::tie(serving.status, serving.epoch, serving.version),
            std::tuple(ReplyStatus::kOk, 7U, 1U));
  EXPECT_EQ(pipeline_.counters(), CapsuleCounts{});

  pipeline_.set_holds_lease(false);
  switch_.SubmitProbe(target_);
  const wire::ReplyHeader lapsed = switch_.TakeOnlyReply().header;
  EXPECT_EQ(std::tie(lapsed.status, lapsed.epoch), std::tuple(ReplyStatus::kNoLease, 0U));
  EXPECT_EQ(RunWrite(target_), ReplyStatus::kNoLease);
  EXPECT_EQ(switch_.CountNonzeroWords(), 0);
}

TEST_P(IngressTest, ForwardCarriesTheRequestWithoutItsToken) {
  const Program program = AssembleOrAbort(
      ".argument key\n.result doubled\nadd doubled, key, key\nmov key, 0\nforward 0");
  const std::vector<std::byte> payload(5, std::byte{'x'});
  wire::SendBuffer buffer;
  buffer.AppendCapsule(target_, 77, program, std::vector<Word>{21}, payload);
  switch_.SubmitDatagram(buffer.bytes());

  const Output output = switch_.TakeOutput();
  ASSERT_EQ(output.datagrams.size(), 1);
  const Forward& forward = output.forwards.at(0);
  EXPECT_EQ(forward.destination, kEndpoint);
  EXPECT_EQ(forward.header.client(), kClient);
  EXPECT_EQ(forward.header.request_id, 77);
  EXPECT_THAT(forward.arguments, ElementsAre(21));
  EXPECT_THAT(forward.results, ElementsAre(42));
  EXPECT_EQ(forward.payload, payload);
  EXPECT_TRUE(forward.header.HasSecret(wire::DeriveForwardSecret(target_.token)));
  EXPECT_FALSE(forward.header.HasSecret(wire::DeriveForwardSecret({})));
  EXPECT_THAT(std::ranges::search(output.datagrams[0].bytes,
                                  std::as_bytes(std::span(target_.token).first(4)))
                  .size(),
              0);
  EXPECT_EQ(pipeline_.counters(), (CapsuleCounts{.executed = 1, .forwarded = 1}));
}

TEST_P(IngressTest, UnusedEndpointIndexFaults) {
  ChangeAccess([](Access& access) { access.endpoints = {Address{}, kEndpoint}; });
  EXPECT_EQ(switch_.RunCapsule(target_, AssembleOrAbort("forward 0")).header.status,
            ReplyStatus::kEndpointOutOfRange);
}

TEST_P(IngressTest, NoncesAreDistinctAndHaveTheTopBitSet) {
  const Program program = AssembleOrAbort(".result a, b\nnonce a\nnonce b");
  std::set<Word> nonces;
  for (int count = 0; count < 100; ++count) {
    for (const Word nonce : switch_.RunCapsule(target_, program).results) nonces.insert(nonce);
  }
  EXPECT_EQ(nonces.size(), 200);
  EXPECT_EQ(*nonces.begin() >> 63, 1);
}

TEST_P(IngressTest, LoweredRateLeavesNoDebtFromTheEarlierRate) {
  ChangeAccess([](Access& access) { access.max_packets_per_s = 30'000; });
  EXPECT_EQ(CountReplies(target_, 4000, ReplyStatus::kOk), 3000);
  ChangeAccess([](Access& access) { access.max_packets_per_s = 1000; });
  pipeline_.SetTime(TimePoint(milliseconds(25)), 0);
  EXPECT_EQ(CountReplies(target_, 100, ReplyStatus::kOk), 25);
}

}  // namespace
}  // namespace capsule::pipeline
