#include "monitor/http_listener.h"

#include <algorithm>
#include <array>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/read_until.hpp>
#include <asio/redirect_error.hpp>
#include <asio/ssl/stream.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "allocator_limits/limits.h"
#include "base/status.h"

namespace capsule::monitor {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;

std::string MakeOversizedRequestResponse() {
  const std::string body =
      fmt::format("The request line and headers exceed {} bytes.\n", kMaxHttpRequestBytes);
  return fmt::format(
      "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n"
      "Content-Type: text/plain\r\nContent-Length: {}\r\n\r\n{}",
      body.size(), body);
}

// Reads a request from memory, and collects the response.
class MemoryStream final : public httplib::Stream {
 public:
  explicit MemoryStream(std::string_view request) : request_(request) {}

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* bytes, size_t size) override {
    const size_t byte_count = request_.copy(bytes, size);
    request_.remove_prefix(byte_count);
    return static_cast<ssize_t>(byte_count);
  }
  ssize_t write(const char* bytes, size_t size) override {
    response_.append(bytes, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return 0; }

  std::string TakeResponse() { return std::move(response_); }

 private:
  std::string_view request_;
  std::string response_;
};

}  // namespace

std::string HttpListener::Router::MakeResponse(const std::string& request) {
  MemoryStream stream(request);
  bool is_closed = false;
  // Each range of a Range header would add a copy of the body to the response.
  process_request(stream, /*close_connection=*/true, is_closed,
                  [](httplib::Request& parsed) { parsed.ranges.clear(); });
  return stream.TakeResponse();
}

void HttpListener::Connection::CloseAfter(Duration timeout) {
  timer.expires_after(timeout);
  timer.async_wait([weak = weak_from_this()](const asio::error_code& error) {
    if (const auto self = weak.lock(); self && !error) self->Close();
  });
}

void HttpListener::Connection::Close() { socket = tcp::socket(socket.get_executor()); }

HttpListener::HttpListener() : pool_(kHttpThreadCount) {}

HttpListener::~HttpListener() {
  loop_.Stop();
  pool_.join();
}

absl::Status HttpListener::Start(Address address, const TlsIdentity* tls) {
  try {
    if (tls != nullptr) {
      tls_context_.emplace(asio::ssl::context::tls_server);
      tls_context_->use_certificate_chain(asio::buffer(tls->certificate));
      tls_context_->use_private_key(asio::buffer(tls->private_key), asio::ssl::context::pem);
      SSL_CTX_set_min_proto_version(tls_context_->native_handle(), TLS1_2_VERSION);
    }
    acceptor_ = tcp::acceptor(loop_.io_context(), {asio::ip::address_v4(address.ip), address.port});
    // Otherwise Asio waits for a further connection after ECONNABORTED, with earlier ones pending.
    acceptor_.set_option(tcp::acceptor::enable_connection_aborted(true));
  } catch (const std::system_error& error) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot serve HTTP on {}: {}",
                     address.ToString(), error.what());
  }
  router_.SetListeningSocket(acceptor_.native_handle());
  asio::co_spawn(loop_.io_context(), AcceptConnections(), asio::detached);
  loop_.Start();
  return absl::OkStatus();
}

asio::awaitable<void> HttpListener::AcceptConnections() {
  asio::steady_timer retry_timer(loop_.io_context());
  while (true) {
    asio::error_code error;
    tcp::socket socket =
        co_await acceptor_.async_accept(asio::redirect_error(use_awaitable, error));
    if (error) {
      retry_timer.expires_after(kAcceptRetryDelay);
      co_await retry_timer.async_wait(use_awaitable);
    } else if (connections_.size() < kMaxHttpConnectionCount || EvictConnection()) {
      const auto connection = std::make_shared<Connection>(std::move(socket));
      connections_.push_back(connection);
      // An error of the socket is an exception, and ends only this connection.
      asio::co_spawn(
          loop_.io_context(), ServeConnection(connection),
          [this, connection](const std::exception_ptr&) { connections_.remove(connection); });
    }
  }
}

bool HttpListener::EvictConnection() {
  const auto oldest = std::ranges::find(connections_, false, &Connection::is_in_handler);
  if (oldest == connections_.end()) return false;
  (*oldest)->Close();
  connections_.erase(oldest);
  return true;
}

asio::awaitable<void> HttpListener::ServeConnection(std::shared_ptr<Connection> connection) {
  tcp::socket& socket = connection->socket;
  connection->CloseAfter(kHttpRequestTimeout);
  if (tls_context_) {
    asio::ssl::stream<tcp::socket&> stream(socket, *tls_context_);
    co_await stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    co_await ServeRequest(*connection, stream);
    co_await stream.async_shutdown(use_awaitable);
  } else {
    co_await ServeRequest(*connection, socket);
    // A close with unread input would reset the connection, and the peer could lose the response.
    socket.shutdown(tcp::socket::shutdown_send);
    std::array<char, 4096> discarded_bytes{};
    while (true) co_await socket.async_read_some(asio::buffer(discarded_bytes), use_awaitable);
  }
}

template <typename Stream>
asio::awaitable<void> HttpListener::ServeRequest(Connection& connection, Stream& stream) {
  std::string request;
  asio::error_code error;
  const size_t request_bytes =
      co_await asio::async_read_until(stream, asio::dynamic_buffer(request, kMaxHttpRequestBytes),
                                      "\r\n\r\n", asio::redirect_error(use_awaitable, error));
  std::string response;
  if (!error) {
    request.resize(request_bytes);
    connection.timer.cancel();
    connection.is_in_handler = true;
    response = co_await asio::co_spawn(pool_, RunHandler(std::move(request)), use_awaitable);
    connection.is_in_handler = false;
  } else if (error == asio::error::not_found) {
    response = MakeOversizedRequestResponse();
  }
  connection.CloseAfter(kHttpResponseTimeout);
  co_await asio::async_write(stream, asio::buffer(response), use_awaitable);
  connection.CloseAfter(kHttpLingerTimeout);
}

asio::awaitable<std::string> HttpListener::RunHandler(std::string request) {
  co_return router_.MakeResponse(request);
}

}  // namespace capsule::monitor
