// The command line and the lifetime of a switch process.
#pragma once

#include <absl/status/statusor.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>

#include "capsule/address.h"
#include "dataplane/device_port.h"

namespace capsule::control {

using DeviceFactory =
    std::function<absl::StatusOr<std::unique_ptr<dataplane::DevicePort>>(Address data_address)>;

// Adds a switch's options to `app`, parses the arguments and runs the switch until SIGTERM or
// SIGINT. `open_device` may be empty. Returns the exit code.
int RunSwitchCommand(CLI::App& app, int argc, char** argv, const DeviceFactory& open_device = {});

}  // namespace capsule::control
