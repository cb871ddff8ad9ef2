// Batching, resends and duplicate handling of a Channel, against scripted switches.
#include <gmock/gmock.h>

#include <random>

#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::string_view kWriteSource = ".array words\n.argument key\nwrite words[0], key\nreply";

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() { Reopen({.timeout = 60s, .retry_interval = 30s}); }

  void Reopen(const ChannelOptions& options) {
    channel = Channel::Open(options).value();
    source.Connect(*channel);
    destination.Connect(*channel);
  }

  // Returns the first attempt of an idempotent capsule, whose reply the switch cannot repeat.
  ReceivedRequest LoseFirstAttempt() {
    Reopen({.timeout = 60s, .retry_interval = 5ms});
    const ReceivedRequest request = SubmitAndReceive(1, /*idempotent=*/true);
    source.Reply(request, ReplyStatus::kTooOld);
    return request;
  }

  void Submit(Word argument, bool idempotent = false) {
    ASSERT_TRUE(
        channel->Submit(allocation, program,
                        {.arguments = {&argument, 1}, .tag = argument, .idempotent = idempotent}));
  }

  ReceivedRequest SubmitAndReceive(Word argument, bool idempotent = false) {
    Submit(argument, idempotent);
    return source.ReceiveOne(*channel);
  }

  ScriptedSwitch source;
  ScriptedSwitch destination;
  Allocation allocation{source.MakeInfo()};
  Program program = Program::Assemble(".argument key\nreply").value();
  std::unique_ptr<Channel> channel;
};

TEST_F(ChannelTest, ReplyCompletesTheCapsuleOnce) {
  const ReceivedRequest request = SubmitAndReceive(42);
  EXPECT_EQ(request.target.allocation_id, 7);
  EXPECT_EQ(request.target.tenant_id, 3);
  EXPECT_EQ(request.target.token, source.MakeInfo().token);
  EXPECT_THAT(request.arguments, ElementsAre(42));
  source.Reply(request, ReplyStatus::kOk, {1, 2});
  source.Reply(request, ReplyStatus::kOk, {3, 4});

  const Completion completion = AwaitCompletion(*channel);
  EXPECT_EQ(completion.tag, 42);
  EXPECT_EQ(completion.outcome, Outcome::kReplied);
  EXPECT_EQ(completion.version, 5);
  EXPECT_THAT(std::vector(completion.results.begin(), completion.results.end()), ElementsAre(1, 2));
  EXPECT_TRUE(channel->Poll(10ms).empty());
  EXPECT_EQ(channel->GetCounters().duplicate_replies, 1);
  EXPECT_EQ(channel->GetNextDeadline(), std::nullopt);
}

TEST_F(ChannelTest, LateReplyDoesNotCompleteTheNextCapsuleOfItsSlot) {
  const ReceivedRequest first = SubmitAndReceive(1);
  source.Reply(first, ReplyStatus::kOk);
  AwaitCompletion(*channel);
  EXPECT_TRUE(channel->Poll().empty());
  SubmitAndReceive(2);
  source.Reply(first, ReplyStatus::kOk);
  EXPECT_TRUE(channel->Poll(20ms).empty());
}

TEST_F(ChannelTest, BackgroundCapsuleIsMarkedOnTheWire) {
  EXPECT_EQ(SubmitAndReceive(1).header.is_background, 0);
  ASSERT_TRUE(channel->Submit(allocation, program, {.is_background = true}));
  EXPECT_EQ(source.ReceiveOne(*channel).header.is_background, 1);
}

TEST_F(ChannelTest, BatchIsSentWhenFullOrFlushed) {
  Reopen({.max_batch = 4, .max_fill_delay = 1h});
  for (Word i = 0; i < 6; ++i) Submit(i);
  EXPECT_TRUE(channel->Poll().empty());
  EXPECT_EQ(source.Receive().size(), 4);
  EXPECT_EQ(source.datagram_count(), 1);
  channel->Flush();
  EXPECT_EQ(source.Receive().size(), 2);
}

TEST_F(ChannelTest, PartialBatchIsSentAfterTheFillDelay) {
  Reopen({.max_fill_delay = 20ms, .timeout = 60s});
  const TimePoint start = Clock::now();
  SubmitAndReceive(1);
  EXPECT_GE(Clock::now() - start, 20ms);
}

