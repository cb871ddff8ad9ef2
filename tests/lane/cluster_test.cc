// Lanes between real processes.
#include <csignal>
#include <thread>

#include <sys/epoll.h>
#include "capsule/channel.h"
#include "fleet/profile.h"
#include "lane/lane_mappings.h"
#include "port/busy_thread.h"
#include "support/cluster_fixture.h"

namespace capsule::lane {
namespace {

class LaneClusterTest : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterTest::SetUp());
    allocation_ = client().CreateAllocation({.tables = {{.row_count = 1}}}).value();
  }

  void ExpectIncrements(int count) {
    for (; count > 0; --count) {
      const Completion completion = channel_->Call(allocation_, increment_, {});
      ASSERT_OK(ToStatus(completion));
      ASSERT_EQ(completion.results[0], ++total_);
    }
  }

  // Sends increments until the switches have read ten more frames from lanes.
  bool WaitForLaneTraffic() {
    const auto count_frames = [] {
      uint64_t count = 0;
      for (LaneMemory* lane : ListLaneMappings()) count += lane->to_switch_control.released_count;
      return count;
    };
    return WaitUntil([&] {
      const uint64_t earlier_count = count_frames();
      ExpectIncrements(10);
      // The switch may take this long to say so.
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      return count_frames() >= earlier_count + 10;
    });
  }

  Allocation allocation_;
  const std::unique_ptr<Channel> channel_ = *Channel::Open({.timeout = std::chrono::seconds(15)});
  const Program increment_ = *Program::Assemble(".array a\n.result x\nadd_fetch x, a[0], 1");
  Word total_ = 0;
};

TEST_F(LaneClusterTest, ChannelFollowsMovesOntoNewLanes) {
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(WaitForLaneTraffic());
    ASSERT_OK(client().MoveAllocation(allocation_.GetId()));
  }
}

class OneSwitchTest : public LaneClusterTest, public testing::WithParamInterface<const char*> {
  LocalClusterOptions GetClusterOptions() const override {
    return {.switch_count = 1, .allocator_count = 1};
  }
};

TEST_F(OneSwitchTest, ChannelGetsANewLaneAfterTheSwitchIsKilled) {
  ASSERT_TRUE(WaitForLaneTraffic());
  const std::vector<NodeId> nodes = InjectFault(FaultKind::kKill, "switch:1");
  ASSERT_OK(cluster().RecoverFromFault(FaultKind::kKill, nodes));
  ASSERT_TRUE(WaitUntil([&] { return allocation_.GetInfo().epoch == 2; }));
  allocation_.AdoptEpoch(2);
  total_ = 0;
  EXPECT_TRUE(WaitForLaneTraffic());
}

TEST_F(OneSwitchTest, EventLoopMissesNoReplyAsItsLoadChanges) {
  ASSERT_TRUE(WaitForLaneTraffic());
  for (const uint32_t trigger : {uint32_t{0}, uint32_t{EPOLLET}}) {
    const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{EPOLLIN | trigger, {}};
    ASSERT_EQ(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, channel_->GetFileDescriptor(), &event), 0);
    for (int count = 0; count < 1200; ++count) {
      if (count % 400 == 399) {
        // The thread's credit ends.
        channel_->Poll(std::chrono::milliseconds(15));
      } else {
        port::MakeThreadBusy(Clock::now());
      }
      ASSERT_TRUE(channel_->Submit(allocation_, increment_, {}));
      if (count % 400 > 300) channel_->Flush();
      std::span<const Completion> completions;
      for (; completions.empty(); completions = channel_->Poll()) {
        // A later deadline is that of a retransmission, which would hide a lost wake-up.
        if (channel_->GetNextDeadline() <= Clock::now()) continue;
        ASSERT_EQ(epoll_wait(epoll.get(), &event, 1, /*timeout=*/10'000), 1) << count;
      }
      ASSERT_OK(ToStatus(completions[0]));
      ASSERT_EQ(completions[0].results[0], ++total_);
    }
  }
}

TEST_P(OneSwitchTest, FaultyTenantCostsItsNeighborNoCapsule) {
  ASSERT_TRUE(WaitForLaneTraffic());
  const std::filesystem::path log_path = cluster().state_directory() / "faulty.log";
  const std::vector<std::string> arguments = {
      CAPSULE_BINARY_DIRECTORY "/faulty_tenant", cluster().state_directory() / kProfileFileName,
      client().CreateTenant("faulty").value().credential, GetParam()};
  ASSERT_OK_AND_ASSIGN(const auto process, ChildProcess::Start({arguments, log_path, {}}));
  ASSERT_TRUE(WaitUntil(
      [&] {
        ExpectIncrements(200);
        return ReadFile(log_path).value_or("").ends_with("misbehaving\n");
      },
      std::chrono::seconds(50)))
      << ReadFile(log_path).value_or("");
  for (const int signal_number : {SIGSTOP, SIGCONT, SIGKILL}) {
    process->SendSignal(signal_number);
    ExpectIncrements(200);
    EXPECT_TRUE(WaitForLaneTraffic());
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, OneSwitchTest,
                         testing::Values("frames", "garbage", "holes", "unread"));

}  // namespace
}  // namespace capsule::lane
