// The server's end of one gRPC connection: it assembles calls, sends their responses, and keeps
// what they hold within the server's limits.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "rpc/handshake_queue.h"
#include "rpc/http2_connection.h"
#include "rpc/server.h"

namespace capsule::rpc {

// What a Server shares with its connections, which can outlive it.
struct ServerState {
  explicit ServerState(ServerOptions server_options)
      : options(std::move(server_options)), table(options.limits) {}

  const ServerOptions options;
  std::atomic<bool> is_stopped = false;
  std::atomic<ConnectionId> last_connection_id = 0;
  std::mutex mutex;
  // Both are guarded by `mutex`, and hold the connections that are neither closed nor evicted.
  ConnectionTable table;
  absl::flat_hash_map<ConnectionId, std::weak_ptr<ServerConnection>> connections;
  // Guarded by `mutex`.
  TimePoint next_eviction_report_time;
};

// What the connections of one event loop share. Its thread only.
struct ServerLoop {
  explicit ServerLoop(asio::io_context& context) : io_context(context) {}

  asio::io_context& io_context;
  // The open ones.
  absl::btree_map<ConnectionId, std::weak_ptr<ServerConnection>> connections;
  HandshakeQueue handshakes;
  bool is_handshake_step_posted = false;
};

class ServerConnection final : public Http2Connection {
 public:
  ServerConnection(asio::ip::tcp::socket socket, Address peer, std::shared_ptr<ServerState> state,
                   std::shared_ptr<ServerLoop> loop);
  ~ServerConnection() override;

  void Start();
  // Sends what `call` has added to its response.
  void SendResponse(ServerCall& call);
  // Tells the client to start no more calls. The connection closes after the last open one.
  void SendGoaway(uint32_t error_code, std::string_view reason);
  // Enforces ServerLimits::transfer_timeout and idle_timeout.
  void CheckTimeouts(TimePoint now);

 private:
  // Null for a stream that has closed, or whose call has been dispatched.
  std::shared_ptr<ServerCall> FindIncompleteCall(int32_t stream_id) const;
  absl::Status CheckHeaders(ServerCall& call);
  absl::Status ReserveRequest(ServerCall& call);
  static absl::Status CheckRequest(const ServerCall& call);
  void ScheduleDispatch(const std::shared_ptr<ServerCall>& call, absl::Status refusal);
  void DetachCall(ServerCall& call);
  static void CompleteWrite(ServerCall& call, bool is_written);
  // Calls `function` with the locked table, unless the connection has been evicted from it.
  void UseTable(absl::FunctionRef<void(ConnectionTable&)> function);
  // Requires the mutex of the state.
  void RemoveFromTable();
  // Brings the table up to date with the bytes of `call`.
  void UpdateCharge(ServerCall& call);
  // May close any connection, so nghttp2's callbacks must not call it.
  void EnforceLimits();

  void RecordStreamOpen(int32_t stream_id) override;
  void RecordHeader(int32_t stream_id, std::string_view name, std::string_view value) override;
  void RecordHeadersEnd(int32_t stream_id) override;
  void RecordData(int32_t stream_id, std::string_view bytes) override;
  void RecordInputEnd(int32_t stream_id) override;
  void RecordStreamClose(int32_t stream_id) override;
  ssize_t ReadBody(int32_t stream_id, std::span<char> buffer, uint32_t& flags) override;
  void DeliverEvents() override;
  void HandleRead(size_t byte_count) override;
  void HandleClose(const std::string& reason) override;

  const std::shared_ptr<ServerState> state_;
  const std::shared_ptr<ServerLoop> loop_;
  const ServerLimits& limits_;
  const ConnectionId id_;
  const Address peer_;
  // Guarded by the mutex of the state.
  bool is_in_table_ = false;
  // Until a call is authenticated, the connection's client is its IP address.
  bool is_authenticated_ = false;
  // When it last had an authenticated call.
  TimePoint active_time_ = Clock::now();
  asio::steady_timer read_timer_;
  // Of the open streams, by ID.
  std::map<int32_t, std::shared_ptr<ServerCall>> calls_;
  std::vector<std::shared_ptr<ServerCall>> complete_calls_;
};

}  // namespace capsule::rpc
