// A server of the memcached protocols that answers reads from a switch cache and passes
// everything else to a memcached origin. See docs/memcached.md.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <memory>
#include <thread>
#include <vector>

#include "base/file.h"
#include "capsule/address.h"
#include "capsule/allocation.h"
#include "memcached/item_cache.h"
#include "memcached/origin_lock.h"
#include "memcached/origin_probe.h"
#include "memcached/tunnel.h"
#include "memcached/worker.h"

namespace capsule::memcached {

struct FrontEndOptions {
  // Port 0 selects a free port.
  Address listen_address{};
  // memcached 1.6.10 or later. Its items must change only through this front end.
  Address origin_address{};
  // Those of every allocation that the front end gets. Row counts do not matter.
  std::vector<TableSpec> tables{};
  services::CacheOptions cache{};
  // An item is read again from the origin after this long, which also keeps it in the origin's LRU.
  std::chrono::seconds max_age{60};
  uint32_t max_connection_count = 1024;
  // Each has one connection to the origin.
  uint32_t thread_count = 4;
  // While events follow each other within this time, a worker polls for them instead of sleeping.
  // See journal/memcached-front-end.md.
  uint32_t busy_poll_us = 200;
};

// Thread-safe.
class FrontEnd {
 public:
  // Every request goes to the origin until SetAllocation. Fails if the origin has another front
  // end.
  static absl::StatusOr<std::unique_ptr<FrontEnd>> Start(const FrontEndOptions& options);
  // Closes every connection.
  ~FrontEnd();

  // `allocation` must be an empty cache that nothing else uses. The caller adopts its new epochs.
  void SetAllocation(Allocation allocation) { shared_->allocation.Set(std::move(allocation)); }

  Address address() const { return address_; }
  bool HoldsLock() const { return lock_ != nullptr && lock_->IsHeld(Clock::now()); }
  // An error once another front end has taken the origin. Every request then fails.
  absl::Status GetStatus() const {
    return lock_ == nullptr ? absl::OkStatus() : lock_->GetStatus();
  }
  // Unless it is empty, connections are passed through and nothing is cached.
  std::string_view GetTunnelReason() const { return origin_settings_.tunnel_reason; }
  // Applies the origin's idle_timeout to the clients. Call it periodically.
  void CloseIdleClients() const;

 private:
  FrontEnd() = default;

  absl::Status StartWorkers(const FrontEndOptions& options);
  void AcceptConnections(const std::stop_token& stop, uint32_t max_connection_count);

  FileDescriptor listener_;
  Address address_;
  OriginSettings origin_settings_;
  // Each of these uses the ones before it.
  std::unique_ptr<SharedCache> shared_;
  std::unique_ptr<OriginLock> lock_;
  std::vector<std::unique_ptr<Worker>> workers_;
  // Set instead of the lock and the workers.
  std::unique_ptr<TunnelServer> tunnel_server_;
  std::jthread accept_thread_;
};

}  // namespace capsule::memcached
