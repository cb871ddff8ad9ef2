// A connection to the origin: the one that the sessions of a worker share, or one of a single
// session.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include <deque>
#include <memory>
#include <vector>

#include "cli_limits/limits.h"
#include "memcached/command.h"
#include "memcached/item_cache.h"
#include "memcached/origin_lock.h"
#include "memcached/poller.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

class OriginConnection;

// What the sessions and origin connections of one worker share.
struct WorkerContext {
  const Address origin_address;
  SharedCache& shared;
  const OriginLock& lock;
  ItemCache& cache;
  Poller& poller;
  // The worker calls ProcessCommands on each of these.
  std::vector<Session*> ready_sessions{};
  // The worker calls Flush on each of these, and removes it when that returns true.
  absl::flat_hash_set<OriginConnection*> unflushed_connections{};
};

// Requests are pipelined, and each ends with one call to its session. After a failure the next
// request connects again. Not thread-safe.
class OriginConnection final : public EventHandler {
 public:
  // `context` must outlive the connection. `owner` is its only session, or null if it is shared.
  explicit OriginConnection(WorkerContext& context, Session* owner = nullptr)
      : context_(context), owner_(owner) {}
  ~OriginConnection() override { context_.unflushed_connections.erase(this); }

  // Blocks for a few seconds if the origin's host does not answer.
  absl::Status EnsureConnected();

  // Ends with Session::CompleteLookup or FailRequest. A non-empty `exptime` also touches the item.
  void QueueRead(Lookup& lookup, std::string_view exptime = {});
  // Passes the replies to Session::Relay, and ends with CompleteRequest or FailRequest.
  void QueueCommands(Session& session, std::string_view commands, ReplyFormat reply_format);
  // Fails every request.
  void Close(const absl::Status& status);

  // Sends the queued requests. Returns false if they wait for a renewal of the lock.
  bool Flush();
  bool HasPendingRequests() const { return !requests_.empty(); }
  void HandleEvents(uint32_t events) override;

 private:
  struct Request {
    // Null for the last line of a gets or gats.
    Session* session = nullptr;
    // Null for commands.
    Lookup* lookup = nullptr;
    ReplyFormat reply_format = ReplyFormat::kSharedText;
    bool is_streaming = false;
  };

  absl::Status ReceiveReplies();
  // Consumes one line of the reply to the oldest request, with its data. False if it is incomplete.
  absl::StatusOr<bool> ConsumeReply();
  absl::StatusOr<bool> ConsumeItem(std::string_view line, Lookup& lookup);
  absl::StatusOr<bool> ConsumeText(std::string_view line);
  bool ConsumePacket();
  void AddRequest(const Request& request);
  void CompleteRequest();

  WorkerContext& context_;
  Session* const owner_;
  TcpStream stream_{FileDescriptor()};
  std::deque<Request> requests_;
  // Of the gets at the end of the output. 0 if there is none, or if sending it has begun.
  size_t open_key_count_ = 0;
};

}  // namespace capsule::memcached
