#include "monitor/monitor_server.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <asio/ip/tcp.hpp>
#include <atomic>
#include <filesystem>
#include <list>

#include "allocator_limits/limits.h"
#include "support/test_helpers.h"

namespace {

std::atomic<int> pending_accept_error = 0;

}  // namespace

// Replaces the C library's function, which Asio calls.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int accept(int socket, sockaddr* address,
                                                     socklen_t* address_size) {
  if (const int error = pending_accept_error.exchange(0); error != 0) {
    errno = error;
    return -1;
  }
  return accept4(socket, address, address_size, 0);
}

namespace capsule::monitor {
namespace {

TEST(MonitorServerTest, ServesAfterAnAcceptError) {
  const Address address{GetReservedIp(1), 17402};
  ASSERT_OK_AND_ASSIGN(const auto server, MonitorServer::Start(address, {}, "", {}));
  httplib::Client client(address.FormatIp(), address.port);
  for (const int error : {ECONNABORTED, ENFILE}) {
    pending_accept_error = error;
    EXPECT_TRUE(WaitUntil([&] {
      // An accept() that is already waiting serves one more request before the error.
      const bool has_failed = pending_accept_error == 0;
      const httplib::Result result = client.Get("/healthz");
      EXPECT_TRUE(result) << "a pending connection was not accepted after error " << error;
      return has_failed && result && result->status == 200;
    }));
  }
}

class MonitorLimitsTest : public testing::Test {
 protected:
  asio::ip::tcp::iostream SendBytes(const std::string& bytes) const {
    asio::ip::tcp::iostream stream(address_.FormatIp(), std::to_string(address_.port));
    stream << bytes << std::flush;
    return stream;
  }

  std::string ReadResponse(const std::string& request) const {
    std::ostringstream response;
    response << SendBytes(request).rdbuf();
    return response.str();
  }

  const Address address_{GetReservedIp(1), 17402};
  const std::unique_ptr<MonitorServer> server_ = MonitorServer::Start(address_, {}, "", {}).value();
};

TEST_F(MonitorLimitsTest, RefusesARequestAsSoonAsItExceedsTheLimit) {
  std::string headers = "GET /healthz HTTP/1.1\r\n";
  while (headers.size() <= kMaxHttpRequestBytes) headers += "name: value\r\n";
  EXPECT_THAT(ReadResponse(headers), testing::StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(ReadResponse("GET /" + std::string(kMaxHttpRequestBytes, 'a')),
              testing::StartsWith("HTTP/1.1 431"));
}

TEST_F(MonitorLimitsTest, ReadsNoBodyAndRepeatsNoRange) {
  EXPECT_THAT(
      ReadResponse(
          "POST /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"),
      testing::StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ReadResponse("GET /healthz HTTP/1.1\r\nRange: bytes=0-,0-,0-\r\n\r\n"),
              testing::EndsWith("\r\n\r\nok\n"));
}

TEST_F(MonitorLimitsTest, SlowClientsHoldFewDescriptorsAndBlockNobody) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const size_t initial_count = count_descriptors();
  asio::io_context io_context;
  std::list<asio::ip::tcp::socket> slow_clients;
  while (slow_clients.size() < 2 * kMaxHttpConnectionCount) {
    slow_clients.emplace_back(io_context)
        .connect({asio::ip::address_v4(address_.ip), address_.port});
  }
  const httplib::Result result =
      httplib::Client(address_.FormatIp(), address_.port).Get("/healthz");
  EXPECT_TRUE(result && result->status == 200);
  // The clients' own event loop has three.
  EXPECT_LE(count_descriptors() - initial_count - slow_clients.size(), kMaxHttpConnectionCount + 3);
}

}  // namespace
}  // namespace capsule::monitor
