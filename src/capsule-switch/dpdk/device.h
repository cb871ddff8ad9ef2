// The DPDK runtime and its one Ethernet device, with one queue in each direction.
#pragma once

#include <absl/status/statusor.h>
#include <rte_ethdev.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "dpdk/frame.h"

namespace capsule::dpdk {

struct DeviceOptions {
  // A PCI address, or a virtual device such as "net_memif0". Driver arguments follow a comma.
  std::string name;
  // The core of the thread that calls AttachThread. Without it, the kernel places that thread.
  std::optional<uint32_t> core{};
  // Passed to rte_eal_init.
  std::vector<std::string> eal_arguments{};
};

// Only the thread that called AttachThread may receive and send.
class Device {
 public:
  static constexpr size_t kBurstSize = 128;
  static constexpr size_t kMaxFrameBytes = RTE_MBUF_DEFAULT_DATAROOM;

  // Probes no other device. A process can call it only once.
  static absl::StatusOr<std::unique_ptr<Device>> Open(const DeviceOptions& options);
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;
  ~Device();

  void AttachThread() const;

  // Returns the next frame, which is valid until the next call, or no bytes.
  std::span<const std::byte> ReceiveFrame() {
    if (input_index_ == input_count_ && !ReceiveBurst()) return {};
    const rte_mbuf* frame = input_[input_index_++];
    return {rte_pktmbuf_mtod(frame, const std::byte*), frame->data_len};
  }

  // Queues a frame that `write_frame(output)` fills. Requires size <= kMaxFrameBytes.
  template <typename Function>
  void QueueFrame(size_t size, Function write_frame) {
    rte_mbuf* frame = rte_pktmbuf_alloc(pool_);
    if (frame == nullptr) return;
    frame->pkt_len = frame->data_len = size;
    write_frame(rte_pktmbuf_mtod(frame, std::byte*));
    output_[output_count_++] = frame;
    if (output_count_ == output_.size()) SendQueuedFrames();
  }
  // Drops the frames that do not fit the device's queue, as a full socket does.
  void SendQueuedFrames();

  const MacAddress& mac() const { return mac_; }
  // The frames that arrived at a full receive queue.
  uint64_t GetMissedFrameCount() const;

 private:
  Device(uint16_t port_id, std::optional<uint32_t> core) : port_id_(port_id), core_(core) {}

  absl::Status StartQueues();
  // Frees the previous burst. Returns false if the device has no frame.
  bool ReceiveBurst();

  const uint16_t port_id_;
  const std::optional<uint32_t> core_;
  MacAddress mac_ = {};
  rte_mempool* pool_ = nullptr;
  std::array<rte_mbuf*, kBurstSize> input_ = {};
  size_t input_count_ = 0;
  size_t input_index_ = 0;
  std::array<rte_mbuf*, kBurstSize> output_ = {};
  size_t output_count_ = 0;
};

}  // namespace capsule::dpdk
