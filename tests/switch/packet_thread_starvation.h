// Emulates packet threads that wait for a core. No scheduling policy guarantees a long wait.
// The executable must be linked with --wrap=poll and --wrap=pread.
#pragma once

namespace capsule::control {

// While an instance exists, each packet thread of the process stops when it next sleeps, and its
// file in /proc shows it as runnable.
class PacketThreadStarvation {
 public:
  PacketThreadStarvation();
  ~PacketThreadStarvation();
  PacketThreadStarvation(const PacketThreadStarvation&) = delete;
  PacketThreadStarvation& operator=(const PacketThreadStarvation&) = delete;

  int CountStoppedThreads() const;
  // The threads stay stopped, and /proc shows their real state.
  void ReportThreadsAsBlocked();
};

}  // namespace capsule::control
