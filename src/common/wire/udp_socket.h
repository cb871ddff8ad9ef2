// A batched UDP socket: sendmmsg with segmentation offload (GSO), recvmmsg with coalescing (GRO).
#pragma once

#include <absl/status/statusor.h>
#include <linux/filter.h>
#include <poll.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "base/send_admission.h"
#include "base/timing.h"
#include "capsule/address.h"
#include "wire/receive_buffer.h"
#include "wire/send_buffer.h"

namespace capsule::wire {

// Returns false if none of `requests` had an event within `timeout`.
bool WaitForEvents(std::span<pollfd> requests, Duration timeout);

// With kShared, sockets of one user may bind one port and the kernel spreads the senders over them.
enum class PortSharing { kExclusive, kShared };

// Thread-safe, given one ReceiveBuffer per thread. Only WaitUntilReadable blocks.
class UdpSocket final : public DatagramSink {
 public:
  // Port 0 picks a free port, and IP 0 listens on every interface.
  static absl::StatusOr<std::unique_ptr<UdpSocket>> Bind(
      Address address, PortSharing sharing = PortSharing::kExclusive);

  // A closed socket, for JoinPort.
  UdpSocket() = default;
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket() override;

  // Opens this closed socket on the address of `owner`, where a Bind with kExclusive still fails.
  // Returns false, and stays closed, if the kernel refuses. Not thread-safe.
  bool JoinPort(UdpSocket& owner);
  // After a JoinPort: `filter` maps each UDP payload to the socket that receives it, numbered from
  // 0 in the order of opening. Without one, the kernel spreads the senders over the sockets.
  // Returns false if the kernel refuses.
  bool SetPortFilter(std::span<const sock_filter> filter);

  // Received datagrams get their arrival_time_ns from now on.
  void EnableArrivalTimes() const;
  // For ReceiveBuffer::FindLocalIp.
  void EnableLocalIps() const;

  // Sends each buffer to its destination. Falls back to single datagrams on routes without GSO.
  void Send(std::span<const SendBuffer> buffers) override;
  void Send(const SendBuffer& buffer) { Send({&buffer, 1}); }
  // Sends arbitrary bytes as one datagram. With `source_ip` 0, the kernel chooses the source.
  void SendDatagram(const Datagram& datagram, uint32_t source_ip = 0);

  // Returns the queued datagrams, or none. They stay valid until `buffer` is used again.
  std::span<const Datagram> Receive(ReceiveBuffer& buffer);

  // Returns false if nothing arrived within `timeout`.
  bool WaitUntilReadable(Duration timeout) const;

  // For poll and epoll.
  int descriptor() const { return descriptor_; }
  Address local_address() const { return local_address_; }
  // The datagrams that the kernel or the SendAdmission refused.
  uint64_t send_failure_count() const { return send_failure_count_; }
  // The messages that the kernel dropped because the receive queue was full.
  uint64_t GetReceiveDropCount() const;

  // In bytes of kernel memory, which is about 800 for a small datagram.
  struct QueueUsage {
    uint32_t used_bytes;
    uint32_t capacity_bytes;
  };
  QueueUsage GetReceiveQueueUsage() const;

 private:
  // Returns false, and sets errno, on failure.
  bool Open(Address address, PortSharing sharing);

  int descriptor_ = -1;
  Address local_address_;
  // Present while the socket is open.
  std::optional<SendAdmission> admission_;
  std::atomic<uint64_t> send_failure_count_ = 0;
};

}  // namespace capsule::wire
