// Notices at once that another replica's process has ended: an idle connection to it closes, and
// its host refuses the next. A host that is paused, cut off or without power refuses nothing, and
// is left to the election timeout.
#pragma once

#include <spdlog/spdlog.h>

#include "replica/task.h"

#include <asio/redirect_error.hpp>

#include "allocator_limits/limits.h"
#include "net/connection.h"

namespace capsule::replica {

// Runs forever. Calls `on_crash` for each refusal that directly follows a connection to
// `api_address`.
inline Task<void> DetectCrashes(Address api_address, std::function<void()> on_crash) {
  const auto executor = co_await asio::this_coro::executor;
  bool was_connected = false;
  while (true) {
    const auto socket = std::make_shared<asio::ip::tcp::socket>(executor);
    asio::steady_timer timer(executor, kCrashProbeLifetime);
    timer.async_wait([socket](const asio::error_code&) { socket->close(); });
    asio::error_code error;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    co_await socket->async_connect(net::MakeEndpoint<asio::ip::tcp>(api_address), token);
    // A process that closes its listening socket during the attempt resets it.
    if (was_connected &&
        (error == asio::error::connection_refused || error == asio::error::connection_reset))
      on_crash();
    if (!was_connected && !error) {
      spdlog::info("monitoring the allocator at {}", api_address.ToString());
    }
    was_connected = !error;
    char byte = 0;
    if (was_connected) co_await socket->async_read_some(asio::buffer(&byte, 1), token);
    co_await SleepFor(was_connected ? kCrashProbeReconnectDelay : kCrashProbeRetryDelay);
  }
}

}  // namespace capsule::replica
