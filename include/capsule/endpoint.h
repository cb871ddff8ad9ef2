// The server side of the forward instruction: an origin or a backend.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "capsule/address.h"
#include "capsule/allocation.h"
#include "capsule/limits.h"

namespace capsule {

// Identifies a forwarded capsule. It may be copied and answered at any later time, through the
// endpoint that received it.
struct ReplyTarget {
  // Identifies the capsule among those of `client`. It is equal for all attempts of one capsule.
  uint64_t GetCapsuleId() const;

  Address client{};
  uint64_t request_id = 0;
  AllocationId allocation_id = 0;
  uint32_t epoch = 0;
  uint32_t version = 0;

  // The rest is private to the library: where the reply is stored, and how it reaches the client.
  uint64_t receive_number = 0;
  uint32_t answer_index = 0;
  uint32_t answer_generation = 0;
  // For a bypass: the source IP of the reply, or 0 for the default.
  uint32_t switch_ip = 0;
  uint16_t switch_port = 0;
  uint8_t flags = 0;
};

// The views are valid until the next Poll or Receive on the endpoint.
struct Forward {
  ReplyTarget target{};
  // The value that was passed to Endpoint::Accept.
  uint64_t tag = 0;
  // As the client sent them.
  std::span<const Word> arguments{};
  // The results that the program forwarded.
  std::span<const Word> words{};
  std::string_view payload{};
  // The client sent it without the switch; see Request::bypass. `target.epoch` may be lost.
  bool bypassed = false;
};

struct EndpointCounters {
  uint64_t accepted = 0;
  // Forwards of an allocation that was not accepted, of a lost epoch, or without its secret.
  uint64_t rejected = 0;
  uint64_t replies = 0;
  uint64_t malformed_datagrams = 0;
  // Forwards that were, or may have been, delivered before.
  uint64_t duplicates = 0;
};

// One UDP socket that receives forwards and answers the clients, in batches. It delivers each
// forward at most once, also across restarts on its address, and repeats a reply that the network
// has lost while Poll or Receive is being called. Only Accept, CheckIdConflict and Remove are
// thread-safe. A process that inherited it through fork may only destroy it: any use aborts with a
// message.
class Endpoint {
 public:
  // Port 0 selects a free port. Register GetAddress() in AllocationSpec::endpoints.
  static absl::StatusOr<std::unique_ptr<Endpoint>> Open(Address local_address);
  ~Endpoint();

  // Delivers the forwards of `allocation`, and keeps its handle, until Remove. Forwards of other
  // allocations and forged ones are dropped. Fails as CheckIdConflict does.
  absl::Status Accept(const Allocation& allocation, uint64_t tag = 0);
  // A forward names no fleet. So this is kAlreadyExists if an accepted handle has the same ID, but
  // none of the same token, the same switch and a Client with the same CA key.
  absl::Status CheckIdConflict(const Allocation& allocation) const;
  void Remove(AllocationId id);

  // Sends queued replies, then waits up to `timeout` for forwards.
  std::span<const Forward> Poll(std::chrono::nanoseconds timeout = {});
  // Poll without the send and the wait, for an event loop that calls Flush once in each turn.
  std::span<const Forward> Receive();
  // Whether the last Poll or Receive stopped at its limit, so that more forwards may be queued.
  bool MayHaveMoreForwards() const;
  // Queues a reply, which completes the capsule with Outcome::kEndpointReplied. Returns false when
  // `results` exceeds kMaxResultWords or `payload` exceeds kMaxPayloadBytes.
  bool Reply(const ReplyTarget& target, std::span<const Word> results,
             std::string_view payload = {});
  // Sends queued replies.
  void Flush();

  // As in Channel. Queued replies do not count for NeedsPoll.
  void PrefetchPoll() const;
  bool NeedsPoll(std::chrono::steady_clock::time_point now);

  Address GetAddress() const;
  int GetFileDescriptor() const;
  const EndpointCounters& GetCounters() const;

 private:
  friend class Poller;
  class Impl;
  explicit Endpoint(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule
