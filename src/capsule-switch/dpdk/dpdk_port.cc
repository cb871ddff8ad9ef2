#include "dpdk/dpdk_port.h"

#include <unistd.h>

#include <atomic>
#include <cstring>

#include "dpdk/next_hop_cache.h"
#include "dpdk/tap_interface.h"
#include "pipeline/rate_limiter.h"
#include "switch_limits/limits.h"

namespace capsule::dpdk {
namespace {

// A frame for the kernel costs the packet thread a system call. ARP has a limit of its own, so that
// a flood of other frames cannot make the switch unreachable.
constexpr uint32_t kMaxKernelFramesPerS = 10'000;
// In each direction. It bounds a turn also if no frame is a capsule datagram.
constexpr size_t kMaxFramesPerTurn = 2048;

bool IsArpFrame(std::span<const std::byte> bytes) {
  return bytes.size() >= sizeof(rte_ether_hdr) &&
         ntohs(reinterpret_cast<const rte_ether_hdr*>(bytes.data())->ether_type) ==
             RTE_ETHER_TYPE_ARP;
}

class DpdkPort final : public dataplane::DevicePort {
 public:
  DpdkPort(std::unique_ptr<Device> device, FileDescriptor tap, Address data_address)
      : device_(std::move(device)), tap_(std::move(tap)), local_{device_->mac(), data_address} {}

  void AttachThread() override { device_->AttachThread(); }

  void Receive(wire::ReceiveBuffer& buffer) override {
    now_ = Clock::now();
    SendKernelOutput();
    for (size_t index = 0; index < kMaxFramesPerTurn && buffer.CanAddCopy(); ++index) {
      const std::span<const std::byte> bytes = device_->ReceiveFrame();
      if (bytes.empty()) break;
      HandleFrame(bytes, buffer);
    }
    if (now_ >= next_statistics_time_) {
      next_statistics_time_ = now_ + kStatisticsInterval;
      drop_count_ = device_->GetMissedFrameCount() + kernel_drop_count_;
    }
  }

  void Send(std::span<const wire::SendBuffer> buffers, wire::DatagramSink& socket_sink) override {
    for (const wire::SendBuffer& buffer : buffers) {
      if (buffer.empty()) continue;
      const MacAddress* next_hop = next_hops_.SelectNextHop(buffer.destination().ip, now_);
      if (next_hop == nullptr) {
        socket_sink.Send({&buffer, 1});
        continue;
      }
      for (size_t index = 0; index < buffer.datagram_count(); ++index) {
        const UdpFrame frame{local_, {*next_hop, buffer.destination()}, buffer.GetDatagram(index)};
        device_->QueueFrame(sizeof(FrameHeaders) + frame.payload.size(),
                            [&](std::byte* output) { WriteFrame(frame, output); });
      }
    }
    device_->SendQueuedFrames();
  }

  uint64_t GetDropCount() const override { return drop_count_; }

 private:
  void HandleFrame(std::span<const std::byte> bytes, wire::ReceiveBuffer& buffer) {
    const std::optional<UdpFrame> frame = ParseFrame(bytes);
    if (frame && frame->destination == local_ && frame->payload.size() <= kMaxDatagramBytes) {
      // The copy also aligns the payload's words.
      return buffer.AddCopy({frame->source.address, frame->payload, wire::TruncateTime(now_)});
    }
    pipeline::RateLimiter& limiter = IsArpFrame(bytes) ? arp_limiter_ : other_frame_limiter_;
    if (!limiter.TryAcquire(now_, kMaxKernelFramesPerS) ||
        write(tap_.get(), bytes.data(), bytes.size()) < 0) {
      ++kernel_drop_count_;
    }
  }

  void SendKernelOutput() {
    alignas(FrameHeaders) std::array<std::byte, Device::kMaxFrameBytes> bytes;
    for (size_t index = 0; index < kMaxFramesPerTurn; ++index) {
      const ssize_t size = read(tap_.get(), bytes.data(), bytes.size());
      if (size <= 0) break;
      const std::optional<UdpFrame> frame = ParseFrame(std::span(bytes).first(size));
      if (frame && frame->source == local_) {
        next_hops_.RecordNextHop(frame->destination.address.ip, frame->destination.mac, now_);
      }
      device_->QueueFrame(size,
                          [&](std::byte* output) { std::memcpy(output, bytes.data(), size); });
    }
    device_->SendQueuedFrames();
  }

  const std::unique_ptr<Device> device_;
  const FileDescriptor tap_;
  const FrameAddress local_;
  // Of the last Receive.
  TimePoint now_;
  NextHopCache next_hops_;
  pipeline::RateLimiter arp_limiter_;
  pipeline::RateLimiter other_frame_limiter_;
  uint64_t kernel_drop_count_ = 0;
  TimePoint next_statistics_time_;
  std::atomic<uint64_t> drop_count_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<dataplane::DevicePort>> OpenPort(const DeviceOptions& options,
                                                                const std::string& tap_name,
                                                                Address data_address) {
  CAPSULE_ASSIGN_OR_RETURN(std::unique_ptr<Device> device, Device::Open(options));
  CAPSULE_ASSIGN_OR_RETURN(FileDescriptor tap, AttachTapInterface(tap_name, device->mac()));
  return std::make_unique<DpdkPort>(std::move(device), std::move(tap), data_address);
}

}  // namespace capsule::dpdk
