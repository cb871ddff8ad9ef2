// A gRPC server that runs on its caller's event loops. It serves unary and server-streaming methods
// over TLS, without compression. journal/grpc-server.md compares it with grpc++.
//
// Each connection stays on one event loop, with its calls. The limits apply to all loops together.
#pragma once

#include <absl/status/statusor.h>

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capsule/address.h"
#include "rpc/connection_table.h"
#include "rpc/grpc_format.h"
#include "rpc/tls_context.h"

namespace capsule::rpc {

class ServerConnection;
struct ServerLoop;
struct ServerState;

// A call whose request has arrived. It may outlive its stream and connection; writes then fail.
// Any thread may use the methods before IsClosed(). The others need the thread of executor().
class ServerCall {
 public:
  const asio::any_io_executor& executor() const { return executor_; }
  // Such as "/capsule.proto.Control/GetAllocation".
  std::string_view path() const { return FindHeader(":path").value_or(""); }
  std::optional<std::string_view> FindHeader(std::string_view name) const {
    return FindMetadata(headers_, name);
  }
  // TimePoint::max() if the client set none.
  TimePoint deadline() const { return deadline_; }
  Address peer() const { return peer_; }
  // The client has sent a TLS server name.
  bool has_server_name() const { return has_server_name_; }
  // The serialized request, or null once IsClosed(). Release it soon, because the limits on a
  // client's bytes count it only while the call is open.
  std::shared_ptr<const std::string_view> LockRequest() const { return shared_request_.lock(); }

  // The client has cancelled the call or is gone, or the response has been sent.
  bool IsClosed() const { return connection_.expired(); }

  // `name` is in lower case, and `value` is printable ASCII.
  void AddTrailer(std::string name, std::string value);

  // Sends a result of EncodeMessage(). `on_written` runs once, never inside this call, when flow
  // control has let the message pass or, with false, when the stream has ended. One write at a
  // time.
  void Write(std::string message, std::function<void(bool is_written)> on_written);

  // Must be called once, and last. `message` is empty or a result of EncodeMessage(). `resource`
  // is held until the response has been sent or the stream has ended.
  void Finish(const absl::Status& status, std::string message = {},
              std::shared_ptr<const void> resource = nullptr);

 private:
  friend class ServerConnection;

  struct CompleteRequest {
    std::string body;
    // Points into `body`.
    std::string_view message;
  };

  // Null once the stream has closed.
  std::weak_ptr<ServerConnection> connection_;
  asio::any_io_executor executor_;
  int32_t stream_id_ = 0;
  Address peer_;
  bool has_server_name_ = false;
  TimePoint deadline_ = TimePoint::max();
  Metadata headers_;
  size_t header_bytes_ = 0;
  // Until the request is complete.
  std::string request_body_;
  // From then until the stream closes.
  std::shared_ptr<const CompleteRequest> request_;
  std::weak_ptr<const std::string_view> shared_request_;
  // In the server's ConnectionTable.
  int64_t charged_bytes_ = 0;
  // For the request or the response that is in transit.
  TimePoint transfer_deadline_;
  bool has_wrong_content_type_ = false;
  // Why the server itself answers the call.
  absl::Status refusal_;
  bool is_dispatched_ = false;

  bool has_sent_headers_ = false;
  bool is_finished_ = false;
  std::string response_body_;
  size_t sent_bytes_ = 0;
  std::function<void(bool)> on_written_;
  Metadata trailers_;
  std::shared_ptr<const void> resource_;
};

struct ServerOptions {
  Address address;
  TlsContext tls_context;
  ServerLimits limits;
  // New connections go to these in turn, and the functions below run there. Empty: to the
  // listener's. Destroy none of them before all have stopped.
  std::vector<asio::io_context*> connection_contexts;
  // Sees the headers of each call before any of its request is buffered. An error is the call's
  // answer. A connection counts toward the limits of the first identity returned for it. It must
  // not call Write() or Finish().
  std::function<absl::StatusOr<ClientIdentity>(const ServerCall&)> authenticate;
  std::function<void(std::shared_ptr<ServerCall>)> handle_call;
  // Optional, for a log. Gets the peer and the limit of a closed connection, at most once a second.
  std::function<void(const std::string& message)> on_eviction;
};

// Use it on the thread of the listener's `io_context`. Destruction closes the listener. Open
// connections then refuse new calls.
class Server {
 public:
  // FAILED_PRECONDITION if the address cannot be bound.
  static absl::StatusOr<std::unique_ptr<Server>> Start(asio::io_context& io_context,
                                                       ServerOptions options);

  ~Server();

  // Closes the listener and sends GOAWAY on every connection. Calls in progress go on.
  void StartShutdown();

  // With the port that the kernel chose, if the options had port 0.
  Address GetAddress() const;

 private:
  Server(asio::io_context& io_context, ServerOptions options);

  void AcceptConnections();
  void CheckTimeouts();
  // Calls `visit` with each open connection, on that connection's thread.
  void VisitConnections(void (*visit)(ServerConnection&));

  const std::shared_ptr<ServerState> state_;
  std::vector<std::shared_ptr<ServerLoop>> loops_;
  size_t accepted_count_ = 0;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  asio::steady_timer check_timer_;
};

}  // namespace capsule::rpc
