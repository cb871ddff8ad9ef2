// One client connection of the front end, with its own connection to the origin.
#pragma once

#include <absl/status/status.h>

#include <span>
#include <string_view>
#include <vector>

#include "memcached/command.h"
#include "memcached/item_cache.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// Commands take effect in order. Adjacent reads share their round trips, and so do adjacent writes.
class Session {
 public:
  // Every argument must outlive the session.
  Session(TcpStream& client, TcpStream& origin, ItemCache& cache, SharedCache& shared)
      : client_(client), origin_(origin), cache_(cache), shared_(shared) {}

  // Returns when the client quits or either connection fails.
  absl::Status Run();

 private:
  // One key of a read command.
  struct KeyRequest {
    bool with_cas = false;
    // The command's last key.
    bool last = false;
  };

  // `commands` have one kind.
  absl::Status Execute(std::span<const Command> commands);
  absl::Status ExecuteReads(std::span<const Command> commands);
  absl::Status ResolveLookups();
  // Reads the origin's answer to a meta get, caches it and returns its data.
  absl::StatusOr<std::string_view> ReadItem(Lookup& lookup);
  absl::Status ExecuteWrites(std::span<const Command> commands);
  absl::Status ExecuteFlush(const Command& command);
  absl::Status ExecuteStats(const Command& command);
  // Sends `commands` to the origin and relays their replies.
  absl::Status Relay(std::span<const Command> commands);
  // The reply to the last command of a batch may have any number of lines and data blocks.
  absl::Status RelayReply(const Command& command, bool is_last);
  absl::Status FlushIfLarge();

  TcpStream& client_;
  TcpStream& origin_;
  ItemCache& cache_;
  SharedCache& shared_;
  // Reused between batches. key_requests_ is parallel to lookups_.
  std::vector<Command> commands_;
  std::vector<Lookup> lookups_;
  std::vector<KeyRequest> key_requests_;
  std::vector<std::string_view> written_keys_;
};

}  // namespace capsule::memcached
