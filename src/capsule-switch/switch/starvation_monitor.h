// A child process that tells the allocators when the switch is silent only for lack of a core,
// and when it has ended.
//
// The kernel delays a thread that needs more than its share of a core. The monitor has a real-time
// policy, and so depends on no share. Where that is refused, it still has a session of its own, and
// needs a small fraction of what the switch does. See journal/bugs/B702-starved-monitor.md.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <memory>
#include <string>

#include "base/file.h"
#include "fleet/fleet_file.h"
#include "switch/liveness_record.h"

namespace capsule::control {

class StarvationMonitor {
 public:
  // Forks, so this process must have one thread. The child outlives it by kEndReportDuration.
  static absl::StatusOr<std::unique_ptr<StarvationMonitor>> Start(const Fleet& fleet,
                                                                  const SwitchConfig& config,
                                                                  const std::string& datagram_key);
  // Returns unless RestartIfEnded has started this process, which then becomes the monitor.
  static void RunIfRestarted(const Fleet& fleet, const SwitchConfig& config,
                             const std::string& datagram_key);
  ~StarvationMonitor();
  StarvationMonitor(const StarvationMonitor&) = delete;
  StarvationMonitor& operator=(const StarvationMonitor&) = delete;

  LivenessRecord& record() { return record_; }

  // Replaces a monitor that has ended. A process with several threads cannot fork safely, so this
  // executes the program again with `argv`, its own arguments. Only on the thread that called
  // Start.
  void RestartIfEnded(char** argv);

 private:
  StarvationMonitor(FileDescriptor record_file, LivenessRecord& record)
      : record_file_(std::move(record_file)), record_(record) {}

  FileDescriptor record_file_;
  LivenessRecord& record_;
  pid_t pid_ = -1;
};

}  // namespace capsule::control
