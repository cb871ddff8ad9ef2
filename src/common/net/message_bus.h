// Carries NodeMessage between nodes.
//
// The messages of probes and of leases travel as authenticated UDP datagrams that only the
// addressed node accepts. Every other message travels over mutual TLS. Delivery is best effort: a
// message is dropped when its connection fails or its queue is full, and a datagram can be
// duplicated or replayed. TLS messages to one recipient arrive in order while a connection lasts.
//
// Configure, MemoryCommand, Inspect and replica_message are delivered only from a peer that holds
// the allocator certificate. Report, MemoryResult, Inspection and replica_message are sent only to
// such a peer. All nodes share the datagram key, so a Probe must not change its receiver's state.
// Messages that net/release_check.h refuses are not delivered.
#pragma once

#include <absl/status/statusor.h>

#include <asio/io_context.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/timing.h"
#include "capsule/address.h"
#include "capsule/node.pb.h"
#include "net/send_progress.h"
#include "security/secrets.h"

namespace capsule {

// The largest serialized NodeMessage. A larger Configure is sent in parts.
inline constexpr size_t kMaxMessageBytes = size_t{24} << 20;

// The serialized bytes that may wait for one recipient.
inline constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

struct BusCounters {
  uint64_t sent = 0;
  uint64_t received = 0;
  // Outgoing: too large, queue full, or connection failed.
  uint64_t dropped = 0;
  // Incoming: failed authentication, malformed, or not allowed for the peer's role or release.
  uint64_t rejected = 0;
};

struct ReleaseRefusal {
  TimePoint time;
  std::string reason;
};

class MessageBus {
 public:
  // Runs on the thread of the io_context, never inside Send(). `sender` is message.sender() parsed.
  using Handler = std::function<void(Address sender, proto::NodeMessage message)>;
  // Follows each call of the Handler, except that one call follows all the datagrams that were
  // queued together.
  using BatchEndHandler = std::function<void()>;

  // Binds `address` for UDP and TCP. Fails while another process holds it. Exactly one thread may
  // run `io_context`, which must outlive the bus. Destroy the bus on that thread, or while no
  // thread runs `io_context`.
  //
  // With `datagram_context`, its thread sends and receives the datagrams and calls both handlers
  // for them, so that they never wait behind TLS messages. Stop that thread before destroying the
  // bus.
  static absl::StatusOr<std::unique_ptr<MessageBus>> Create(
      asio::io_context& io_context, Address address, const NodeSecrets& secrets, Handler handler,
      BatchEndHandler batch_end_handler = {}, asio::io_context* datagram_context = nullptr);
  ~MessageBus();

  // Sets message.sender() and sends without blocking. Thread-safe. On the thread of the io_context
  // the write starts before Send() returns. `recipient` may be this node. `progress` is updated for
  // a TLS message only.
  void Send(Address recipient, proto::NodeMessage message,
            std::weak_ptr<SendProgress> progress = {});

  // For an allocator, on the thread of the io_context. Opens the TLS connections to and from
  // `peer`, so that later messages wait for no handshake. False: the one to `peer` exists, and it
  // did nothing.
  bool ConnectBothWays(Address peer);

  // These two are thread-safe.
  BusCounters GetCounters() const;
  // Has no reason before the first refusal.
  ReleaseRefusal GetLastReleaseRefusal() const;

 private:
  class Impl;
  explicit MessageBus(std::shared_ptr<Impl> impl);

  std::shared_ptr<Impl> impl_;
};

}  // namespace capsule
