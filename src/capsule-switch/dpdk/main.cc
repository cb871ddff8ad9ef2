// capsule-switch-dpdk: a switch whose data address is on a DPDK device.
#include "dpdk/dpdk_port.h"
#include "switch/switch_command.h"

int main(int argc, char** argv) {
  CLI::App app("Runs one switch of a Capsule fleet on a DPDK device until SIGTERM or SIGINT.",
               "capsule-switch-dpdk");
  capsule::dpdk::DeviceOptions options;
  std::string tap_name;
  app.add_option("--device", options.name, "A PCI address, or a virtual device such as net_memif0")
      ->required();
  app.add_option("--tap", tap_name, "The TAP interface that has this switch's data address")
      ->required();
  app.add_option("--core", options.core, "Pin the packet thread, which never sleeps, to this core");
  app.add_option("eal-arguments", options.eal_arguments, "After --: options for DPDK's runtime");
  return capsule::control::RunSwitchCommand(app, argc, argv, [&](capsule::Address data_address) {
    return capsule::dpdk::OpenPort(options, tap_name, data_address);
  });
}
