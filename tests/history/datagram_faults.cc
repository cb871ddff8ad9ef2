#include "history/datagram_faults.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/file.h"
#include "base/status.h"
#include "history/packet_filter.h"

namespace capsule::history {
namespace {

// Values of the DSCP field. nftables marks the packets that it will drop before the capture sees
// them.
constexpr uint8_t kDroppedMark = 1;
constexpr uint8_t kCopyMark = 2;
constexpr int kDscpShift = 2;

constexpr uint32_t kDroppedPercent = 2;
constexpr uint32_t kDuplicatedPercent = 3;
constexpr Micros kMaxShortDelay = 50 * kMillisecond;
// Longer than a channel's timeout.
constexpr Micros kMaxLongDelay = 1500 * kMillisecond;

struct Headers {
  iphdr ip;
  udphdr udp;
};
using Packet = std::vector<std::byte>;

class PacketRepeater {
 public:
  explicit PacketRepeater(Recording& recording)
      : recording_(recording), random_(recording.MakeRandom()) {}

  bool IsOpen() const { return capture_socket_.is_open() && send_socket_.is_open(); }

  void Run(const std::stop_token& stop) {
    Packet buffer(IP_MAXPACKET);
    while (!stop.stop_requested()) {
      const ssize_t size = recv(capture_socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size >= ssize_t{sizeof(Headers)}) {
        ScheduleCopies(Packet(buffer.begin(), buffer.begin() + size));
      } else {
        pollfd descriptor = {capture_socket_.get(), POLLIN, 0};
        poll(&descriptor, 1, 1);
      }
      while (!schedule_.empty() && schedule_.begin()->first <= recording_.GetTime()) {
        SendPacket(schedule_.extract(schedule_.begin()).mapped());
      }
    }
    recording_.Append(&History::datagram_faults, counts_);
  }

 private:
  void ScheduleCopies(Packet packet) {
    Headers headers;
    std::memcpy(&headers, packet.data(), sizeof(headers));
    const uint8_t mark = headers.ip.tos >> kDscpShift;
    if (headers.ip.protocol != IPPROTO_UDP || mark == kCopyMark) return;
    headers.ip.tos = kCopyMark << kDscpShift;
    // Loopback leaves the checksum incomplete. 0 means that there is none.
    headers.udp.check = 0;
    std::memcpy(packet.data(), &headers, sizeof(headers));
    const Micros now = recording_.GetTime();
    const Micros delay =
        DrawIndex(random_, DrawIndex(random_, 4) == 0 ? kMaxLongDelay : kMaxShortDelay);
    if (mark == kDroppedMark) {
      ++counts_.dropped_count;
      if (DrawIndex(random_, 2) == 0) schedule_.emplace(now + delay, packet);
    }
    if (DrawIndex(random_, 100) >= kDuplicatedPercent) return;
    // A packet of the archive has its first copy at any later time of the run.
    const uint32_t choice = DrawIndex(random_, 3);
    if (choice == 0) {
      archive_.push_back(packet);
      packet = archive_[DrawIndex(random_, archive_.size())];
    }
    schedule_.emplace(choice == 1 ? now + delay : now, std::move(packet));
  }

  void SendPacket(const Packet& packet) {
    sockaddr_in address = {.sin_family = AF_INET, .sin_port = 0, .sin_addr = {}, .sin_zero = {}};
    std::memcpy(&address.sin_addr, &packet[offsetof(iphdr, daddr)], sizeof(address.sin_addr));
    counts_.copied_count +=
        sendto(send_socket_.get(), packet.data(), packet.size(), 0,
               reinterpret_cast<const sockaddr*>(&address), sizeof(address)) > 0;
  }

  Recording& recording_;
  std::mt19937_64 random_;
  FileDescriptor capture_socket_{socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, htons(ETH_P_IP))};
  // Sends with the source address of the original.
  FileDescriptor send_socket_{socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_RAW)};
  std::multimap<Micros, Packet> schedule_;
  std::vector<Packet> archive_;
  DatagramFaultCounts counts_;
};

}  // namespace

absl::StatusOr<std::jthread> StartDatagramFaults(Recording& recording) {
  // The capture then sees each datagram of a segmentation-offloaded send by itself.
  CAPSULE_RETURN_IF_ERROR(
      RunNetworkCommand({"ip", "link", "set", "lo", "gso_max_segs", "1"}).status());
  if (recording.workload().datagram_faults == DatagramFaults::kDuplicationAndLoss) {
    const std::string rules = fmt::format(R"(table ip datagram_faults {{
          chain mark_packets {{
            type filter hook output priority 0
            ip protocol udp ip dscp != {0} numgen random mod 100 < {1} ip dscp set {2}
          }}
          chain drop_packets {{
            type filter hook input priority 0
            ip dscp {2} drop
          }}
        }})",
                                          kCopyMark, kDroppedPercent, kDroppedMark);
    CAPSULE_RETURN_IF_ERROR(RunNetworkCommand({"nft", rules}).status());
  }
  auto repeater = std::make_unique<PacketRepeater>(recording);
  if (!repeater->IsOpen()) return absl::UnimplementedError("the kernel refuses a raw socket");
  return std::jthread(
      [repeater = std::move(repeater)](const std::stop_token& stop) { repeater->Run(stop); });
}

}  // namespace capsule::history