TEST_F(ChannelTest, BatchOfOneSendsOneDatagramForEachCapsule) {
  Reopen({.max_batch = 1});
  for (Word i = 0; i < 5; ++i) Submit(i);
  EXPECT_EQ(source.Receive().size(), 5);
  EXPECT_EQ(source.datagram_count(), 5);
}

TEST_F(ChannelTest, AllocationsOfOneSwitchShareADatagramAndItsPrograms) {
  const Allocation neighbor(source.MakeInfo(8));
  const Allocation remote(destination.MakeInfo(9));
  const Program empty_program;
  for (Word i = 0; i < 5; ++i) {
    Submit(i);
    ASSERT_TRUE(channel->Submit(neighbor, empty_program, {}));
    ASSERT_TRUE(channel->Submit(remote, empty_program, {}));
  }
  channel->Flush();
  EXPECT_EQ(source.Receive().size(), 10);
  EXPECT_EQ(source.datagram_count(), 1);
  EXPECT_EQ(source.program_record_count(), 2);
  EXPECT_EQ(destination.Receive().size(), 5);
}

TEST_F(ChannelTest, SendsATargetOnceForConsecutiveCapsulesOfAnAllocation) {
  const Allocation neighbor(source.MakeInfo(8));
  Submit(0);
  Submit(1);
  ASSERT_TRUE(channel->Submit(neighbor, program, {.arguments = std::array<Word, 1>{}}));
  Submit(2);
  channel->Flush();
  std::vector<std::pair<AllocationId, bool>> targets;
  for (const ReceivedRequest& request : source.Receive()) {
    targets.emplace_back(request.target.allocation_id, request.header.HasTarget());
  }
  const decltype(targets) expected = {{7, true}, {7, false}, {8, true}, {7, true}};
  EXPECT_EQ(targets, expected);
}

TEST_F(ChannelTest, BatchLargerThanOneSendArrivesWhole) {
  const std::string payload(1100, 'x');
  const std::vector<Program> programs(60);
  for (const Program& copy : programs)
    ASSERT_TRUE(channel->Submit(allocation, copy, {.payload = payload}));
  channel->Flush();
  const std::vector<ReceivedRequest> requests = source.Receive();
  ASSERT_EQ(requests.size(), programs.size());
  EXPECT_EQ(requests.back().payload, payload);
}

TEST_F(ChannelTest, RedirectIsFollowedByEveryChannel) {
  source.Redirect(SubmitAndReceive(1), destination);
  destination.Reply(destination.ReceiveOne(*channel), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel).attempt_count, 2);

  AllocationInfo stale = source.MakeInfo();
  stale.revision = 2;
  stale.state = AllocationState::kMoving;
  allocation.Update(stale);
  Reopen({});
  Submit(2);
  EXPECT_THAT(destination.ReceiveOne(*channel).arguments, ElementsAre(2));
}

TEST_F(ChannelTest, CancelledMoveReturnsToTheSource) {
  source.Redirect(SubmitAndReceive(1), destination);
  destination.Reply(destination.ReceiveOne(*channel), ReplyStatus::kUnknownAllocation);
  source.Reply(source.ReceiveOne(*channel), ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kReplied);
}

TEST_F(ChannelTest, DuplicateBusyAnswerCausesNoSecondResend) {
  const ReceivedRequest first = SubmitAndReceive(1);
  source.Reply(first, ReplyStatus::kBusy);
  source.ReceiveOne(*channel);
  source.Reply(first, ReplyStatus::kBusy);
  EXPECT_TRUE(channel->Poll(20ms).empty());
  EXPECT_TRUE(source.Receive().empty());
}

TEST_F(ChannelTest, RefusalFromAnotherAddressIsIgnored) {
  destination.Reply(SubmitAndReceive(1), ReplyStatus::kWrongEpoch, {}, 9);
  EXPECT_TRUE(channel->Poll(20ms).empty());
  EXPECT_FALSE(allocation.IsLost());
}

TEST_F(ChannelTest, RetransmissionRepeatsTheAttemptToTheSameSwitchAfterAMove) {
  source.reports_retransmissions = true;
  Submit(1);
  channel->Flush();
  const ReceivedRequest first = source.Receive().at(0);
  AllocationInfo moved = destination.MakeInfo();
  moved.revision = 2;
  allocation.Update(moved);
  const ReceivedRequest second = source.ReceiveOne(*channel);
  EXPECT_EQ(second.sender.sender_id, first.sender.sender_id);
  EXPECT_EQ(second.sender.sequence, first.sender.sequence);
  EXPECT_EQ(second.header.request_id, first.header.request_id);
  EXPECT_TRUE(destination.Receive().empty());
}

