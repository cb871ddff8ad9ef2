#include "rpc/server.h"

#include <asio/post.hpp>

#include "base/check.h"
#include "base/status.h"
#include "base/tcp.h"
#include "rpc/limits.h"
#include "rpc/server_connection.h"

namespace capsule::rpc {
namespace {

using asio::ip::tcp;

constexpr int kChecksPerTransferTimeout = 10;

Address ToAddress(const tcp::endpoint& endpoint) {
  return {endpoint.address().to_v4().to_uint(), endpoint.port()};
}

// A copy, so that the caller may close them.
std::vector<std::shared_ptr<ServerConnection>> ListConnections(const ServerState& state) {
  std::vector<std::shared_ptr<ServerConnection>> connections;
  connections.reserve(state.connections.size());
  for (const auto& [id, connection] : state.connections) connections.emplace_back(connection);
  return connections;
}

}  // namespace

std::string_view ServerCall::request() const {
  std::string_view body = request_body_;
  return TakeMessage(body).value_or("");
}

void ServerCall::AddTrailer(std::string name, std::string value) {
  trailers_.emplace_back(std::move(name), std::move(value));
}

void ServerCall::Write(std::string message, std::function<void(bool)> on_written) {
  CAPSULE_CHECK(!on_written_ && !is_finished_, "{} has a write in progress or has finished",
                path());
  const auto connection = connection_.lock();
  if (!connection) return asio::post(executor_, std::bind_front(std::move(on_written), false));
  on_written_ = std::move(on_written);
  response_body_ = std::move(message);
  connection->SendResponse(*this);
}

void ServerCall::Finish(const absl::Status& status, std::string message,
                        std::shared_ptr<const void> resource) {
  CAPSULE_CHECK(!std::exchange(is_finished_, true), "{} has finished twice", path());
  const auto connection = connection_.lock();
  if (!connection) return;
  response_body_ = response_body_.empty() ? std::move(message) : response_body_ + message;
  AppendStatus(status, trailers_);
  resource_ = std::move(resource);
  connection->SendResponse(*this);
}

absl::StatusOr<std::unique_ptr<Server>> Server::Start(asio::io_context& io_context,
                                                      ServerOptions options) {
  const Address address = options.address;
  std::unique_ptr<Server> server(new Server(io_context, std::move(options)));
  try {
    server->acceptor_ = tcp::acceptor(io_context, {asio::ip::address_v4(address.ip), address.port});
    ShortenRetransmissionTimeout(server->acceptor_.native_handle());
  } catch (const std::system_error& error) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "cannot listen on {}: {}",
                     address.ToString(), error.code().message());
  }
  server->AcceptConnections();
  server->CheckTimeouts();
  return server;
}

Server::Server(asio::io_context& io_context, ServerOptions options)
    : state_(std::make_shared<ServerState>(std::move(options))),
      acceptor_(io_context),
      retry_timer_(io_context),
      check_timer_(io_context) {}

Server::~Server() { state_->is_stopped = true; }

void Server::StartShutdown() {
  acceptor_.close();
  for (const auto& connection : ListConnections(*state_)) {
    connection->SendGoaway(NGHTTP2_NO_ERROR, "the server is stopping");
  }
}

void Server::CheckTimeouts() {
  for (const auto& connection : ListConnections(*state_)) connection->CheckTimeouts(Clock::now());
  check_timer_.expires_after(state_->options.limits.transfer_timeout / kChecksPerTransferTimeout);
  check_timer_.async_wait([this, state = state_](const asio::error_code&) {
    if (!state->is_stopped) CheckTimeouts();
  });
}

Address Server::GetAddress() const { return ToAddress(acceptor_.local_endpoint()); }

void Server::AcceptConnections() {
  acceptor_.async_accept([this, state = state_](const asio::error_code& error, tcp::socket socket) {
    if (state->is_stopped || !acceptor_.is_open()) return;
    if (error) {
      retry_timer_.expires_after(kAcceptRetryDelay);
      return retry_timer_.async_wait([this, state](const asio::error_code&) {
        if (!state->is_stopped) AcceptConnections();
      });
    }
    asio::error_code peer_error;
    const tcp::endpoint peer = socket.remote_endpoint(peer_error);
    if (!peer_error) {
      std::make_shared<ServerConnection>(std::move(socket), ToAddress(peer), state_)->Start();
    }
    AcceptConnections();
  });
}

}  // namespace capsule::rpc
