#include "loadgen/worker.h"

#include <poll.h>
#include <sys/socket.h>

#include <set>

#include "support/test_helpers.h"
#include "wire/udp_socket.h"

namespace capsule::loadgen {
namespace {

// Called before each receive from a socket.
std::function<void()> on_receive;

bool WaitUntilReadable(Endpoint& endpoint) {
  pollfd request = {endpoint.GetFileDescriptor(), POLLIN, 0};
  return poll(&request, 1, /*timeout=*/5000) == 1;
}

void PublishEmptyTenantSet(Worker& worker, uint64_t version) {
  worker.SetTenantSet(std::make_shared<TenantSet>(), version);
}

TEST(WorkerTest, DoesNotReadAnEndpointThatItReleasedAtTheEndOfTheWarmup) {
  ASSERT_OK_AND_ASSIGN(const Workload workload, ParseWorkload(R"(
    name = "test"
    traffic = { clients_per_tenant = 1 }
    generator = { warmup_s = 1e-8 })",
                                                              "test"));
  const Address address = {GetReservedIp(0), 0};
  Peer peer;
  ASSERT_OK_AND_ASSIGN(peer.own_endpoint.endpoint, Endpoint::Open(address));
  Endpoint& endpoint = *peer.own_endpoint.endpoint;
  ASSERT_OK_AND_ASSIGN(const auto sender, wire::UdpSocket::Bind(address));
  const std::array<std::byte, 8> bytes{};
  sender->SendDatagram({endpoint.GetAddress(), bytes});
  ASSERT_TRUE(WaitUntilReadable(endpoint));

  // The worker asks `is_cancelled` after it has attached the peer, and before its first round.
  std::function<bool()> is_cancelled;
  RunState state(workload, 1, 1, std::ref(is_cancelled));
  ASSERT_OK_AND_ASSIGN(auto sockets, SocketGroup::Open(workload, {}));
  Worker worker(state, std::move(sockets), 0);
  is_cancelled = [&] {
    worker.DetachPeer(peer);
    PublishEmptyTenantSet(worker, 2);
    state.ScheduleStart(0, 0);
    return false;
  };
  std::set<uint64_t> versions_at_receive;
  on_receive = [&] { versions_at_receive.insert(worker.GetTenantSetVersion()); };
  worker.AttachPeer(peer);
  PublishEmptyTenantSet(worker, 1);
  {
    const std::jthread thread([&](const std::stop_token& stop) { worker.Run(stop); });
    ASSERT_TRUE(WaitUntil([&] { return worker.GetTenantSetVersion() == 2; }));
  }
  EXPECT_FALSE(versions_at_receive.contains(2));

  // A read would have been seen.
  endpoint.Receive();
  on_receive = nullptr;
  EXPECT_TRUE(versions_at_receive.contains(2));
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" decltype(recvmmsg) __real_recvmmsg;

extern "C" int __wrap_recvmmsg(int descriptor, mmsghdr* headers, unsigned count, int flags,
                               timespec* timeout) {
  if (on_receive) on_receive();
  return __real_recvmmsg(descriptor, headers, count, flags, timeout);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace capsule::loadgen
