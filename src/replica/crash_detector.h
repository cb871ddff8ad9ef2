// Reports at once when another replica's process has ended. The evidence is a closed bus
// connection, and then a refused connection attempt. A host that is paused, cut off or without
// power refuses nothing, and is left to the election timeout.
#pragma once

#include <functional>
#include <map>

#include "replica/cell_host.h"

namespace capsule::replica {

// Thread of the bus only.
class CrashDetector {
 public:
  CrashDetector(asio::io_context& io_context, const Fleet& fleet, MessageBus& bus,
                std::function<void(uint32_t replica_id)> on_crash);

  void RecordHeartbeat(uint32_t replica_id) {
    connection_start_times_.try_emplace(replica_id, Clock::now());
  }

 private:
  void CheckConnections();
  void ReportIfRefused(const AllocatorConfig& replica);

  asio::io_context& io_context_;
  const Fleet& fleet_;
  MessageBus& bus_;
  const std::function<void(uint32_t)> on_crash_;
  // By replica ID: the first heartbeat since the connection was last found closed.
  std::map<uint32_t, TimePoint> connection_start_times_;
};

}  // namespace capsule::replica
