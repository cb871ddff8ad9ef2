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
#include "memcached/origin_read.h"
#include "memcached/poller.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

class OriginConnection;

// What the sessions and origin connections of one worker share.
struct WorkerContext {
  SharedCache& shared;
  const OriginLock& lock;
  ItemCache& cache;
  Poller& poller;
  // The worker calls ProcessCommands on each of these.
  std::vector<Session*> ready_sessions{};
  // The worker calls Flush on each of these, and removes it when that returns true.
  absl::flat_hash_set<OriginConnection*> unflushed_connections{};
  // The worker calls CheckProgress on each of these at progress_check_time.
  absl::flat_hash_set<OriginConnection*> connections{};
  TimePoint progress_check_time = TimePoint::max();
};

// What the origin answers to a batch of commands.
struct ExpectedReplies {
  ReplyFormat format = ReplyFormat::kSharedText;
  // Each command has at most one reply, so their number is from min_count to max_count.
  bool is_counted = false;
  uint32_t min_count = 0;
  uint32_t max_count = 0;
  // A key with line endings that the reply may contain.
  std::string echoed_key{};
};

// Requests are pipelined, and each ends with one call to its session. A reply that does not match
// its request fails the connection, after which the next request connects again.
//
// Replies are passed on only while the lock is held. So a write that reached the origin after
// another front end had taken over is never acknowledged. Not thread-safe.
class OriginConnection final : public EventHandler {
 public:
  // `context` must outlive the connection. `owner` is its only session, or null if it is shared.
  explicit OriginConnection(WorkerContext& context, Session* owner = nullptr);
  ~OriginConnection() override;

  // For a connection that is not shared. `owner` is null while no session uses it.
  void SetOwner(Session* owner) { owner_ = owner; }
  // The last reply has certainly ended, so another session may use the connection.
  bool IsReusable() const;

  // Blocks for a few seconds if the origin's host does not answer.
  absl::Status EnsureConnected();

  // Ends with Session::CompleteRequest, RefuseLookup or FailRequest. A non-empty `exptime` also
  // touches the item.
  void QueueRead(Lookup& lookup, std::string_view exptime = {});
  // Passes the replies to Session::Relay, and ends with CompleteRequest or FailRequest.
  void QueueCommands(Session& session, std::string_view commands, const ExpectedReplies& expected);
  // Fails every request.
  void Close(const absl::Status& status);

  // Sends the queued requests. Returns false if they, or replies, wait for a renewal of the lock.
  bool Flush();
  // Ends the requests of a silent connection, and those that only a closed client waits for.
  // Closes an idle socket that predates the lock.
  void CheckProgress(TimePoint now);
  bool HasPendingRequests() const { return !requests_.empty(); }
  bool NeedsProgressCheck() const { return HasPendingRequests() || stream_.socket().is_open(); }
  void HandleEvents(uint32_t events) override;

 private:
  struct Request {
    // Null for a read.
    Session* session = nullptr;
    ExpectedReplies expected{};
    // Without lookups for commands.
    OriginRead read{""};
    uint32_t reply_count = 0;
    bool is_streaming = false;
  };

  bool PredatesLock(TimePoint now) const;
  // Connects again if the lock has lapsed since the socket was opened: the origin's host may have
  // rebooted. No request may have been sent.
  absl::Status ReplaceOldSocket();
  absl::Status ReceiveReplies();
  // Consumes one line of the reply to the oldest request, with its data. False if it is incomplete.
  absl::StatusOr<bool> ConsumeReply();
  absl::StatusOr<bool> ConsumeRead(std::string_view line);
  absl::StatusOr<bool> ConsumeText(std::string_view line);
  // Returns the size of `line` with its data, or 0 if the data is incomplete.
  absl::StatusOr<size_t> RelayReply(std::string_view line, Session& session) const;
  bool ConsumePacket();
  void AddRequest(Request request);
  void AddRead(OriginRead read);
  void CompleteRequest();
  void Disconnect(bool has_unanswered_writes);

  WorkerContext& context_;
  const bool is_shared_;
  Session* owner_;
  TcpStream stream_{FileDescriptor()};
  Address local_address_;
  std::deque<Request> requests_;
  // Collects lookups until the next Flush.
  OriginRead open_read_;
  // Since then the connection has waited for the origin.
  TimePoint wait_start_time_;
  TimePoint connect_time_;
  // Of the last receive, or of the connect.
  TimePoint receive_time_;
  // The input has replies that arrived while the lock was not held.
  bool has_deferred_replies_ = false;
  // None of requests_ has been sent.
  bool was_idle_ = false;
  bool is_reply_verified_ = false;
  bool is_shut_down_ = false;
};

}  // namespace capsule::memcached
