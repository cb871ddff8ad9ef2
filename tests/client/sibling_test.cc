// Several threads on one socket. Also runs under ThreadSanitizer.
#include <thread>

#include "client/scripted_switch.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

constexpr Word kThreadCount = 4;
constexpr Word kCapsulesPerThread = 3000;

// Answers with the complement of the argument, and refuses every seventh request. One datagram
// holds the replies of several channels.
void ServeRequests(const std::stop_token& stop_token, ScriptedSwitch& source) {
  uint64_t request_count = 0;
  while (!stop_token.stop_requested()) {
    const std::vector<ReceivedRequest> requests = source.Receive();
    if (requests.empty()) {
      std::this_thread::sleep_for(100us);
      continue;
    }
    wire::SendBuffer replies(requests[0].client);
    for (const ReceivedRequest& request : requests) {
      const Word result = ~request.arguments[0];
      const ReplyStatus status = ++request_count % 7 == 0 ? ReplyStatus::kBusy : ReplyStatus::kOk;
      EXPECT_TRUE(replies.AppendReply({.status = status, .request_id = request.header.request_id},
                                      {&result, 1}));
    }
    source.Send(replies);
  }
}

void SendAndCheck(Channel& channel, const Allocation& allocation, Word first_tag) {
  const Program program = Program::Assemble(".argument key\nreply").value();
  std::vector<int> completion_counts(kCapsulesPerThread);
  const Word end_tag = first_tag + kCapsulesPerThread;
  for (Word tag = first_tag; tag < end_tag || channel.GetPendingCount() > 0;) {
    while (tag < end_tag &&
           channel.Submit(allocation, program, {.arguments = {&tag, 1}, .tag = tag})) {
      ++tag;
    }
    for (const Completion& completion : channel.Poll(1ms)) {
      ASSERT_EQ(completion.outcome, Outcome::kReplied);
      ASSERT_EQ(completion.results[0], ~completion.tag);
      ++completion_counts.at(completion.tag - first_tag);
    }
  }
  EXPECT_EQ(completion_counts, std::vector(kCapsulesPerThread, 1));
  EXPECT_EQ(channel.GetCounters().duplicate_replies, 0);
  EXPECT_EQ(channel.GetCounters().malformed_datagrams, 0);
}

TEST(SiblingTest, EachThreadGetsItsOwnRepliesExactlyOnce) {
  ScriptedSwitch source;
  const Allocation allocation(source.MakeInfo());
  const auto channel = Channel::Open({.max_batch = 8, .timeout = 60s, .max_pending = 20}).value();
  const std::jthread server(ServeRequests, std::ref(source));
  std::vector<std::jthread> threads;
  for (Word index = 1; index < kThreadCount; ++index) {
    // Opened while the earlier siblings are in use.
    threads.emplace_back([&allocation, index, sibling = channel->OpenSibling().value()] {
      SendAndCheck(*sibling, allocation, index * kCapsulesPerThread);
    });
  }
  SendAndCheck(*channel, allocation, 0);
}

}  // namespace
}  // namespace capsule
