// The read-only HTTP interface of an allocator replica: metrics, health and the dashboard.
//
// On a loopback address it is plain HTTP for local programs. On any other it is HTTPS, and
// everything but the health checks needs the monitor password.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "capsule/address.h"
#include "monitor/fleet_view.h"
#include "security/secrets.h"

namespace capsule::monitor {

// The control API of this replica, as the operator. Called on HTTP threads; the calls may block.
struct FleetSource {
  std::function<std::shared_ptr<const FleetView>()> get_view;
  std::function<absl::StatusOr<proto::AllocationList>(const proto::ListAllocationsRequest&)>
      list_allocations;
  std::function<absl::StatusOr<proto::Allocation>(const proto::GetAllocationRequest&)>
      get_allocation;
};

// The password of the HTTP user "monitor". It gives no access to the control API.
std::string DeriveMonitorPassword(const AllocatorSecrets& secrets);

class MonitorServer {
 public:
  // Serves on its own threads. Fails when `address` is in use.
  static absl::StatusOr<std::unique_ptr<MonitorServer>> Start(Address address,
                                                              const TlsIdentity& tls,
                                                              const std::string& password,
                                                              FleetSource source);

  // Waits for requests in progress, so `source` must still answer.
  virtual ~MonitorServer() = default;
};

}  // namespace capsule::monitor
