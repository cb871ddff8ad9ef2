// When the set-up of a lane is repeated. The test holds the agent's socket.
#include "port/lane_set.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/temporary_directory.h"
#include "lane/socket_directory.h"
#include "lane/unix_socket.h"

namespace capsule::port {
namespace {

using namespace std::chrono_literals;

// B900
TEST(LaneSetTest, RepeatedOfferReplacesAStalledSetUpWithBackoff) {
  const TemporaryDirectory directory;
  setenv("CAPSULE_SOCKET_DIRECTORY", directory.path().c_str(), /*replace=*/1);
  const FileDescriptor agent = lane::ListenAt(lane::GetAgentSocketPath());
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  LaneSet lanes(epoll, /*requires_agent=*/true);
  std::vector<int64_t> request_times_ms;
  for (auto time = 0ms; time < 6s; time += 50ms) {
    lanes.Connect({.switch_address = 1}, {}, TimePoint(1h) + time);
    if (FileDescriptor(accept(agent.get(), nullptr, nullptr)).is_open())
      request_times_ms.push_back(time.count());
  }
  unsetenv("CAPSULE_SOCKET_DIRECTORY");
  EXPECT_EQ(request_times_ms, (std::vector<int64_t>{0, 250, 750, 1750, 3750, 5750}));
}

// B1300
TEST(LaneSetTest, RepeatedOfferAtTheDescriptorLimitCountsNoDescriptors) {
  const TemporaryDirectory directory;
  setenv("CAPSULE_SOCKET_DIRECTORY", directory.path().c_str(), /*replace=*/1);
  const FileDescriptor agent = lane::ListenAt(lane::GetAgentSocketPath());
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  LaneSet lanes(epoll, /*requires_agent=*/true);
  // Before the times of the other tests, which share the process's gate.
  const TimePoint start(1min);
  rlimit previous_limit = {};
  getrlimit(RLIMIT_NOFILE, &previous_limit);
  const rlimit limit = {0, previous_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  lanes.Connect({.switch_address = 1}, {}, start);
  setrlimit(RLIMIT_NOFILE, &previous_limit);
  std::vector<int64_t> request_times_ms;
  for (auto time = 5ms; time < 200ms; time += 5ms) {
    lanes.Connect({.switch_address = 1}, {}, start + time);
    if (FileDescriptor(accept(agent.get(), nullptr, nullptr)).is_open())
      request_times_ms.push_back(time.count());
  }
  unsetenv("CAPSULE_SOCKET_DIRECTORY");
  EXPECT_EQ(request_times_ms, std::vector<int64_t>{100});
}

}  // namespace
}  // namespace capsule::port
