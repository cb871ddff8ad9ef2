// The CPU time of one wake-up message and its receive, for each way to wake a ring's consumer.
// Sender and receiver are one thread, so the scheduler's cost is left out.
#include <benchmark/benchmark.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/file.h"
#include "lane/doorbell.h"

namespace capsule {
namespace {

// Includes the epoll_wait that the sockets would need in addition.
void MeasureEventDoorbell(benchmark::State& state) {
  const FileDescriptor doorbell = lane::CreateDoorbell();
  const FileDescriptor epoll(epoll_create1(0));
  epoll_event event{EPOLLOUT | EPOLLET, {}};
  epoll_ctl(epoll.get(), EPOLL_CTL_ADD, doorbell.get(), &event);
  while (state.KeepRunning()) {
    lane::WakeTenant(doorbell);
    epoll_wait(epoll.get(), &event, 1, 0);
  }
}

// `size` is that of `address` for bind, which completes it.
template <typename SocketAddress>
void MeasureSocket(benchmark::State& state, SocketAddress address, socklen_t size) {
  auto* name = reinterpret_cast<sockaddr*>(&address);
  const FileDescriptor sender(socket(name->sa_family, SOCK_DGRAM, 0));
  const FileDescriptor receiver(socket(name->sa_family, SOCK_DGRAM, 0));
  if (bind(receiver.get(), name, size) != 0) return state.SkipWithError("bind failed");
  size = sizeof(address);
  getsockname(receiver.get(), name, &size);
  for (uint64_t word = 0; state.KeepRunning();) {
    sendto(sender.get(), &word, sizeof(word), 0, name, size);
    recv(receiver.get(), &word, sizeof(word), 0);
  }
}

void MeasureUnixSocket(benchmark::State& state) {
  MeasureSocket(state, sockaddr_un{AF_UNIX, {}}, sizeof(sa_family_t));
}

void MeasureUdpSocket(benchmark::State& state) {
  MeasureSocket(state, sockaddr_in{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}}, sizeof(sockaddr_in));
}

BENCHMARK(MeasureEventDoorbell);
BENCHMARK(MeasureUnixSocket);
BENCHMARK(MeasureUdpSocket);

}  // namespace
}  // namespace capsule

BENCHMARK_MAIN();
