// Finds the channels and endpoints of one thread that have work.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>

#include "capsule/channel.h"
#include "capsule/endpoint.h"

namespace capsule {

namespace client {
class MemberScanner;
}

// For a thread with many channels and endpoints, its members. It costs a few instructions for each
// member without work. Only Wake is thread-safe, and the poller's thread must be the one that uses
// and destroys its members. A process that inherited it through fork may only destroy it.
class Poller {
 public:
  static absl::StatusOr<std::unique_ptr<Poller>> Open();
  ~Poller();

  // Fails with kAlreadyExists if the object is in a poller. Its destruction removes it.
  absl::Status Add(Channel& channel, uint64_t tag);
  absl::Status Add(Endpoint& endpoint, uint64_t tag);
  // Does nothing unless the object is a member. Afterwards another thread may use it.
  void Remove(Channel& channel);
  void Remove(Endpoint& endpoint);

  // Sends the endpoints' replies and wakes the switches that have new capsules. Then returns the
  // tags of the channels that need Poll and of the endpoints that need Receive, after up to
  // `timeout` if there is none: a busy thread then yields its core, and a quiet one sleeps. A
  // member is returned until it gets that call. But while members with lanes have work, those that
  // use only UDP take turns. The result is valid until the next Wait.
  std::span<const uint64_t> Wait(std::chrono::nanoseconds timeout = {});
  // Ends the present or the next Wait that finds no work.
  void Wake() const;

 private:
  explicit Poller(std::unique_ptr<client::MemberScanner> scanner);

  std::unique_ptr<client::MemberScanner> scanner_;
};

}  // namespace capsule
