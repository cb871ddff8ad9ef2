// An endpoint that listens on every interface answers a bypass from the IP that it was sent to. A
// stateful firewall or a NAT in front of the client admits no other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/host_addresses.h"
#include "wire/udp_socket.h"

namespace capsule::client {

// Not thread-safe.
class ReplySource {
 public:
  explicit ReplySource(wire::UdpSocket& socket) : socket_(socket) {
    if (socket.local_address().ip == 0) socket.EnableLocalIps();
  }

  // The source of the answers to `datagram`, which is in `buffer`. 0 if the default is right.
  uint32_t FindReplyIp(wire::ReceiveBuffer& buffer, const wire::Datagram& datagram, TimePoint now) {
    const uint32_t local_ip = buffer.FindLocalIp(datagram);
    if (local_ip == 0) return 0;
    if (now >= expiry_time_ || default_ips_.size() == kMaxPeerCount) {
      expiry_time_ = now + kDefaultIpLifetime;
      default_ips_.clear();
    }
    const auto [entry, is_new] = default_ips_.try_emplace(datagram.peer.ip);
    if (is_new) entry->second = FindSourceIp(0, datagram.peer);
    return local_ip == entry->second ? 0 : local_ip;
  }

  // Sends the one record that `append_record` adds to a SendBuffer, at once and by plain UDP.
  void SendRecord(uint32_t reply_ip, Address destination, auto append_record) {
    wire::SendBuffer buffer(destination, /*max_datagram_count=*/2);
    append_record(buffer);
    for (size_t index = 0; index < buffer.datagram_count(); ++index) {
      socket_.SendDatagram({destination, buffer.GetDatagram(index)}, reply_ip);
    }
  }

 private:
  static constexpr size_t kMaxPeerCount = 65536;
  static constexpr std::chrono::seconds kDefaultIpLifetime{1};

  wire::UdpSocket& socket_;
  // The kernel's choice of the source, by the peer's IP.
  absl::flat_hash_map<uint32_t, uint32_t> default_ips_;
  TimePoint expiry_time_;
};

}  // namespace capsule::client
