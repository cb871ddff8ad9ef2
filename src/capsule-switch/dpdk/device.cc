#include "dpdk/device.h"

#include <sched.h>

#include <bit>

#include "base/output_queue.h"
#include "base/status.h"

namespace capsule::dpdk {
namespace {

// The receive queue holds about 1 ms of frames at the highest rate.
constexpr uint16_t kDescriptorCount = 4096;
constexpr uint32_t kBufferCount = 3 * kDescriptorCount;
constexpr uint32_t kCachedBufferCount = 256;

// `result` is 0 or a negated errno value.
absl::Status CheckResult(int result, std::string_view action) {
  if (result >= 0) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "DPDK cannot {}: {}", action,
                   rte_strerror(-result));
}

// DPDK and its drivers log on the packet thread too.
void RedirectRuntimeLog() {
  cookie_io_functions_t functions{};
  functions.write = [](void* /*cookie*/, const char* bytes, size_t byte_count) {
    OutputQueue::GetStandardError().Append({bytes, byte_count});
    return static_cast<ssize_t>(byte_count);
  };
  rte_openlog_stream(fopencookie(nullptr, "w", functions));
}

absl::Status InitializeRuntime(const DeviceOptions& options) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  if (options.core && !CPU_ISSET(*options.core, &cores)) {
    return MakeInvalidArgument("this process may not run on core {}", *options.core);
  }
  std::vector<std::string> arguments = {
      "capsule", "--no-shconf", "--no-telemetry",
      fmt::format("--lcores=0@{}", options.core.value_or(sched_getcpu()))};
  if (options.name.starts_with("net_")) {
    arguments.insert(arguments.end(), {"--no-pci", "--vdev", options.name});
  } else {
    arguments.insert(arguments.end(), {"--allow", options.name});
  }
  arguments.insert(arguments.end(), options.eal_arguments.begin(), options.eal_arguments.end());
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = arguments[index].data();
  RedirectRuntimeLog();
  const int result = rte_eal_init(static_cast<int>(arguments.size()), pointers.data());
  // rte_eal_init pins its caller, and later threads would inherit that core.
  sched_setaffinity(0, sizeof(cores), &cores);
  return CheckResult(result < 0 ? -rte_errno : 0, fmt::format("start with '{}'", options.name));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Device>> Device::Open(const DeviceOptions& options) {
  CAPSULE_RETURN_IF_ERROR(InitializeRuntime(options));
  if (const int count = rte_eth_dev_count_avail(); count != 1) {
    return MakeInvalidArgument("DPDK found {} Ethernet ports for '{}', expected 1", count,
                               options.name);
  }
  std::unique_ptr<Device> device(
      new Device(rte_eth_find_next_owned_by(0, RTE_ETH_DEV_NO_OWNER), options.core));
  CAPSULE_RETURN_IF_ERROR(device->StartQueues());
  return device;
}

absl::Status Device::StartQueues() {
  const int numa_node = rte_eth_dev_socket_id(port_id_);
  pool_ = rte_pktmbuf_pool_create("frames", kBufferCount, kCachedBufferCount, 0,
                                  RTE_MBUF_DEFAULT_BUF_SIZE, numa_node);
  if (pool_ == nullptr) return CheckResult(-rte_errno, "allocate frame buffers");
  const rte_eth_conf configuration{};
  CAPSULE_RETURN_IF_ERROR(
      CheckResult(rte_eth_dev_configure(port_id_, 1, 1, &configuration), "configure the device"));
  uint16_t receive_count = kDescriptorCount;
  uint16_t send_count = kDescriptorCount;
  CAPSULE_RETURN_IF_ERROR(CheckResult(
      rte_eth_dev_adjust_nb_rx_tx_desc(port_id_, &receive_count, &send_count), "size the queues"));
  CAPSULE_RETURN_IF_ERROR(
      CheckResult(rte_eth_rx_queue_setup(port_id_, 0, receive_count, numa_node, nullptr, pool_),
                  "create the receive queue"));
  CAPSULE_RETURN_IF_ERROR(
      CheckResult(rte_eth_tx_queue_setup(port_id_, 0, send_count, numa_node, nullptr),
                  "create the send queue"));
  rte_ether_addr mac;
  CAPSULE_RETURN_IF_ERROR(CheckResult(rte_eth_macaddr_get(port_id_, &mac), "read the MAC address"));
  mac_ = std::bit_cast<MacAddress>(mac);
  return CheckResult(rte_eth_dev_start(port_id_), "start the device");
}

Device::~Device() {
  rte_eth_dev_stop(port_id_);
  rte_eth_dev_close(port_id_);
  rte_eal_cleanup();
}

void Device::AttachThread() const {
  if (core_) {
    cpu_set_t cores{};
    CPU_SET(*core_, &cores);
    sched_setaffinity(0, sizeof(cores), &cores);
  }
  // Gives the thread a cache of frame buffers.
  rte_thread_register();
}

bool Device::ReceiveBurst() {
  rte_pktmbuf_free_bulk(input_.data(), input_count_);
  input_count_ = rte_eth_rx_burst(port_id_, 0, input_.data(), input_.size());
  input_index_ = 0;
  return input_count_ > 0;
}

void Device::SendQueuedFrames() {
  if (output_count_ == 0) return;
  const size_t sent_count = rte_eth_tx_burst(port_id_, 0, output_.data(), output_count_);
  rte_pktmbuf_free_bulk(output_.data() + sent_count, output_count_ - sent_count);
  output_count_ = 0;
}

uint64_t Device::GetMissedFrameCount() const {
  rte_eth_stats statistics{};
  rte_eth_stats_get(port_id_, &statistics);
  return statistics.imissed;
}

}  // namespace capsule::dpdk
