#include "rpc/server.h"

#include <asio/dispatch.hpp>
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

// Takes a few in each turn of the event loop, so that calls are served in between.
void VisitInTurns(const std::shared_ptr<ServerLoop>& loop, void (*visit)(ServerConnection&),
                  ConnectionId last_id) {
  for (size_t count = 0; count < kMaxVisitedConnectionsPerTurn; ++count) {
    // `visit` may close connections.
    const auto next = loop->connections.upper_bound(last_id);
    if (next == loop->connections.end()) return;
    last_id = next->first;
    visit(*next->second.lock());
  }
  asio::post(loop->io_context, [=] { VisitInTurns(loop, visit, last_id); });
}

}  // namespace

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
      check_timer_(io_context) {
  std::vector<asio::io_context*> contexts = state_->options.connection_contexts;
  if (contexts.empty()) contexts.push_back(&io_context);
  for (asio::io_context* context : contexts)
    loops_.push_back(std::make_shared<ServerLoop>(*context));
}

Server::~Server() { state_->is_stopped = true; }

void Server::VisitConnections(void (*visit)(ServerConnection&)) {
  for (const std::shared_ptr<ServerLoop>& loop : loops_) {
    asio::dispatch(loop->io_context, [loop, visit] { VisitInTurns(loop, visit, 0); });
  }
}

void Server::StartShutdown() {
  acceptor_.close();
  VisitConnections([](ServerConnection& connection) {
    connection.SendGoaway(NGHTTP2_NO_ERROR, "the server is stopping");
  });
}

void Server::CheckTimeouts() {
  VisitConnections([](ServerConnection& connection) { connection.CheckTimeouts(Clock::now()); });
  check_timer_.expires_after(state_->options.limits.transfer_timeout / kChecksPerTransferTimeout);
  check_timer_.async_wait([this, state = state_](const asio::error_code&) {
    if (!state->is_stopped) CheckTimeouts();
  });
}

Address Server::GetAddress() const { return ToAddress(acceptor_.local_endpoint()); }

void Server::AcceptConnections() {
  const std::shared_ptr<ServerLoop>& loop = loops_[accepted_count_++ % loops_.size()];
  const auto on_accepted = [this, state = state_, loop](const asio::error_code& error,
                                                        tcp::socket socket) {
    if (state->is_stopped || !acceptor_.is_open()) return;
    if (error) {
      retry_timer_.expires_after(kAcceptRetryDelay);
      return retry_timer_.async_wait([this, state](const asio::error_code&) {
        if (!state->is_stopped) AcceptConnections();
      });
    }
    asio::dispatch(loop->io_context, [state, loop, socket = std::move(socket)]() mutable {
      asio::error_code peer_error;
      const tcp::endpoint peer = socket.remote_endpoint(peer_error);
      if (peer_error) return;
      std::make_shared<ServerConnection>(std::move(socket), ToAddress(peer), state, loop)->Start();
    });
    AcceptConnections();
  };
  acceptor_.async_accept(asio::any_io_executor(loop->io_context.get_executor()), on_accepted);
}

}  // namespace capsule::rpc