TEST_F(ChannelTest, OnlyIdempotentCapsulesGetAnotherAttemptAfterAnUnknownOutcome) {
  for (const ReplyStatus status : {ReplyStatus::kTooOld, ReplyStatus::kDuplicate}) {
    Reopen({.timeout = 100ms, .retry_interval = 5ms});
    source.Reply(SubmitAndReceive(1), status);
    EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kTimeout);
    EXPECT_TRUE(source.Receive().empty());
  }
  const ReceivedRequest first_attempt = LoseFirstAttempt();
  EXPECT_GT(source.ReceiveOne(*channel).sender.sequence, first_attempt.sender.sequence);
}

TEST_F(ChannelTest, DatagramAcknowledgesTheRepliesBeforeTheOldestPendingOne) {
  const ReceivedRequest first = SubmitAndReceive(1);
  const ReceivedRequest second = SubmitAndReceive(2);
  EXPECT_EQ(second.sender.GetFirstUnacknowledged(), first.sender.sequence);
  source.Reply(first, ReplyStatus::kOk);
  AwaitCompletion(*channel);
  EXPECT_EQ(SubmitAndReceive(3).sender.GetFirstUnacknowledged(), second.sender.sequence);
}

TEST_F(ChannelTest, SurplusArgumentsWithAFullPayloadAreInvalid) {
  std::string source_text = ".array data[6]\n";
  for (uint32_t index = 1; index < isa::kMaxInstructions; ++index) {
    source_text += index % 16 == 0 ? fmt::format("write data.{}[0], 0\n", index / 16)
                                   : fmt::format("mov _, {}\n", index % isa::kMaxConstants);
  }
  source_text += "forward 0";
  const Program longest = Program::Assemble(source_text).value();
  const std::vector<Word> arguments(kMaxArgumentWords);
  const std::string payload(wire::GetMaxPayloadBytes(longest, longest.argument_count()), 'x');
  EXPECT_EQ(channel->Call(allocation, longest, {arguments, payload}).outcome, Outcome::kInvalid);
}

TEST_F(ChannelTest, LateReplyOfAMovesSourceIsNotTakenForAnEndpointsReply) {
  const ReceivedRequest first_attempt = LoseFirstAttempt();
  source.Redirect(source.ReceiveOne(*channel), destination);
  destination.ReceiveOne(*channel);
  source.Reply(first_attempt, ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kReplied);
}

TEST_F(ChannelTest, EndpointsReplyToAResentCapsuleIsNotTakenForASwitchsReply) {
  const ReceivedRequest first_attempt = LoseFirstAttempt();
  source.ReceiveOne(*channel);
  ScriptedSwitch endpoint;
  endpoint.Reply(first_attempt, ReplyStatus::kOk, {}, /*epoch=*/0, wire::kEndpointFlag);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kEndpointReplied);
}

TEST_F(ChannelTest, IdempotentWriteDoesNotCompleteWhileAnAttemptCanStillExecute) {
  program = Program::Assemble(kWriteSource).value();
  const ReceivedRequest first_attempt = LoseFirstAttempt();
  const ReceivedRequest second_attempt = source.ReceiveOne(*channel);
  source.Reply(first_attempt, ReplyStatus::kOk, {1});
  source.Reply(second_attempt, ReplyStatus::kOk, {2});
  EXPECT_THAT(AwaitCompletion(*channel).results, ElementsAre(2));
}

TEST_F(ChannelTest, IdempotentWriteDoesNotAbandonAnAttemptThatCanStillExecute) {
  program = Program::Assemble(kWriteSource).value();
  Reopen({.timeout = 300ms, .retry_interval = 5ms});
  SubmitAndReceive(1, /*idempotent=*/true);
  AllocationInfo info = destination.MakeInfo();
  ++info.revision;
  allocation.Update(info);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kTimeout);
  EXPECT_TRUE(destination.Receive().empty());
}

TEST_F(ChannelTest, DirectReplyThatFollowsItsRelayedCopyEndsTheRelaying) {
  const ReceivedRequest request = SubmitAndReceive(1);
  EXPECT_EQ(request.header.flags, wire::kRelayFlag);
  ScriptedSwitch endpoint;
  for (ScriptedSwitch* sender : {&source, &endpoint}) {
    sender->Reply(request, ReplyStatus::kOk, {}, /*epoch=*/0,
                  wire::kEndpointFlag | wire::kRelayFlag);
  }
  AwaitCompletion(*channel);
  EXPECT_EQ(SubmitAndReceive(2).header.flags, 0);
}

