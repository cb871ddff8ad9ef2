// Settings of the calling process.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

namespace capsule {

// Raises the soft limit on open files to the hard limit, and enlarges the kernel's descriptor
// table. Otherwise the table doubles on demand, which blocks a call such as accept() for 20 to 50
// ms once the process has a second thread.
inline void ReserveFileDescriptors() {
  constexpr rlim_t kTableSize = 8192;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const int last = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_max, kTableSize) - 1);
  if (last >= 0) close(last);
}

// SIGINT and SIGTERM, and SIGHUP unless the process was started to ignore it, as by nohup.
inline std::vector<int> ListStopSignals() {
  struct sigaction action = {};
  sigaction(SIGHUP, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return {SIGINT, SIGTERM};
  return {SIGINT, SIGTERM, SIGHUP};
}

// Blocks and returns the stop signals, and ignores SIGPIPE. Call it before any thread starts.
inline sigset_t BlockStopSignals() {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : ListStopSignals()) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace capsule
