// A Unix datagram socket that carries a link's memory and its doorbells to a tenant's process.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/file.h"

namespace capsule::port {

// From the kernel's random number generator.
uint64_t GenerateSecret();

struct LocalAddress {
  // In the abstract namespace, which every user can list. 0: none.
  uint64_t name = 0;
  // The kernel drops a message that does not start with it.
  uint64_t secret = 0;

  bool operator==(const LocalAddress&) const = default;
};

// Returns whether a socket has LocalAddress::name `name`, and so whether its process is alive. Does
// not wake that process.
bool IsLocalNameBound(uint64_t name);

// Accompanies the descriptor of a link's memory.
struct LinkDescription {
  // Of the offer.
  uint64_t offer_id = 0;
  uint64_t first_stamp = 0;
  uint32_t tenant_id = 0;
  uint32_t reserved = 0;
};

struct ReceivedLink {
  LinkDescription description;
  FileDescriptor memory;
  // Of an EventDoorbell. May be closed.
  FileDescriptor doorbell;
};

// No method blocks. Not thread-safe.
class LocalSocket {
 public:
  // A closed socket.
  LocalSocket() = default;

  // These return a closed socket on failure. A sender has no address, so nobody can pass it a
  // descriptor, whose release could block.
  static LocalSocket OpenSender();
  static LocalSocket OpenReceiver();

  // These return false, and set errno, on failure.
  bool SendDoorbell(const LocalAddress& destination) const;
  // `doorbell_descriptor` may be -1.
  bool SendLink(const LocalAddress& destination, const LinkDescription& description,
                int memory_descriptor, int doorbell_descriptor) const;

  // Empties the queue. Doorbells are discarded.
  void Receive(absl::FunctionRef<void(const ReceivedLink&)> attach) const;

  // True while a message of this socket waits in a receiver's queue.
  bool HasUnreadOutput() const;

  bool is_open() const { return descriptor_.is_open(); }
  int descriptor() const { return descriptor_.get(); }
  const LocalAddress& address() const { return address_; }

 private:
  FileDescriptor descriptor_;
  LocalAddress address_;
};

}  // namespace capsule::port
