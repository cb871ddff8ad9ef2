// The generator's record of one tenant, which has one allocation.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "base/hot_memory.h"
#include "capsule/client.h"
#include "loadgen/biased_lock.h"
#include "loadgen/bystander.h"
#include "loadgen/driver.h"
#include "loadgen/shared_value.h"
#include "loadgen/sizing.h"

namespace capsule::loadgen {

// Of the flooding tenant, and of a tenant that has not started.
inline constexpr uint32_t kNoRank = UINT32_MAX;

struct EndpointSocket {
  // Among the endpoint sockets of the tenant, or of the worker if tenants share them.
  uint32_t index = 0;
  std::unique_ptr<Endpoint> endpoint;
};

struct Tenant;

// What one worker runs of a tenant: a client, a cache's origin or one socket of a balancer's
// backends. It holds what is written for each capsule, so that workers share few cache lines.
//
// A tenant that uses the sockets of its worker has one peer for all of these roles. For a moment
// after a move, the previous worker still receives that peer's answers.
struct alignas(64) Peer {
  static constexpr int64_t kNotWaiting = INT64_MAX;

  BiasedLock lock;

  // Guarded by `lock`.
  // The epoch that the driver's model describes.
  uint32_t epoch = 0;
  uint32_t pending_count = 0;
  // Null after the tenant has left.
  Driver* driver = nullptr;
  // By GapKind: the first send since the last correct answer.
  std::array<int64_t, 2> waiting_since_ns = {kNotWaiting, kNotWaiting};

  // Only the worker uses this and own_endpoint while they are attached to it. They stay closed if
  // the peer's role does not need them, or if it uses the worker's sockets.
  std::unique_ptr<Channel> own_channel;
  SharedValue<uint32_t> rack;
  // The index of its switch among those of its worker, for shared sockets.
  SharedValue<uint16_t> lane;
  // A change is in progress, so the tenant is not a bystander.
  SharedValue<bool> is_changing;
  // Constant once the tenant has joined, as are `tenant` and `service`.
  bool is_cache = false;

  // A submission needs only the fields above, which fill one cache line.
  // A fault of its switch may delay the capsules that are scheduled before this time.
  SharedValue<int64_t> fault_end_ns;
  // Guarded by `lock`. By phase. Null when the tenant sends too little for a comparison of its own.
  absl::InlinedVector<std::unique_ptr<BystanderSamples>, 2> samples;
  EndpointSocket own_endpoint;
  Tenant* tenant = nullptr;
  ServiceKind service = ServiceKind::kCache;

  // Guarded by the mutex of the Population.
  uint32_t worker_index = 0;
  // Its part of WorkerTenants::load.
  double load = 0;
};

// Lives until the end of the run, so that tags may hold the addresses of its peers.
struct Tenant {
  // Takes the lock of every peer.
  void lock() {
    // Revoking a bias may yield the core, which must not happen while another worker is blocked.
    for (Peer& peer : peers) const std::lock_guard revocation(peer.lock);
    for (Peer& peer : peers) peer.lock.lock();
  }
  void unlock() {
    for (Peer& peer : peers) peer.lock.unlock();
  }

  // The clients come first.
  HotVector<Peer> peers;
  // Belongs to the thread that adds the tenant or has reserved it.
  std::unique_ptr<Driver> driver;

  // Constant once the tenant has joined.
  AllocationId allocation_id = 0;
  // Makes its changes.
  Client* client = nullptr;
  uint32_t rank = kNoRank;
  // False for the tenant of another shard, whose servers a BackendHost runs here.
  bool has_clients = true;

  // Guarded by the mutex of the Population.
  Allocation allocation;
  // The handles of its further clients.
  std::vector<Allocation> watched_allocations;
  TenantShape shape;
  // As last acknowledged. Empty after a resize with an unknown outcome.
  std::vector<TableSpec> tables;
  uint64_t word_count = 0;
  SwitchId switch_id = 0;
  uint64_t revision = 0;
  // A churn thread owns it.
  bool is_reserved = false;
};

}  // namespace capsule::loadgen
