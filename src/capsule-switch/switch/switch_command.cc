#include "switch/switch_command.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>
#include <filesystem>

#include "base/process.h"
#include "base/status.h"
#include "fleet/exit_report.h"
#include "fleet/fleet_file.h"
#include "fleet/logging.h"
#include "switch/starvation_monitor.h"
#include "switch/switch_node.h"
#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

void SuperviseMonitor(asio::steady_timer& timer, StarvationMonitor& monitor, char** argv) {
  constexpr Duration kCheckInterval = std::chrono::seconds(1);
  timer.expires_after(kCheckInterval);
  timer.async_wait([&timer, &monitor, argv](const std::error_code& error) {
    if (error) return;
    monitor.RestartIfEnded(argv);
    SuperviseMonitor(timer, monitor, argv);
  });
}

absl::Status RunSwitch(const std::filesystem::path& fleet_path, SwitchNode::Options options,
                       const DeviceFactory& open_device, char** argv) {
  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGINT, SIGTERM);
  signals.async_wait([&](const std::error_code& /*error*/, int signal_number) {
    spdlog::info("stopping on signal {}", signal_number);
    io_context.stop();
  });
  CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(fleet_path));
  CAPSULE_ASSIGN_OR_RETURN(const SwitchConfig config, fleet.FindSwitch(options.switch_id));
  CAPSULE_ASSIGN_OR_RETURN(const NodeSecrets secrets,
                           LoadNodeSecrets(fleet.secrets_directory, NodeRole::kSwitch));
  StarvationMonitor::RunIfRestarted(fleet, config, secrets.datagram_key);
  CAPSULE_ASSIGN_OR_RETURN(const auto monitor,
                           StarvationMonitor::Start(fleet, config, secrets.datagram_key));
  options.liveness_record = &monitor->record();
  options.node_address = config.node_address;
  options.packet_thread.address = config.data_address;
  options.packet_thread.public_address = config.public_data_address;
  options.allocator_addresses = ListAllocatorAddresses(fleet);
  std::unique_ptr<dataplane::DevicePort> device;
  if (open_device) {
    CAPSULE_ASSIGN_OR_RETURN(device, open_device(config.data_address));
  }
  options.packet_thread.device = device.get();
  CAPSULE_ASSIGN_OR_RETURN(const auto node, SwitchNode::Start(io_context, options, secrets));
  spdlog::info("incarnation {:x} receives capsules at {}", node->incarnation(),
               node->data_address().ToString());
  asio::steady_timer monitor_timer(io_context);
  SuperviseMonitor(monitor_timer, *monitor, argv);
  io_context.run();
  return absl::OkStatus();
}

absl::Status ReportExit(const std::filesystem::path& fleet_path, SwitchId switch_id) {
  CAPSULE_ASSIGN_OR_RETURN(const Fleet fleet, LoadFleet(fleet_path));
  CAPSULE_ASSIGN_OR_RETURN(const auto options, LoadExitReportOptions(fleet, switch_id));
  return ReportSwitchExit(options, Clock::now() + kExitReportTimeout);
}

}  // namespace

int RunSwitchCommand(CLI::App& app, int argc, char** argv, const DeviceFactory& open_device) {
  std::filesystem::path fleet_path;
  SwitchNode::Options options;
  app.add_option("--fleet", fleet_path, "The fleet file")->required();
  app.add_option("--id", options.switch_id, "This switch's ID in the fleet file")->required();
  uint32_t busy_poll_us = options.packet_thread.busy_poll_duration / std::chrono::microseconds(1);
  app.add_option(
         "--busy-poll-us", busy_poll_us,
         "Above 50,000 capsules/s, poll for this long after each batch instead of sleeping. "
         "0 saves CPU time and raises latency")
      ->capture_default_str()
      ->check(CLI::Range(0, 50'000));
  app.add_option("--load-file", options.load_file_path,
                 "Set by a launcher that balances cores: publish the capsule count in this file");
  bool reports_exit = false;
  app.add_flag("--report-exit", reports_exit,
               "Do not run the switch: tell the allocators that its process has ended. A "
               "supervisor runs this after each exit, before the restart");
  CLI11_PARSE(app, argc, argv);
  options.packet_thread.busy_poll_duration = std::chrono::microseconds(busy_poll_us);

  ReserveFileDescriptors();
  // Memory that returns to the kernel interrupts the packet thread, and faults in again for the
  // next move.
  mallopt(M_MMAP_THRESHOLD, kMaxHeapBufferBytes);
  mallopt(M_TRIM_THRESHOLD, kMaxIdleHeapBytes);
  StartLogging(fmt::format("switch-{}", options.switch_id));
  const absl::Status status = reports_exit ? ReportExit(fleet_path, options.switch_id)
                                           : RunSwitch(fleet_path, options, open_device, argv);
  if (!status.ok()) spdlog::error("{}", GetMessage(status));
  return status.ok() ? 0 : 1;
}

}  // namespace capsule::control
