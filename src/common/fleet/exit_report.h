// Tells the allocators that a switch process has ended, so that they need not wait for a timeout.
//
// The reporter binds the switch's node address, which is possible only while no switch runs there,
// and answers probes with an authenticated ExitReport. It is therefore safe to run at any time.
#pragma once

#include <absl/status/status.h>

#include <stop_token>

#include "base/timing.h"
#include "fleet/fleet_file.h"

namespace capsule {

// The name of a switch's child process, which a subreaper inherits when the switch is killed.
inline constexpr const char* kStarvationMonitorName = "capsule-monitor";

// How long a supervisor delays a restart or its own exit for a report. It covers one failover.
inline constexpr Duration kExitReportTimeout = std::chrono::seconds(1);

struct ExitReportOptions {
  SwitchConfig config;
  std::vector<Address> allocator_addresses;
  std::string datagram_key;
};

// Reads the switch secrets of `fleet`.
absl::StatusOr<ExitReportOptions> LoadExitReportOptions(const Fleet& fleet, SwitchId switch_id);

// Blocks until a leader has recorded the exit. DEADLINE_EXCEEDED at `deadline` or after a stop
// request, and FAILED_PRECONDITION while the switch runs. No switch can start during the call.
absl::Status ReportSwitchExit(const ExitReportOptions& options, TimePoint deadline,
                              const std::stop_token& stop_token = {});

// The message bus addresses.
std::vector<Address> ListAllocatorAddresses(const Fleet& fleet);

}  // namespace capsule
