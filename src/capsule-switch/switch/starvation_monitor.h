// A child process that tells the allocators when the switch is silent only for lack of a core.
//
// The kernel delays a thread that needs more than its share of a core. The monitor needs a small
// fraction of what the switch does and has a session, and so a share, of its own. It therefore runs
// on time without any privilege. See journal/K3-starved-switch.md.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <memory>
#include <string>

#include "fleet/fleet_file.h"
#include "switch/liveness_record.h"

namespace capsule::control {

class StarvationMonitor {
 public:
  // Forks, so this process must have one thread. The child ends with that thread.
  static absl::StatusOr<std::unique_ptr<StarvationMonitor>> Start(const Fleet& fleet,
                                                                  const SwitchConfig& config,
                                                                  const std::string& datagram_key);
  ~StarvationMonitor();
  StarvationMonitor(const StarvationMonitor&) = delete;
  StarvationMonitor& operator=(const StarvationMonitor&) = delete;

  LivenessRecord& record() { return record_; }

 private:
  explicit StarvationMonitor(LivenessRecord& record) : record_(record) {}

  LivenessRecord& record_;
  pid_t pid_ = -1;
};

}  // namespace capsule::control