TEST_F(ChannelTest, RefusalAfterAnUnansweredAttemptIsAnUnknownOutcome) {
  LoseFirstAttempt();
  source.Reply(source.ReceiveOne(*channel), ReplyStatus::kThrottled);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kTimeout);
}

TEST_F(ChannelTest, StalledCallerDoesNotTimeOutAReceivedReply) {
  Reopen({.timeout = 1ms});
  Submit(1);
  channel->Flush();
  source.Reply(source.Receive().at(0), ReplyStatus::kOk);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kReplied);
}

TEST_F(ChannelTest, FinalAnswersMapToOutcomes) {
  for (const auto& [status, outcome] : {std::pair(ReplyStatus::kThrottled, Outcome::kThrottled),
                                        {ReplyStatus::kInvalidProgram, Outcome::kInvalid},
                                        {ReplyStatus::kUnknownArray, Outcome::kInvalid},
                                        {ReplyStatus::kIndexOutOfRange, Outcome::kFaulted}}) {
    source.Reply(SubmitAndReceive(1), status);
    const Completion completion = AwaitCompletion(*channel);
    EXPECT_EQ(completion.outcome, outcome);
    EXPECT_THAT(GetMessage(ToStatus(completion)),
                testing::HasSubstr(std::string(GetReplyStatusName(status))));
  }
}

TEST_F(ChannelTest, ReplyOfALostEpochIsNotDelivered) {
  source.Reply(SubmitAndReceive(1), ReplyStatus::kOk, {123});
  AllocationInfo successor = destination.MakeInfo();
  successor.revision = successor.epoch = 2;
  allocation.Update(successor);
  allocation.AdoptEpoch(2);
  const Completion completion = AwaitCompletion(*channel);
  EXPECT_EQ(completion.outcome, Outcome::kLost);
  EXPECT_TRUE(completion.results.empty());
}

TEST_F(ChannelTest, NewEpochIsUsedOnlyAfterItIsAdopted) {
  source.Reply(SubmitAndReceive(1), ReplyStatus::kWrongEpoch, {}, 3);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kLost);
  EXPECT_EQ(allocation.GetNotice()->epoch, 3);
  allocation.AdoptEpoch(2);
  EXPECT_EQ(channel->Call(allocation, program, {}).outcome, Outcome::kLost);
  EXPECT_TRUE(source.Receive().empty());
  allocation.AdoptEpoch(3);
  EXPECT_FALSE(allocation.GetNotice());
  EXPECT_EQ(SubmitAndReceive(2).target.epoch, 3);
}

TEST_F(ChannelTest, CapsuleThatCannotBeSentCompletesWithAReason) {
  Reopen({.timeout = 20ms});
  EXPECT_EQ(channel->Call(allocation, program, {.payload = std::string(1500, 'x')}).outcome,
            Outcome::kInvalid);
  EXPECT_EQ(channel->Call(allocation, program, {.arguments = std::vector<Word>(33)}).outcome,
            Outcome::kInvalid);
  EXPECT_EQ(channel->Call(Allocation({.id = 1}), program, {}).outcome, Outcome::kUnavailable);
  allocation.Update({.id = 7, .state = AllocationState::kDeleted});
  EXPECT_EQ(channel->Call(allocation, program, {}).outcome, Outcome::kRejected);
  EXPECT_TRUE(source.Receive().empty());
}

TEST_F(ChannelTest, CapsuleOutlivesItsHandle) {
  const ReceivedRequest request = SubmitAndReceive(1);
  allocation = {};
  for (AllocationId id = 100; id < 5000; ++id) EXPECT_EQ(Allocation({.id = id}).GetId(), id);
  source.Reply(request, ReplyStatus::kOk);
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kCancelled);
}

TEST_F(ChannelTest, CallKeepsOtherCompletionsForPoll) {
  source.Reply(SubmitAndReceive(1), ReplyStatus::kOk, {11});
  const std::jthread responder([this] {
    EXPECT_TRUE(WaitUntil([this] {
      const auto requests = source.Receive();
      for (const ReceivedRequest& request : requests) source.Reply(request, ReplyStatus::kOk, {22});
      return !requests.empty();
    }));
  });
  EXPECT_EQ(channel->Call(allocation, program, {}).results[0], 22);
  EXPECT_EQ(channel->GetPendingCount(), 1);
  EXPECT_EQ(AwaitCompletion(*channel).results[0], 11);
}

