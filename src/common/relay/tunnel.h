// Carries the bytes of a link over UDP, between a tenant's own relay and a switch's data port, for
// the lanes that were in use when TCP stopped. At either end the Link has one socket of a Unix
// socket pair, and the tunnel has the other. docs/agent.md has the protocol.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/file.h"
#include "capsule/limits.h"
#include "lane/connection.h"
#include "relay/segment_stream.h"

namespace capsule::relay {

using TicketSecret = decltype(lane::Ticket::secret);

struct TunnelHeader {
  static constexpr uint32_t kMagic = 0x54504143;  // "CAPT"

  enum class Type : uint32_t {
    // From the relay, until the first kSegment. The body lists the TicketSecrets of its lanes.
    kRequest = 1,
    kSegment = 2,
    // From the switch: it has none of those lanes, or no such tunnel.
    kRefusal = 3,
  };

  uint32_t magic = kMagic;
  Type type = Type::kSegment;
  // Random. Each side's shows that the other receives its datagrams.
  uint64_t relay_id = 0;
  uint64_t switch_id = 0;
  SegmentHeader segment{};
};
static_assert(sizeof(TunnelHeader) == 48);

inline constexpr size_t kMaxTunnelBodyBytes = kMaxDatagramBytes - sizeof(TunnelHeader);

struct TunnelDatagram {
  TunnelHeader header;
  std::span<const std::byte> body;
};

std::optional<TunnelDatagram> ParseTunnelDatagram(std::span<const std::byte> bytes);

// The part that both ends have. No method blocks. Not thread-safe.
class Tunnel {
 public:
  using Sender = absl::FunctionRef<void(std::span<const std::byte> datagram)>;

  // Sets `link_socket`, which is closed if descriptors are lacking.
  Tunnel(FileDescriptor& link_socket, TimePoint now);

  // Requires a kSegment of this tunnel.
  void Receive(const TunnelDatagram& datagram, TimePoint now);
  // Passes the input to the link and the link's output to `send`, under the IDs of `header`. It
  // calls Close once the link has closed its socket, or after kLinkTimeout without a Receive.
  void Send(TunnelHeader header, TimePoint now, Sender send);
  // The link reads the end of its stream.
  void Close();
  bool is_closed() const { return is_closed_; }

  // After each edge of this descriptor, Send needs a call of RecordLinkOutput.
  const FileDescriptor& socket() const { return socket_; }
  void RecordLinkOutput() { has_link_output_ = true; }
  // When Send must be called next, unless a datagram or output arrives.
  TimePoint GetSendTime() const;
  // Whether the peer may lack some of the link's output.
  bool HasOutput() const { return !is_closed_ && (has_link_output_ || stream_.HasOutput()); }

 private:
  FileDescriptor socket_;
  SegmentStream stream_;
  TimePoint receive_time_;
  bool has_link_output_ = true;
  bool is_closed_ = false;
};

// The relay's end, with a UDP socket of its own. It ignores ICMP errors, which a firewall can send.
// No method but Linger blocks. Not thread-safe.
class TunnelClient {
 public:
  struct Options {
    // A result of wire::PackAddress.
    Word switch_address = 0;
    // Those that fit a datagram are used.
    std::vector<TicketSecret> secrets;
    // As for ConnectFrom.
    uint32_t source_ip = 0;
  };

  // Sets `link_socket` as Tunnel does.
  TunnelClient(Options options, FileDescriptor& link_socket, TimePoint now);

  // Call it after each send of the link, at GetSendTime, and when `descriptor` is readable.
  void Serve(TimePoint now);
  TimePoint GetSendTime() const;
  int descriptor() const { return socket_.get(); }
  // Serves until the switch has all output, or until `deadline`.
  void Linger(TimePoint deadline);

 private:
  void ReceiveDatagrams(TimePoint now);

  const Options options_;
  const FileDescriptor socket_;
  Tunnel tunnel_;
  // A kRequest until the switch has answered.
  TunnelHeader header_{.type = TunnelHeader::Type::kRequest};
  TimePoint request_time_;
  int request_count_ = 0;
};

}  // namespace capsule::relay
