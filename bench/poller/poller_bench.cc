// The CPU time to notice and receive one request on each of many TCP connections, with the
// memcached front end's Poller and with Asio. See journal/memcached-front-end.md.
#include <benchmark/benchmark.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <deque>

#include "base/check.h"
#include "memcached/poller.h"

namespace capsule::memcached {
namespace {

using asio::ip::tcp;

constexpr std::string_view kRequest = "get key\r\n";

enum class Method : uint8_t { kPoller, kAsioWait, kAsioRead };

struct Connection {
  explicit Connection(tcp::acceptor& acceptor)
      : client(acceptor.get_executor()), server(acceptor.get_executor()) {
    client.connect(acceptor.local_endpoint());
    client.set_option(tcp::no_delay(true));
    acceptor.accept(server);
  }

  size_t ReceiveRequest() { return server.read_some(asio::buffer(input)); }

  void StartReceive(Method method, size_t& byte_count) {
    const auto finish = [this, method, &byte_count](const asio::error_code&, size_t size) {
      byte_count += size;
      StartReceive(method, byte_count);
    };
    if (method == Method::kAsioRead) return server.async_read_some(asio::buffer(input), finish);
    server.async_wait(tcp::socket::wait_read, [this, finish](const asio::error_code& error) {
      finish(error, ReceiveRequest());
    });
  }

  tcp::socket client;
  tcp::socket server;
  std::array<char, 1024> input{};
};

void ReceiveRequests(benchmark::State& state, Method method) {
  asio::io_context io_context(1);
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  Poller poller;
  std::deque<Connection> connections;
  size_t byte_count = 0;
  for (int64_t index = 0; index < state.range(0); ++index) {
    Connection& connection = connections.emplace_back(acceptor);
    if (method == Method::kPoller) {
      CAPSULE_CHECK(poller.AddStream(connection.server.native_handle(), &connection).ok(),
                    "cannot poll connection {}", index);
    } else {
      connection.StartReceive(method, byte_count);
    }
  }
  while (state.KeepRunningBatch(state.range(0))) {
    state.PauseTiming();
    for (Connection& connection : connections) connection.client.send(asio::buffer(kRequest));
    state.ResumeTiming();
    for (byte_count = 0; byte_count < connections.size() * kRequest.size();) {
      if (method != Method::kPoller) {
        io_context.poll_one();
        continue;
      }
      for (const epoll_event& event : poller.Wait(0)) {
        byte_count += static_cast<Connection*>(event.data.ptr)->ReceiveRequest();
      }
    }
  }
}

BENCHMARK_CAPTURE(ReceiveRequests, poller, Method::kPoller)->Arg(8)->Arg(64);
BENCHMARK_CAPTURE(ReceiveRequests, asio_wait, Method::kAsioWait)->Arg(8)->Arg(64);
BENCHMARK_CAPTURE(ReceiveRequests, asio_read, Method::kAsioRead)->Arg(8)->Arg(64);

}  // namespace
}  // namespace capsule::memcached