TEST_F(ChannelTest, LimitsAndMalformedInputAreReported) {
  EXPECT_FALSE(Channel::Open({.max_batch = 0}).ok());
  EXPECT_FALSE(Channel::Open({.timeout = 0ms}).ok());
  Reopen({.max_pending = 1});
  ASSERT_TRUE(channel->Submit(allocation, program, {.expect_reply = false}));
  EXPECT_FALSE(channel->Submit(allocation, program, {}));
  source.SendBytes({kLoopback.ip, channel->GetLocalAddress().port}, "not a datagram");
  EXPECT_EQ(AwaitCompletion(*channel).outcome, Outcome::kSent);
  EXPECT_EQ(channel->GetCounters().malformed_datagrams, 1);
}

// Drops, refuses, redirects or executes each request, and loses, repeats or delays the answer.
class UnreliableSwitches {
 public:
  UnreliableSwitches(ScriptedSwitch& first, ScriptedSwitch& second, size_t capsule_count)
      : execution_counts(capsule_count), switches_{&first, &second} {}

  void Serve() {
    for (size_t index = 0; index < switches_.size(); ++index) {
      for (const ReceivedRequest& request : switches_[index]->Receive()) Handle(index, request);
    }
    std::erase_if(answers_, [this](const auto& send) {
      if (random_() % 3 == 0) return false;
      if (random_() % 20 != 0) send();
      return random_() % 5 != 0;
    });
  }

  std::vector<uint32_t> execution_counts;

 private:
  void Handle(size_t index, const ReceivedRequest& request) {
    const uint32_t choice = random_() % 20;
    if (choice == 0) return;
    ReplyStatus status = choice < 5 ? ReplyStatus::kBusy : ReplyStatus::kOk;
    if (choice == 5) status = ReplyStatus::kThrottled;
    if (choice == 6) status = ReplyStatus::kMoved;
    if (status == ReplyStatus::kOk) ++execution_counts[request.arguments[0]];
    const Word result = status == ReplyStatus::kMoved
                            ? wire::PackAddress(switches_[1 - index]->address())
                            : ~request.arguments[0];
    answers_.emplace_back([=, this] { switches_[index]->Reply(request, status, {result}); });
  }

  std::array<ScriptedSwitch*, 2> switches_;
  std::vector<std::function<void()>> answers_;
  std::mt19937 random_{1};
};

TEST_F(ChannelTest, OutcomesAreTruthfulUnderLossDuplicationAndReordering) {
  constexpr size_t kCapsuleCount = 20000;
  Reopen({.max_batch = 8, .timeout = 30ms, .retry_interval = 2ms});
  UnreliableSwitches switches(source, destination, kCapsuleCount);
  std::vector<std::vector<Outcome>> outcomes(kCapsuleCount);
  for (Word next = 0; next < kCapsuleCount || channel->GetPendingCount() > 0;) {
    for (int i = 0; i < 20 && next < kCapsuleCount; ++i, ++next) {
      const Request request{.arguments = {&next, 1}, .tag = next, .idempotent = next % 2 == 1};
      if (!channel->Submit(allocation, program, request)) break;
    }
    switches.Serve();
    for (const Completion& completion : channel->Poll()) {
      outcomes[completion.tag].push_back(completion.outcome);
      if (completion.IsOk()) {
        ASSERT_EQ(completion.results[0], ~completion.tag);
      }
    }
  }
  switches.Serve();
  for (size_t tag = 0; tag < kCapsuleCount; ++tag) {
    ASSERT_EQ(outcomes[tag].size(), 1) << tag;
    const Outcome outcome = outcomes[tag][0];
    const uint32_t max_count = outcome >= Outcome::kThrottled ? 0 : tag % 2 == 0 ? 1 : UINT32_MAX;
    ASSERT_GE(switches.execution_counts[tag], outcome == Outcome::kReplied ? 1 : 0) << tag;
    ASSERT_LE(switches.execution_counts[tag], max_count) << tag << GetOutcomeName(outcome);
  }
  EXPECT_GT(channel->GetCounters().redirects, 0);
  EXPECT_GT(channel->GetCounters().duplicate_replies, 0);
}

}  // namespace
}  // namespace capsule
