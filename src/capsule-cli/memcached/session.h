// One client connection of the front end.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <string_view>
#include <vector>

#include "memcached/command.h"
#include "memcached/connection_pool.h"
#include "memcached/item_cache.h"
#include "memcached/origin_connection.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// Executes one batch at a time: adjacent reads, adjacent commands on single items, or one other
// command. So commands take effect in order. No method blocks. Not thread-safe.
class Session final : public EventHandler {
 public:
  // `context`, `shared_origin` and `pool` must outlive the session.
  Session(FileDescriptor socket, WorkerContext& context, OriginConnection& shared_origin,
          ConnectionPool& pool);
  ~Session() override;

  void HandleEvents(uint32_t events) override;
  // Does everything that needs no waiting. Returns false when the session has ended and nothing
  // refers to it any more.
  bool ProcessCommands();

  // The results of the requests of the current batch.
  void ReadFromOrigin(Lookup& lookup) { origin_->QueueRead(lookup); }
  // Sets `lookup.is_deferred` instead if the batch has no room for `data`.
  void StoreItem(Lookup& lookup, std::string_view data);
  // Empty if `lookup` is deferred.
  std::string_view GetItem(const Lookup& lookup) const;
  // `error_line` becomes the reply to the command of `lookup`.
  void RefuseLookup(Lookup& lookup, std::string_view error_line);
  // Undoes the effect of the front end's own meta get on a stale item with the value `cas`.
  void ReturnRecacheToken(const Lookup& lookup, uint64_t cas);
  // Sends the current batch on `connection`, which is lent until the batch ends.
  void SendOnConnection(std::unique_ptr<OriginConnection> connection);
  void Relay(std::string_view bytes);
  void CompleteRequest();
  void FailRequest(const absl::Status& status);

  // Sends what the socket takes. Returns false if so much remains that no more should be added.
  bool SendOutput();
  // The current batch may change items.
  bool IsWriting() const { return !written_hashes_.empty() || relay_.kind == CommandKind::kFlush; }
  bool IsBinary() const { return is_binary_.value_or(false); }
  // The client sends nothing more. It may still receive.
  bool HasClientClosed() const { return client_.has_peer_closed(); }

 private:
  bool ExecuteBatches();
  void Schedule();
  void Receive();

  // Returns false when the input has no complete command.
  bool StartBatch();
  // The next command if it is complete. It is not consumed.
  std::optional<Command> PeekCommand();
  void StartReads();
  // Adds the next key to lookups_. Returns false if the next command is no complete get or gets.
  bool AddLookup();
  void StartRelay(const Command& first);
  void AddToRelay(const Command& command);
  OriginConnection& GetOwnOrigin();
  void StartOversizedStore(const Command& command);
  void RegisterWrite(std::string_view key, RecacheEffect recache_effect = RecacheEffect::kNone);
  void FinishBatch();
  void FinishReads();
  void AppendItem(const Lookup& lookup);

  // Receives only between batches, because commands and lookups point into its input.
  TcpStream client_;
  WorkerContext& context_;
  // The worker's connection, or own_origin_ after `stats conns`.
  OriginConnection* origin_;
  ConnectionPool& pool_;
  // In the ClientTable.
  std::atomic<TimePoint>& idle_since_;
  // Null until a command depends on the identity of its connection.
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
  // Keys that precede those of read_, in reverse order.
  std::vector<Lookup> deferred_lookups_;
  // Adapts to the size of the items, so that a batch has about kMaxBatchBytes.
  size_t max_lookup_count_ = kMaxBatchSize;
  // The current batch. The containers keep their capacity.
  uint32_t pending_count_ = 0;
  absl::Status status_;
  std::vector<Lookup> lookups_;
  std::string item_data_;
  // The origin's error line for the refused lookups.
  std::string refusal_;
  // The first command of a batch that is passed to the origin, with the bytes of all of them.
  Command relay_;
  bool is_pipelined_relay_ = false;
  ExpectedReplies expected_replies_;
  std::unique_ptr<OriginConnection> lent_origin_;
  std::vector<Word> written_hashes_;
  // The key hash and the number of each recache offer that ends unless a command of the batch
  // fails.
  std::vector<std::pair<Word, uint64_t>> ending_offers_;
};

}  // namespace capsule::memcached
