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

// Executes one batch at a time: adjacent reads, adjacent commands on single items, or one other
// command. So commands take effect in order. No method blocks. Not thread-safe.
class Session final : public EventHandler {
 public:
  // `context` and `shared_origin` must outlive the session.
  Session(FileDescriptor socket, WorkerContext& context, OriginConnection& shared_origin);
  ~Session() override;

  void HandleEvents(uint32_t events) override;
  // Does everything that needs no waiting. Returns false when the session has ended and nothing
  // refers to it any more.
  bool ProcessCommands();

  // The results of the requests of the current batch.
  void ReadFromOrigin(Lookup& lookup) { origin_->QueueRead(lookup); }
  void CompleteLookup(Lookup& lookup, std::string_view data);
  void Relay(std::string_view bytes);
  void CompleteRequest();
  // kAborted: the origin has refused this read only.
  void FailRequest(const absl::Status& status);

  // Sends what the socket takes. Returns false if so much remains that no more should be added.
  bool SendOutput();
  // The current batch may change items.
  bool IsWriting() const { return !written_hashes_.empty() || relay_.kind == CommandKind::kFlush; }

 private:
  bool ExecuteBatches();
  void Schedule();
  void Receive();

  // Returns false when the input has no complete command.
  bool StartBatch();
  // The next command if it is complete. It is not consumed.
  std::optional<Command> PeekCommand();
  void StartReads();
  void StartRelay(const Command& first);
  OriginConnection& GetOwnOrigin();
  void StartOversizedStore(const Command& command);
  void RegisterWrite(std::string_view key, bool is_base64 = false);
  void FinishBatch();
  void AppendItem(const Lookup& lookup);

  // Receives only between batches, because commands and lookups point into its input.
  TcpStream client_;
  WorkerContext& context_;
  // The worker's connection, or own_origin_ after `stats conns`.
  OriginConnection* origin_;
  // In the ClientTable.
  std::atomic<TimePoint>& idle_since_;
  // Null until a command needs it.
  std::unique_ptr<OriginConnection> own_origin_;
  // The first byte of a connection selects its protocol.
  std::optional<bool> is_binary_;
  // Of the data block of an oversized item.
  size_t skipped_byte_count_ = 0;
  // The start of the unsent output that the statistics include.
  size_t counted_byte_count_ = 0;
  bool is_scheduled_ = false;
  bool watches_connections_ = false;
  // The last command was a read, after which the origin would have sent its replies.
  bool follows_read_ = false;
  // No more commands are executed. The session ends once its output is sent.
  bool is_closing_ = false;

  // The read command whose remaining keys start the next batch.
  Command read_;
  // The current batch. The containers keep their capacity.
  uint32_t pending_count_ = 0;
  absl::Status status_;
  std::vector<Lookup> lookups_;
  std::string item_data_;
  // The first command of a batch that is passed to the origin.
  Command relay_;
  bool is_pipelined_relay_ = false;
  TimePoint flush_start_time_;
  std::vector<Word> written_hashes_;
};

}  // namespace capsule::memcached
