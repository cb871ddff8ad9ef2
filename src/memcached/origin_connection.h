// The connection to the origin that the sessions of one worker share.
#pragma once

#include <absl/status/status.h>

#include <deque>
#include <memory>
#include <span>

#include "memcached/command.h"
#include "memcached/item_cache.h"
#include "memcached/origin_lock.h"
#include "memcached/poller.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// Covers the origin's coarse clock, and commands that it still executes after a connection failed.
inline constexpr std::chrono::seconds kSuspensionMargin{3};

// Requests are pipelined, and each ends with one call to its session. After a failure the next
// request connects again. Not thread-safe.
class OriginConnection {
 public:
  // Every reference must outlive the connection. Its events in `poller` have `this` as their owner.
  OriginConnection(Address address, const OriginLock& lock, Coherence& coherence, ItemCache& cache,
                   Poller& poller)
      : address_(address), lock_(lock), coherence_(coherence), cache_(cache), poller_(poller) {}

  // Blocks for a few seconds if the origin's host does not answer.
  absl::Status EnsureConnected();

  // Ends with Session::CompleteLookup or FailRequest. A non-empty `exptime` also touches the item.
  void QueueRead(Lookup& lookup, std::string_view exptime = {});
  // Passes each reply line to Session::RelayLine, and ends with CompleteRequest or FailRequest.
  void QueueCommands(Session& session, std::span<const Command> commands);

  // Sends the queued requests. Returns false if they wait for a renewal of the lock.
  bool Flush();
  bool HasPendingRequests() const { return !requests_.empty(); }
  void HandleEvents(uint32_t events);

 private:
  struct Request {
    Session* session = nullptr;
    // Null for commands.
    Lookup* lookup = nullptr;
  };

  absl::Status ReceiveReplies();
  // Consumes one line of the reply to the oldest request, with its data. False if it is incomplete.
  absl::StatusOr<bool> ConsumeReply();
  absl::StatusOr<bool> ConsumeItem(std::string_view line, Lookup& lookup);
  void Fail(const absl::Status& status);

  const Address address_;
  const OriginLock& lock_;
  Coherence& coherence_;
  ItemCache& cache_;
  Poller& poller_;
  TcpStream stream_{FileDescriptor()};
  std::deque<Request> requests_;
};

}  // namespace capsule::memcached
