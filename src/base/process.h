// Settings of the calling process.
#pragma once

#include <sys/resource.h>

#include <csignal>
#include <initializer_list>

namespace capsule {

// Raises the soft limit on open files to the hard limit. Children inherit it.
inline void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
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
