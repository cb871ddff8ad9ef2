// Settings of the calling process.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <initializer_list>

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

// Blocks and returns SIGINT, SIGTERM and SIGHUP. Call it before any thread starts.
inline sigset_t BlockStopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace capsule
