// A gRPC server that runs on its caller's event loop. It serves unary and server-streaming methods
// over TLS, without compression.
//
// Use everything here on the thread of the io_context only.
#pragma once

#include <absl/status/statusor.h>

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "capsule/address.h"
#include "rpc/grpc_format.h"
#include "rpc/tls_context.h"

namespace capsule::rpc {

class ServerConnection;

// A call whose request has arrived. It may outlive its stream and connection; writes then fail.
class ServerCall {
 public:
  // Such as "/capsule.proto.Control/GetAllocation".
  std::string_view path() const { return FindHeader(":path").value_or(""); }
  std::optional<std::string_view> FindHeader(std::string_view name) const {
    return FindMetadata(headers_, name);
  }
  // TimePoint::max() if the client set none.
  TimePoint deadline() const { return deadline_; }
  Address peer() const { return peer_; }
  // Serialized.
  std::string_view request() const { return request_; }

  // `name` is in lower case, and `value` is printable ASCII.
  void AddTrailer(std::string name, std::string value);

  // Sends a result of EncodeMessage(). `on_written` runs once, never inside this call, when flow
  // control has let the message pass or, with false, when the stream has ended. One write at a
  // time.
  void Write(std::string message, std::function<void(bool is_written)> on_written);

  // Must be called once, and last. `message` is empty or a result of EncodeMessage().
  void Finish(const absl::Status& status, std::string message = {});

 private:
  friend class ServerConnection;

  // Null once the stream has closed.
  std::weak_ptr<ServerConnection> connection_;
  asio::any_io_executor executor_;
  int32_t stream_id_ = 0;
  Address peer_;
  TimePoint deadline_ = TimePoint::max();
  Metadata headers_;
  size_t header_bytes_ = 0;
  std::string request_body_;
  std::string_view request_;
  // Why the server itself answers the call.
  absl::Status refusal_;
  bool is_dispatched_ = false;

  bool has_sent_headers_ = false;
  bool is_finished_ = false;
  std::string response_body_;
  size_t sent_bytes_ = 0;
  std::function<void(bool)> on_written_;
  Metadata trailers_;
};

struct ServerOptions {
  Address address;
  TlsContext tls_context;
  size_t max_request_bytes = size_t{4} << 20;
  // Sees the headers of a call before more than 16 KiB of its request are buffered. An error is the
  // call's answer. It must not call Write() or Finish(). Null: every call passes.
  std::function<absl::Status(const ServerCall&)> authorize_large_request;
  std::function<void(std::shared_ptr<ServerCall>)> handle_call;
};

// Destruction closes the listener. Open connections then refuse new calls.
class Server {
 public:
  // FAILED_PRECONDITION if the address cannot be bound.
  static absl::StatusOr<std::unique_ptr<Server>> Start(asio::io_context& io_context,
                                                       ServerOptions options);

  // With the port that the kernel chose, if the options had port 0.
  Address GetAddress() const;

 private:
  Server(asio::io_context& io_context, ServerOptions options)
      : options_(std::make_shared<ServerOptions>(std::move(options))),
        acceptor_(io_context),
        retry_timer_(io_context) {}

  void AcceptConnections();

  // Connections and pending handlers hold it weakly.
  const std::shared_ptr<const ServerOptions> options_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
};

}  // namespace capsule::rpc
