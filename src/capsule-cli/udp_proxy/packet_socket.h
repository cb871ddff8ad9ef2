// A UDP socket that reports the local IP of each datagram and sends from any local IP.
#pragma once

#include <absl/status/statusor.h>

#include <asio/ip/udp.hpp>
#include <functional>
#include <memory>
#include <string_view>

#include "base/send_admission.h"
#include "capsule/address.h"

namespace capsule::udp_proxy {

// The two ends of a datagram, apart from the socket's own port.
struct Path {
  Address peer{};
  // For a send, 0 lets the kernel choose.
  uint32_t local_ip = 0;

  bool operator==(const Path&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Path& path) {
    return Hash::combine(std::move(hash), path.peer, path.local_ip);
  }
};

struct SocketHandlers {
  std::function<void(const Path& path, std::string_view payload)> on_datagram{};
  // An ICMP error says that `peer` is unreachable. May be null.
  std::function<void(Address peer)> on_unreachable{};
};

// Not thread-safe. Must not be destroyed while `context` runs.
class PacketSocket {
 public:
  PacketSocket(asio::io_context& context, SocketHandlers handlers)
      : socket_(context), handlers_(std::move(handlers)) {}

  // Replaces the current port, if any, which stays open after a failure.
  absl::Status Bind(Address address);
  // Binds to an ephemeral port other than those that all proxies leave to the host's other
  // programs.
  absl::Status BindSourcePort();
  void Close();
  // Drops the datagram if the send buffer has no room for it. Returns false if the kernel refuses
  // it for another reason, such as a missing route.
  bool Send(const Path& path, std::string_view payload);

  bool IsOpen() const { return socket_.is_open(); }
  uint16_t GetPort() const { return socket_.local_endpoint().port(); }

 private:
  absl::StatusOr<asio::ip::udp::socket> OpenSocket(Address address);
  void ReplaceSocket(asio::ip::udp::socket socket);
  void WaitForInput();
  // Returns false when nothing was queued. `flags` is 0 or MSG_ERRQUEUE.
  bool ReceiveMessage(int flags);

  asio::ip::udp::socket socket_;
  std::unique_ptr<SendAdmission> admission_;
  const SocketHandlers handlers_;
  // Ends the wait of a replaced port.
  uint32_t bind_count_ = 0;
};

}  // namespace capsule::udp_proxy
