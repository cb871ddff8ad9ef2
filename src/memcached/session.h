// One client connection of the front end.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>
#include <vector>

#include "memcached/command.h"
#include "memcached/item_cache.h"
#include "memcached/origin_connection.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// What the sessions of one worker share.
struct SessionContext {
  SharedCache& shared;
  const OriginLock& lock;
  ItemCache& cache;
  OriginConnection& origin;
  // The worker calls Advance on each of these.
  std::vector<Session*> ready_sessions{};
};

// Executes one batch at a time: adjacent reads, adjacent writes, or one other command. So commands
// take effect in order. No method blocks. Not thread-safe.
class Session {
 public:
  // `context` must outlive the session.
  Session(FileDescriptor socket, SessionContext& context)
      : client_(std::move(socket)), context_(context) {}

  void HandleEvents(uint32_t events);
  // Does everything that needs no waiting. Returns false when the session has ended and nothing
  // refers to it any more.
  bool Advance();

  // The results of the requests of the current batch.
  void ReadFromOrigin(Lookup& lookup) { context_.origin.QueueRead(lookup); }
  void CompleteLookup(Lookup& lookup, std::string_view data);
  void RelayLine(std::string_view line);
  void CompleteRequest();
  void FailRequest(const absl::Status& status);

 private:
  void Schedule();
  void Send();

  // Returns false when the input has no complete command.
  bool StartBatch();
  // Consumes the next command if it is complete and of `kind`.
  std::optional<Command> TakeCommand(CommandKind kind);
  void StartReads();
  void StartWrites(const Command& first);
  void StartFlush(const Command& command);
  void StartStats(const Command& command);
  void RegisterWrite(std::string_view key);
  void QueueCommands();
  void FinishBatch();
  void AppendItem(const Lookup& lookup);

  // Receives only between batches, because commands and lookups point into its input.
  TcpStream client_;
  SessionContext& context_;
  bool is_scheduled_ = false;
  // No more commands are executed. The session ends once its output is sent.
  bool is_closing_ = false;

  // The read command whose remaining keys start the next batch.
  Command read_;
  // The current batch. The containers keep their capacity.
  uint32_t pending_count_ = 0;
  absl::Status status_;
  std::vector<Lookup> lookups_;
  std::string item_data_;
  std::vector<Command> commands_;
  size_t relayed_line_count_ = 0;
  std::vector<Word> written_hashes_;
};

}  // namespace capsule::memcached
