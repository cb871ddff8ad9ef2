#include "client/openssl_cleanup.h"

#include <openssl/crypto.h>

#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "client_limits/limits.h"

namespace capsule::client {
namespace {

struct GuardTable {
  ForkSafeMutex mutex;
  std::set<const OpenSslCleanupGuard*> guards;
  bool has_handler = false;
};

GuardTable& GetGuardTable() {
  static GuardTable& table = *new GuardTable;
  return table;
}

}  // namespace

OpenSslCleanupGuard::OpenSslCleanupGuard(std::function<void()> request_stop)
    : request_stop_(std::move(request_stop)) {
  GuardTable& table = GetGuardTable();
  const std::scoped_lock lock(table.mutex);
  table.guards.insert(this);
  if (!std::exchange(table.has_handler, true)) OPENSSL_atexit(WaitForGuards);
}

OpenSslCleanupGuard::~OpenSslCleanupGuard() {
  GuardTable& table = GetGuardTable();
  const std::scoped_lock lock(table.mutex);
  table.guards.erase(this);
}

bool OpenSslCleanupGuard::RequestStops() {
  GuardTable& table = GetGuardTable();
  const std::scoped_lock lock(table.mutex);
  bool has_guard = false;
  for (const OpenSslCleanupGuard* guard : table.guards) {
    if (guard->owner_.IsInherited()) continue;
    guard->request_stop_();
    has_guard = true;
  }
  return has_guard;
}

void OpenSslCleanupGuard::WaitForGuards() {
  if (AreGuardedThreadsStopped()) return;
  const TimePoint deadline = Clock::now() + kExitStopTimeout;
  while (RequestStops() && Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace capsule::client
