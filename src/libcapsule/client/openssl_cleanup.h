// Ends the threads that use OpenSSL before its exit handler frees their state. That handler exists
// only in a program that initialized OpenSSL before it loaded this library.
#pragma once

#include <functional>

#include "base/fork.h"

namespace capsule::client {

// While it exists, OpenSSL's cleanup calls `request_stop`, and waits a bounded time for the
// destructor.
class OpenSslCleanupGuard {
 public:
  // `request_stop` must not block, and may run several times.
  explicit OpenSslCleanupGuard(std::function<void()> request_stop);
  OpenSslCleanupGuard(const OpenSslCleanupGuard&) = delete;
  OpenSslCleanupGuard& operator=(const OpenSslCleanupGuard&) = delete;
  ~OpenSslCleanupGuard();

 private:
  // Returns false if this process has no guard.
  static bool RequestStops();
  static void WaitForGuards();

  const ProcessOwner owner_;
  const std::function<void()> request_stop_;
};

}  // namespace capsule::client
