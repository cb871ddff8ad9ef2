// The gRPC Control service. Front-end threads own the connections, check each call's credential and
// rate, and serve the watches. The handlers of the other calls are coroutines on the main thread.
#pragma once

#include <deque>

#include "net/event_loop.h"
#include "replica/allocation_api.h"
#include "replica/audit_log.h"
#include "replica/fleet_clock.h"
#include "replica/fleet_observer.h"
#include "replica/operator_api.h"

namespace capsule::replica {

// Everything here must outlive the server.
struct ControlServerParts {
  asio::io_context& main_context;
  std::deque<EventLoop>& front_end_loops;
  // Serializes the large responses.
  asio::thread_pool& pool;
  const AllocatorSecrets& secrets;
  const LedgerRouter& router;
  TenantDirectory& tenants;
  AllocationMirror& mirror;
  AllocationApi& allocation_api;
  OperatorApi& operator_api;
  FleetObserver& observer;
  AuditLog& audit_log;
  const Fleet& fleet;
  FleetClock& clock;
};

// Serves on `address` until the process ends. Fails when the address is in use. The returned
// function makes clients take their new calls to another replica.
absl::StatusOr<std::function<void()>> StartControlServer(Address address, const TlsIdentity& tls,
                                                         ControlServerParts parts);

}  // namespace capsule::replica
