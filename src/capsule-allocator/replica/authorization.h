// Decides what the holder of a credential may do, from the tenant records of the main thread.
#pragma once

#include <memory>

#include "replica/allocation_api.h"
#include "replica/credentials.h"
#include "replica/watch_stream.h"

namespace capsule::replica {

// Main thread only. UNAUTHENTICATED if the tenant is gone, or if its credential has been rotated
// and `accepts_revoked` is false.
ResultTask<Caller> Authenticate(TenantDirectory& tenants, Identity identity, TimePoint deadline,
                                bool accepts_revoked = false);

// Everything here must outlive the grants.
struct WatchGrantParts {
  asio::io_context& main_context;
  TenantDirectory& tenants;
  AllocationApi& allocation_api;
  AllocationMirror& mirror;
};

// Main thread only, but the grant is for a front-end thread. On success the mirror's table has
// every change that was acknowledged before the call.
ResultTask<std::unique_ptr<WatchGrant>> GrantWatch(WatchGrantParts parts, Identity identity,
                                                   proto::ListAllocationsRequest request,
                                                   TimePoint deadline);

}  // namespace capsule::replica
