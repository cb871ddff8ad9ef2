// Moves bytes between a stream socket, optionally through TLS, and an nghttp2 session.
//
// Everything runs on the thread of the socket's io_context. nghttp2 is not reentrant, so a
// subclass only records what arrives, and acts on it in DeliverEvents().
#pragma once

#include <nghttp2/nghttp2.h>

#include <array>
#include <asio/generic/stream_protocol.hpp>
#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "rpc/grpc_format.h"
#include "rpc/limits.h"
#include "security/tls_session.h"

namespace capsule::rpc {

using Socket = asio::generic::stream_protocol::socket;

// nghttp2 copies `name` and `value` when the header is submitted.
nghttp2_nv MakeHeader(std::string_view name, std::string_view value);
void AppendHeaders(const Metadata& metadata, std::vector<nghttp2_nv>& headers);

// Outstanding socket operations keep the object alive until Close().
class Http2Connection : public std::enable_shared_from_this<Http2Connection> {
 public:
  virtual ~Http2Connection() { nghttp2_session_del(session_); }
  Http2Connection(const Http2Connection&) = delete;
  Http2Connection& operator=(const Http2Connection&) = delete;

  // Calls HandleClose(), unless the connection is closed already.
  void Close(const std::string& reason);

  bool is_closed() const { return is_closed_; }
  // Whether the peer has ever sent HTTP/2 data.
  bool is_established() const { return establishment_time_ != TimePoint::max(); }
  // TimePoint::max() until then.
  TimePoint establishment_time() const { return establishment_time_; }

 protected:
  using Role = TlsSession::Role;

  // Makes nghttp2 call ReadBody().
  static const nghttp2_data_provider kBodyProvider;

  // Without `tls` it uses cleartext.
  Http2Connection(Socket socket, std::optional<TlsSession> tls);

  // Whether the client's TLS handshake has named a server.
  bool HasServerName() const {
    return tls_ && SSL_get_servername(tls_->get(), TLSEXT_NAMETYPE_host_name) != nullptr;
  }

  void CreateSession(Role role, std::vector<nghttp2_settings_entry> settings);
  // A failure is ignored: the options only tune an open socket.
  void SetSocketOption(int level, int name, int value);
  // Closes the connection unless the peer has sent HTTP/2 data within `timeout`. The first input
  // leaves at least kConnectTimeout, so that the work on a handshake is not wasted.
  void SetEstablishmentTimeout(Duration timeout);
  // Requires a connected socket and CreateSession().
  void StartTransfers();
  // Sends the frames that have been submitted. It may close the connection.
  void Flush();
  // Reads until HandleRead() can be called.
  void StartRead();
  // Handles the bytes that have been read, and some more if they wait. It may close the connection.
  void ProcessInput(size_t byte_count);
  // Calls ProcessInput() and StartRead(). An override may pause between them.
  virtual void HandleRead(size_t byte_count);

  // nghttp2 calls these. They must not call Flush() or Close().
  virtual void RecordStreamOpen(int32_t stream_id) = 0;
  virtual void RecordHeader(int32_t stream_id, std::string_view name, std::string_view value) = 0;
  virtual void RecordHeadersEnd(int32_t /*stream_id*/) {}
  virtual void RecordData(int32_t stream_id, std::string_view bytes) = 0;
  virtual void RecordInputEnd(int32_t stream_id) = 0;
  virtual void RecordStreamClose(int32_t stream_id) = 0;
  virtual void RecordGoaway(uint32_t /*error_code*/, std::string_view /*reason*/) {}
  // See nghttp2_data_source_read_callback.
  virtual ssize_t ReadBody(int32_t stream_id, std::span<char> buffer, uint32_t& flags) = 0;

  // Called after nghttp2 has processed input, before the resulting frames are sent.
  virtual void DeliverEvents() = 0;
  virtual void HandleClose(const std::string& reason) = 0;

  Socket socket_;
  // Owned.
  nghttp2_session* session_ = nullptr;

 private:
  struct SessionCallbacks;

  absl::Status Parse(std::string_view plaintext);
  // These two return false after they have closed the connection.
  bool ConsumeInput(std::string_view bytes);
  bool FillOutput();
  void WaitUntilWritable();
  void CloseOnExpiry(asio::steady_timer& timer, Duration timeout, const char* reason);

  std::optional<TlsSession> tls_;
  asio::steady_timer establishment_timer_;
  asio::steady_timer write_timer_;
  TimePoint establishment_time_ = TimePoint::max();
  bool is_started_ = false;
  bool has_processed_input_ = false;
  bool is_closed_ = false;
  bool is_write_blocked_ = false;
  // What the socket has not accepted yet.
  std::string output_;
  std::array<char, kFirstReadBytes> input_;
};

}  // namespace capsule::rpc
