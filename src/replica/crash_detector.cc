#include "replica/crash_detector.h"

#include <spdlog/spdlog.h>

#include "net/connection.h"

namespace capsule::replica {
namespace {

using asio::ip::tcp;

// The election timeout makes a later refusal useless.
constexpr Duration kConnectTimeout = std::chrono::milliseconds(300);
// A live replica whose address always refuses, because of a firewall or an old fleet file, never
// has a connection this old.
constexpr Duration kMinConnectionAge = std::chrono::milliseconds(500);

bool IsRefusal(const asio::error_code& error) {
  return error == asio::error::connection_refused || error == asio::error::connection_reset;
}

}  // namespace

CrashDetector::CrashDetector(asio::io_context& io_context, const Fleet& fleet, MessageBus& bus,
                             std::function<void(uint32_t)> on_crash)
    : io_context_(io_context), fleet_(fleet), bus_(bus), on_crash_(std::move(on_crash)) {
  SpawnTask(io_context, RepeatForever(allocator::kTickInterval, [this] { CheckConnections(); }));
}

void CrashDetector::CheckConnections() {
  for (const AllocatorConfig& replica : fleet_.allocators) {
    const auto start_time = connection_start_times_.find(replica.id);
    if (start_time == connection_start_times_.end() || !bus_.ConnectBothWays(replica.node_address))
      continue;
    if (Clock::now() - start_time->second >= kMinConnectionAge) ReportIfRefused(replica);
    connection_start_times_.erase(start_time);
  }
}

void CrashDetector::ReportIfRefused(const AllocatorConfig& replica) {
  const auto socket = std::make_shared<tcp::socket>(io_context_);
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, kConnectTimeout);
  timer->async_wait([socket, timer](const asio::error_code&) { socket->close(); });
  const auto report = [this, id = replica.id] {
    spdlog::warn("the process of allocator {} has ended", id);
    on_crash_(id);
  };
  socket->async_connect(net::MakeEndpoint<tcp>(replica.node_address),
                        [socket, report](const asio::error_code& error) {
                          if (IsRefusal(error)) return report();
                          if (error) return;
                          // An exiting process may close its listening socket last, which resets
                          // this connection.
                          const auto byte = std::make_shared<char>();
                          socket->async_read_some(
                              asio::buffer(byte.get(), 1),
                              [byte, report](const asio::error_code& read_error, size_t) {
                                if (IsRefusal(read_error)) report();
                              });
                        });
}

}  // namespace capsule::replica
