#include "monitor/monitor_server.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include <atomic>

#include "support/test_helpers.h"

namespace {

std::atomic<int> pending_accept_error = 0;

}  // namespace

// Replaces the C library's function, which httplib calls.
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
      return has_failed && result && result->status == 200;
    }));
  }
}

}  // namespace
}  // namespace capsule::monitor
