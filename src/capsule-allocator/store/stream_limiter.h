// Closes a Raft stream that keeps delivering data which the etcd member does not append.
//
// Until an etcd leader knows where a follower's log matches its own, it sends the follower's whole
// backlog again for each answered heartbeat. The copies queue up in the stream, ahead of the
// message that the follower needs. A closed stream drops that queue, and etcd reconnects. See
// journal/bugs/B1165-resumed-member-serves-no-read.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <stop_token>

#include "fleet/fleet_file.h"

namespace capsule::store {

// Not thread-safe.
class StreamLimiter {
 public:
  // Over twice the largest Raft message, so that each stream delivers at least one.
  static constexpr uint64_t kMaxUnappendedBytes = uint64_t{4} << 20;

  // `pid` is the member's process, and `config` has the addresses at which it listens.
  StreamLimiter(pid_t pid, const AllocatorConfig& config, std::filesystem::path member_directory)
      : pid_(pid), config_(config), member_directory_(std::move(member_directory)) {}

  // Calls CloseRedundantStreams periodically, until a stop is requested.
  void RunChecks(const std::stop_token& stop_token);
  // Returns the number of streams that it has closed. Those have received over kMaxUnappendedBytes
  // between calls that have all found the same log.
  size_t CloseRedundantStreams();

 private:
  // Empty without a log.
  std::optional<std::filesystem::file_time_type> ReadLogWriteTime() const;
  // A member receives Raft streams on the connections that it has opened itself.
  bool IsOutgoingConnection(int descriptor) const;

  const pid_t pid_;
  const AllocatorConfig config_;
  const std::filesystem::path member_directory_;
  std::optional<std::filesystem::file_time_type> log_write_time_;
  // By socket inode: the received bytes when the log was first found unchanged.
  std::map<ino_t, uint64_t> initial_byte_counts_;
};

}  // namespace capsule::store
