// A gRPC client channel that runs on its caller's event loop.
//
// grpc++ costs a call several times as much processor time, and two thread switches.
// journal/change-latency.md has the measurements.
#pragma once

#include <absl/status/statusor.h>

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/backoff.h"
#include "capsule/address.h"
#include "rpc/grpc_format.h"
#include "rpc/limits.h"
#include "rpc/tls_context.h"

namespace capsule::rpc {

// Such as "/etcdserverpb.KV/Range".
template <typename Request, typename Response>
struct Method {
  std::string_view path;
};

struct ChannelOptions {
  Address address;
  TlsContext tls_context;
  // The DNS name that the server's certificate must have. Empty: the IP address of `address`.
  std::string server_name;
  // If not empty, the channel uses this Unix socket, without TLS, instead of `address`.
  std::filesystem::path socket_path;
  // Sent with every call.
  Metadata metadata;
  // At least kFirstReconnectDelay.
  Duration max_reconnect_delay = kMaxNodeReconnectDelay;
};

class ClientConnection;

// Of a call's request, and then of its response.
struct TransferProgress {
  // When the first and the latest bytes of the message were written or read.
  TimePoint start_time;
  TimePoint update_time;
  // Of the message's bytes, from 0 to 1.
  double fraction = 0;
};

// Does not keep its call alive.
class CallHandle {
 public:
  CallHandle() = default;
  CallHandle(std::weak_ptr<ClientConnection> connection, int32_t stream_id)
      : connection_(std::move(connection)), stream_id_(stream_id) {}

  // The call ends with CANCELLED, unless it has ended already.
  void Cancel() const;
  // For a unary call. Absent before the request's second frame or the response's first, while the
  // server does not read the request, and after the call has ended.
  std::optional<TransferProgress> GetProgress() const;

 private:
  std::weak_ptr<ClientConnection> connection_;
  int32_t stream_id_ = 0;
};

struct EncodedCall {
  std::string_view path;
  // A result of EncodeMessage().
  std::string body;
  std::optional<Duration> timeout;
  Metadata metadata;
  // Gets each serialized message of a stream. An error ends the call. Null: the call is unary.
  std::function<absl::Status(std::string_view)> on_message;
  // Gets the serialized response of a unary call.
  std::function<void(const absl::Status&, std::string_view, const Metadata& trailers)> on_finish;
};

// Use it on the thread of the io_context only. Callbacks run there, never inside a method of the
// channel. Destruction drops the outstanding calls without running their callbacks.
//
// A call that finds the channel disconnected connects it, with exponential backoff. A failure of
// the connection is UNAVAILABLE.
class Channel {
 public:
  Channel(asio::io_context& io_context, ChannelOptions options)
      : io_context_(io_context),
        options_(std::make_shared<ChannelOptions>(std::move(options))),
        backoff_(kFirstReconnectDelay, options_->max_reconnect_delay) {}
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  // Starts connecting, unless the channel is connected or connecting.
  void Connect();
  bool IsConnected() const;
  bool IsConnecting() const;
  // Whether the server has closed the latest connection for one of its limits.
  bool IsEvicted() const;
  // Whether it is connected, by a handshake that ended after `time`.
  bool HasConnectedSince(TimePoint time) const;
  const ChannelOptions& options() const { return *options_; }

  // `callback` takes an absl::StatusOr<Response>, and optionally the trailers. It runs once.
  template <typename Request, typename Response, typename Callback>
  CallHandle StartCall(Method<Request, Response> method, const Request& request, Duration timeout,
                       Callback callback, Metadata metadata = {}) {
    auto on_finish = [callback = std::move(callback)](const absl::Status& status,
                                                      std::string_view message,
                                                      const Metadata& trailers) mutable {
      absl::StatusOr<Response> response = status.ok() ? DecodeMessage<Response>(message) : status;
      if constexpr (std::is_invocable_v<Callback, absl::StatusOr<Response>>) {
        callback(std::move(response));
      } else {
        callback(std::move(response), trailers);
      }
    };
    return StartEncodedCall({method.path, EncodeMessage(request), timeout, std::move(metadata),
                             nullptr, std::move(on_finish)});
  }

  // A server-streaming call without a deadline. `on_finish` runs once, and last.
  template <typename Request, typename Response>
  CallHandle StartStream(Method<Request, Response> method, const Request& request,
                         std::type_identity_t<std::function<void(Response)>> on_message,
                         std::function<void(const absl::Status&)> on_finish) {
    EncodedCall call;
    call.path = method.path;
    call.body = EncodeMessage(request);
    call.on_message = [on_message = std::move(on_message)](std::string_view message) {
      absl::StatusOr<Response> response = DecodeMessage<Response>(message);
      if (!response.ok()) return response.status();
      on_message(*std::move(response));
      return absl::OkStatus();
    };
    call.on_finish = [on_finish = std::move(on_finish)](const absl::Status& status,
                                                        std::string_view,
                                                        const Metadata&) { on_finish(status); };
    return StartEncodedCall(std::move(call));
  }

  CallHandle StartEncodedCall(EncodedCall call);

 private:
  asio::io_context& io_context_;
  // Connections hold it weakly, and run no callback once it has expired.
  const std::shared_ptr<const ChannelOptions> options_;
  std::shared_ptr<ClientConnection> connection_;
  Backoff backoff_;
  TimePoint next_connect_time_;
};

}  // namespace capsule::rpc
