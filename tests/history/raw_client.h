// Sends datagrams that the client library would not: to switches that an allocation has left, for
// lost epochs, and with revoked tokens or those of other allocations. The encoding follows
// docs/wire-format.md and shares no code with src/common/wire.
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <stop_token>
#include <unordered_map>
#include <vector>

#include "history/recording.h"

namespace capsule::history {

class RawClient {
 public:
  explicit RawClient(Recording& recording);
  RawClient(const RawClient&) = delete;
  RawClient& operator=(const RawClient&) = delete;
  ~RawClient();

  // Thread-safe. Remembers the epoch, switch address and token of a register allocation.
  void AddRoute(const AllocationInfo& info);
  // A request has no timeout, because a paused switch may answer much later.
  void Run(const std::stop_token& stop);

 private:
  struct PendingCapsule {
    Capsule capsule;
    uint64_t sender_id;
  };

  void SendCapsule();
  void ReceiveReplies();
  void RecordReplies(std::span<const std::byte> datagram, Address source);

  Recording& recording_;
  std::mt19937_64 random_;
  int socket_;
  std::unordered_map<uint64_t, PendingCapsule> pending_;
  // By request ID: the first definite reply, which every later one must equal.
  std::unordered_map<uint64_t, std::vector<std::byte>> first_replies_;
  // By switch. 0 until it has issued one.
  std::map<Address, uint64_t> sender_ids_;
  uint64_t sequence_ = 0;
  std::mutex mutex_;
  // Guarded by mutex_. Each allocation's latest distinct routes, oldest first.
  std::map<AllocationId, std::vector<AllocationInfo>> routes_;
  // Guarded by mutex_. The latest deleted allocations stay in routes_.
  std::vector<AllocationId> deleted_ids_;
};

// Sends reads to `route`, one in each datagram and as fast as it can, in bursts with pauses between
// them. It records nothing.
void RunFlood(const std::stop_token& stop, const Recording& recording, const AllocationInfo& route);

}  // namespace capsule::history
