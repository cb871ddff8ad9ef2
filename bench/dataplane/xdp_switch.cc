// The pipeline behind an AF_XDP socket on one end of a veth pair. journal/unbatched-traffic.md
// explains why a switch does not use it.
#include <linux/if_link.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>
#include <xdp/xsk.h>

#include <cstring>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "dataplane/servers.h"
#include "fleet/child_process.h"
#include "launcher/private_network.h"

namespace capsule::bench {
namespace {

constexpr uint32_t kClientIp = 0x0a000001;
constexpr Address kSwitchAddress = {0x0a000002, 7000};
constexpr uint32_t kRingSize = 4096;
constexpr uint32_t kFrameBytes = 2048;
constexpr uint32_t kFramesPerRound = 64;
// Puts the UDP payload of a received frame on an 8-byte boundary.
constexpr uint32_t kHeadroomBytes = 6;

struct [[gnu::packed]] FrameHeader {
  ether_header ethernet;
  iphdr ip;
  udphdr udp;
};

FrameHeader MakeFrameHeader(Address destination, size_t payload_size) {
  iphdr ip{};
  ip.version = 4;
  ip.ihl = sizeof(ip) / 4;
  ip.tot_len = htons(sizeof(ip) + sizeof(udphdr) + payload_size);
  ip.ttl = 64;
  ip.protocol = IPPROTO_UDP;
  ip.saddr = htonl(kSwitchAddress.ip);
  ip.daddr = htonl(destination.ip);
  const auto halves = std::bit_cast<std::array<uint16_t, sizeof(ip) / 2>>(ip);
  ip.check = ~(std::accumulate(halves.begin(), halves.end(), 0U) % 0xffff);
  udphdr udp{};
  udp.source = htons(kSwitchAddress.port);
  udp.dest = htons(destination.port);
  udp.len = htons(sizeof(udp) + payload_size);
  return {{{2, 0, 0, 0, 0, 1}, {2, 0, 0, 0, 0, 2}, htons(ETHERTYPE_IP)}, ip, udp};
}

class XdpSwitch final : public Server, wire::DatagramSink {
 public:
  explicit XdpSwitch(const Traffic& traffic) {
    pipeline_.memory().MakeResident();
    traffic.Install(pipeline_);
    const xsk_umem_config memory_config{kRingSize, kRingSize, kFrameBytes, kHeadroomBytes, 0};
    int error = xsk_umem__create(&umem_, frames_->bytes, sizeof(Frames), &fill_, &completion_,
                                 &memory_config);
    CAPSULE_CHECK(error == 0, "xsk_umem__create failed with {}", error);
    const xsk_socket_config config{
        kRingSize, kRingSize, {0}, XDP_FLAGS_DRV_MODE, XDP_USE_NEED_WAKEUP};
    error = xsk_socket__create(&socket_, "switch0", 0, umem_, &receive_, &transmit_, &config);
    CAPSULE_CHECK(error == 0, "xsk_socket__create failed with {}", error);
    for (uint32_t index = 0; index < kRingSize; ++index) Refill(index * kFrameBytes);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) ProcessFrames();
    });
  }
  ~XdpSwitch() override {
    thread_ = {};
    xsk_socket__delete(socket_);
    xsk_umem__delete(umem_);
  }
  Address GetAddress() const override { return kSwitchAddress; }

 private:
  // The first half receives and the second transmits.
  struct alignas(4096) Frames {
    std::byte bytes[2 * kRingSize * kFrameBytes];
  };

  void Refill(uint64_t offset) {
    uint32_t slot = 0;
    xsk_ring_prod__reserve(&fill_, 1, &slot);
    *xsk_ring_prod__fill_addr(&fill_, slot) = offset;
    xsk_ring_prod__submit(&fill_, 1);
  }

  void ProcessFrames() {
    uint32_t first = 0;
    const uint32_t count = xsk_ring_cons__peek(&receive_, kFramesPerRound, &first);
    if (count == 0) {
      pollfd request{xsk_socket__fd(socket_), POLLIN, 0};
      poll(&request, 1, 100);
      return;
    }
    std::array<wire::Datagram, kFramesPerRound> datagrams;
    for (uint32_t index = 0; index < count; ++index) {
      const xdp_desc& frame = *xsk_ring_cons__rx_desc(&receive_, first + index);
      if (frame.len < sizeof(FrameHeader)) continue;
      FrameHeader header;
      std::memcpy(&header, frames_->bytes + frame.addr, sizeof(header));
      datagrams[index] = {
          {ntohl(header.ip.saddr), ntohs(header.udp.source)},
          std::span(frames_->bytes + frame.addr, frame.len).subspan(sizeof(header))};
    }
    SetCurrentTime(pipeline_);
    pipeline_.Process(std::span(datagrams).first(count));
    for (uint32_t index = 0; index < count; ++index) {
      Refill(xsk_ring_cons__rx_desc(&receive_, first + index)->addr);
    }
    xsk_ring_cons__release(&receive_, count);
  }

  void Send(std::span<const wire::SendBuffer> buffers) override {
    uint32_t pending_count = 0;
    for (const wire::SendBuffer& buffer : buffers) {
      for (size_t index = 0; index < buffer.datagram_count(); ++index, ++pending_count) {
        const std::span<const std::byte> payload = buffer.GetDatagram(index);
        const FrameHeader header = MakeFrameHeader(buffer.destination(), payload.size());
        uint32_t slot = 0;
        CAPSULE_CHECK(xsk_ring_prod__reserve(&transmit_, 1, &slot) == 1, "the ring is full");
        const uint64_t offset = (kRingSize + slot % kRingSize) * kFrameBytes;
        std::memcpy(frames_->bytes + offset, &header, sizeof(header));
        std::ranges::copy(payload, frames_->bytes + offset + sizeof(header));
        *xsk_ring_prod__tx_desc(&transmit_, slot) = {
            offset, static_cast<uint32_t>(sizeof(header) + payload.size()), 0};
      }
    }
    xsk_ring_prod__submit(&transmit_, pending_count);
    // In copy mode the kernel transmits inside the system call, 32 frames at a time.
    while (sendto(xsk_socket__fd(socket_), nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 &&
           (errno == EAGAIN || errno == EBUSY)) {
      ReleaseCompletions();
    }
    ReleaseCompletions();
  }

  void ReleaseCompletions() {
    uint32_t first = 0;
    xsk_ring_cons__release(&completion_, xsk_ring_cons__peek(&completion_, kRingSize, &first));
  }

  const std::unique_ptr<Frames> frames_ = std::make_unique<Frames>();
  xsk_umem* umem_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod fill_{};
  xsk_ring_prod transmit_{};
  xsk_ring_cons completion_{};
  xsk_ring_cons receive_{};
  pipeline::Pipeline pipeline_{*this};
  std::jthread thread_;
};

}  // namespace

uint32_t CreateXdpNetwork() {
  const absl::Status status = EnterPrivateNetwork();
  CAPSULE_CHECK(status.ok(), "{}", GetMessage(status));
  // Without GSO on the clients' end, the kernel segments a batch before XDP sees it.
  constexpr const char* kScript = R"(
      ip link add client0 address 02:00:00:00:00:01 numtxqueues 1 numrxqueues 1 gso_max_segs 1 \
        type veth peer switch0 address 02:00:00:00:00:02 numtxqueues 1 numrxqueues 1
      ip address add 10.0.0.1/24 dev client0
      ip link set client0 up
      ip link set switch0 up
      ip neighbor add 10.0.0.2 lladdr 02:00:00:00:00:02 dev client0)";
  ProcessOptions options;
  options.arguments = {"sh", "-ec", kScript};
  const CommandResult result = RunCommand(options).value();
  CAPSULE_CHECK(result.exit_code == 0, "cannot create the veth pair: {}", result.output);
  return kClientIp;
}

std::unique_ptr<Server> StartXdpSwitch(const Traffic& traffic) {
  return std::make_unique<XdpSwitch>(traffic);
}

}  // namespace capsule::bench
