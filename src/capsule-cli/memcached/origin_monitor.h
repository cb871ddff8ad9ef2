// Watches the origin for changes of items that no current request of this front end causes: a
// delayed flush, and writes that arrive late on the connection of an earlier or failed sender.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "memcached/coherence.h"
#include "memcached/command.h"
#include "memcached/expiry_detector.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {

// A blocking connection whose replies have a timeout.
absl::StatusOr<std::unique_ptr<TcpStream>> ConnectToOrigin(Address address);

// memcached cannot fence or close another client's connection, and a hit does not ask the origin.
// So nothing is cached while the origin lists a suspect: a connection that predates the lock, or
// one of this process that failed with unanswered writes. Either may still deliver a write.
class OriginMonitor {
 public:
  // `coherence` must outlive the monitor.
  OriginMonitor(Address origin_address, Coherence& coherence)
      : origin_address_(origin_address), coherence_(coherence) {}

  // These block, and only the lock's thread calls them. After an error, call Connect again.
  absl::Status Connect();
  // The addresses of the connections with a recent mark of an OriginLock. All other connections
  // become the suspects.
  absl::StatusOr<std::vector<std::string>> ListMarks();
  // Discards the cache. Call once ListMarks has shown that no other front end holds the lock.
  absl::Status TakeOver();
  // Both must precede each extension of the lock's lease. The first sends every request, so that a
  // check shares its round trip with the renewal.
  absl::Status StartCheck();
  absl::Status FinishCheck();

  // The other methods are thread-safe.
  void AddOwnConnection(Address local_address);
  void RemoveOwnConnection(Address local_address, bool has_unanswered_writes);
  // As of the last check, separated by commas. Empty if there is no suspect.
  std::string GetSuspectAddresses();
  // Calls Coherence::EndFlush once the origin has told when the flush takes effect.
  void EndDelayedFlush() { ++delayed_flush_count_; }

  ExpiryDetector& GetExpiryDetector() { return expiry_detector_; }
  Dialect GetDialect() const { return dialect_; }
  bool HasExtstore() const { return has_extstore_; }
  // How many connections the origin accepts.
  uint32_t GetConnectionLimit() const { return connection_limit_; }

 private:
  using Stats = absl::flat_hash_map<std::string, std::string>;
  // Whether each connection has a recent mark, by the address that the origin shows.
  using Connections = absl::flat_hash_map<std::string, bool>;

  // Ends the suspects that this host has closed during an outage or lost in a reboot. The origin
  // would list them until its TCP keepalive.
  void ResetHalfOpenSuspects();

  // Each of these receives the replies to requests that have been sent.
  absl::StatusOr<Stats> ReadStats();
  absl::StatusOr<Connections> ListConnections();
  absl::Status CheckSuspects();
  // Reads the origin's dialect, its clock, its limits and its pending flush.
  absl::Status ReadSettings();

  const Address origin_address_;
  Coherence& coherence_;

  std::unique_ptr<TcpStream> stream_;
  // The number of attempts to reset each, by its address.
  std::map<std::string, uint32_t> suspects_;
  // When the current check started.
  TimePoint check_time_;
  TimePoint next_settings_time_;
  TimePoint next_reset_time_;
  // The delayed flushes that preceded the current check.
  uint32_t checked_flush_count_ = 0;
  // Of the last pending flush, on the origin's clock.
  int64_t flush_time_s_ = 0;
  // From TakeOver until the next ReadSettings.
  bool is_taking_over_ = false;

  std::mutex mutex_;
  // These three are guarded by mutex_.
  absl::flat_hash_set<std::string> own_addresses_;
  std::vector<std::string> failed_addresses_;
  std::string suspect_addresses_;

  ExpiryDetector expiry_detector_;
  std::atomic<uint32_t> delayed_flush_count_ = 0;
  std::atomic<Dialect> dialect_ = Dialect::kLenient;
  std::atomic<bool> has_extstore_ = false;
  std::atomic<uint32_t> connection_limit_ = 0;
};

}  // namespace capsule::memcached
