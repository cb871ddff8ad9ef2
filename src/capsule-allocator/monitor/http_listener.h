// Accepts HTTP connections, and moves their bytes within fixed limits. httplib parses and routes
// each request, but its own sockets have no limit on a request's size or time, or on connections.
#pragma once

// Asio 1.22's awaitable.hpp uses std::exchange without including <utility>.
// clang-format off
#include <utility>
// clang-format on

#include <httplib.h>

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/timing.h"
#include "capsule/address.h"
#include "net/event_loop.h"
#include "security/secrets.h"

namespace capsule::monitor {

// Serves one request on each connection, and reads no request body.
class HttpListener {
 public:
  HttpListener();
  // Waits for the handlers that are running.
  ~HttpListener();

  // Add the routes before Start(). Their handlers run on a pool, and may block.
  httplib::Server& router() { return router_; }

  // Serves HTTPS unless `tls` is null. Fails when `address` is in use.
  absl::Status Start(Address address, const TlsIdentity* tls);

 private:
  class Router : public httplib::Server {
   public:
    // httplib writes no body unless it has a listening socket.
    void SetListeningSocket(int descriptor) { svr_sock_ = descriptor; }
    std::string MakeResponse(const std::string& request);
  };

  struct Connection : std::enable_shared_from_this<Connection> {
    explicit Connection(asio::ip::tcp::socket accepted)
        : socket(std::move(accepted)), timer(socket.get_executor()) {}

    void CloseAfter(Duration timeout);
    void Close();

    asio::ip::tcp::socket socket;
    asio::steady_timer timer;
    bool is_in_handler = false;
  };

  asio::awaitable<void> AcceptConnections();
  // Closes the oldest connection that waits for its peer. Returns false if there is none.
  bool EvictConnection();
  asio::awaitable<void> ServeConnection(std::shared_ptr<Connection> connection);
  template <typename Stream>
  asio::awaitable<void> ServeRequest(Connection& connection, Stream& stream);
  asio::awaitable<std::string> RunHandler(std::string request);

  Router router_;
  std::optional<asio::ssl::context> tls_context_;
  EventLoop loop_{"http"};
  asio::thread_pool pool_;
  // These two belong to the thread of `loop_`.
  asio::ip::tcp::acceptor acceptor_{loop_.io_context()};
  // Oldest first.
  std::list<std::shared_ptr<Connection>> connections_;
};

}  // namespace capsule::monitor
