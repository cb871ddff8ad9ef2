// The switch's ends of the tunnels that carry links over its UDP data port. See relay/tunnel.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "relay/tunnel.h"
#include "wire/id_generator.h"
#include "wire/udp_socket.h"

namespace capsule::dataplane {

// For the packet thread. No method blocks. Not thread-safe.
class TunnelServer {
 public:
  // The arguments must outlive the server. It registers descriptors with `epoll`, as their own
  // event data.
  TunnelServer(wire::UdpSocket& data_socket, const FileDescriptor& epoll)
      : data_socket_(data_socket), epoll_(epoll) {}
  // Sends the links' last output, once.
  ~TunnelServer();

  // Returns false unless `datagram` belongs to a tunnel.
  bool Receive(const relay::TunnelDatagram& datagram, Address source, TimePoint now);
  // Requires an authentic request for which Receive has returned false. Returns the socket for the
  // link, which is closed on failure.
  FileDescriptor Open(uint64_t relay_id, Address source, TimePoint now);
  void Refuse(uint64_t relay_id, Address source);
  // Ignores a descriptor that is no tunnel's.
  void HandleEvent(int descriptor);

  void Send(TimePoint now) {
    if (now >= send_time_) SendDueOutput(now);
  }
  // When Send must be called next.
  TimePoint send_time() const { return send_time_; }

 private:
  struct Entry;
  // The packed address of the relay, and its ID.
  using Key = std::pair<Word, uint64_t>;

  void SendDueOutput(TimePoint now);

  TimePoint send_time_ = TimePoint::max();
  wire::UdpSocket& data_socket_;
  const FileDescriptor& epoll_;
  absl::flat_hash_map<Key, std::shared_ptr<Entry>> entries_;
  absl::flat_hash_map<int, Entry*> entries_by_descriptor_;
  wire::IdGenerator id_generator_;
};

}  // namespace capsule::dataplane
