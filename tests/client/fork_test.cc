// What a forked child may do with the objects that it inherits, and with new ones.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "capsule/channel.h"
#include "capsule/endpoint.h"
#include "capsule/services/cache_origin.h"
#include "support/cluster_fixture.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::HasSubstr;

constexpr const char* kMessage = "inherited through fork";

// Fails unless `function` returns in a child process, with every expectation met.
void RunInChild(const std::function<void()>& function) {
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    alarm(/*seconds=*/15);
    function();
    std::fflush(stdout);
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  ASSERT_EQ(status, 0);
}

class ForkTest : public ClusterTest {
 protected:
  Word Increment(Channel& channel, const Allocation& allocation) {
    const Completion completion = channel.Call(allocation, program_, {});
    EXPECT_OK(ToStatus(completion));
    return completion.IsOk() ? completion.results[0] : 0;
  }

  const Program program_ =
      Program::Assemble(".array a\n.result total\nadd_fetch total, a[0], 1").value();
};

TEST_F(ForkTest, InheritedObjectsFailNewOnesWorkAndTheParentCarriesOn) {
  auto own_client = Client::Connect(cluster().GetClientOptions()).value();
  const Allocation allocation =
      own_client->CreateAllocation({.tables = {{.row_count = 1}}}).value();
  auto channel = Channel::Open({.timeout = 15s}).value();
  auto endpoint = Endpoint::Open({}).value();
  auto server = services::CacheServer::Start({}).value();
  // Holds the locks of the handle and of the route pool at the time of some forks.
  const std::jthread lock_user([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) Allocation(allocation.GetInfo()).GetNotice();
  });
  Word total = 0;
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    for (int count = 0; count < 50; ++count) ASSERT_EQ(Increment(*channel, allocation), ++total);
    ASSERT_TRUE(channel->Submit(allocation, program_, {.tag = 1}));
    RunInChild([&] {
      const AllocationId id = allocation.GetInfo().id;
      EXPECT_THAT(GetMessage(own_client->GetAllocation(id).status()), HasSubstr(kMessage));
      EXPECT_THAT(GetMessage(server->Serve(allocation, nullptr)), HasSubstr(kMessage));
      const auto new_client = Client::Connect(cluster().GetClientOptions()).value();
      const Allocation new_allocation = new_client->OpenAllocation(id).value();
      const auto new_channel = Channel::Open({.timeout = 15s}).value();
      EXPECT_THAT(GetMessage(ToStatus(new_channel->Call(allocation, program_, {}))),
                  HasSubstr(kMessage));
      EXPECT_EQ(channel->Call(new_allocation, program_, {}).outcome, Outcome::kInherited);
      ASSERT_TRUE(channel->Submit(new_allocation, program_, {.tag = 2}));
      channel->Flush();
      const std::span<const Completion> completions = channel->Poll(1h);
      ASSERT_EQ(completions.size(), 1);
      EXPECT_EQ(completions[0].tag, 2);
      EXPECT_EQ(completions[0].outcome, Outcome::kInherited);
      EXPECT_EQ(channel->GetPendingCount(), 0);
      server.reset();
      endpoint.reset();
      channel.reset();
      own_client.reset();
      // The parent's pending capsule may execute before or after this one.
      EXPECT_THAT(Increment(*new_channel, new_allocation), AnyOf(total + 1, total + 2));
    });
    const std::span<const Completion> completions = channel->Poll(15s);
    ASSERT_EQ(completions.size(), 1);
    EXPECT_THAT(completions[0].results[0], AnyOf(total + 1, total + 2));
    total += 2;
    EXPECT_EQ(Increment(*channel, allocation), ++total);
    EXPECT_OK(own_client->GetAllocation(allocation.GetId()).status());
  }
}

TEST(ForkDeathTest, InheritedEndpointAbortsInsteadOfTakingTheParentsForwards) {
  const auto endpoint = Endpoint::Open({}).value();
  EXPECT_DEATH(endpoint->Poll(), kMessage);
  EXPECT_DEATH(endpoint->Reply({}, {}), kMessage);
}

}  // namespace
}  // namespace capsule
