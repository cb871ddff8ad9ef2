// Takes the time of a request from its ID (see requests/request_id.h).
#pragma once

#include "capsule/control.pb.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

// Returns a positive time. INVALID_ARGUMENT unless `request_id` is a version 7 UUID, and
// UNAVAILABLE if its time is ahead of `fleet_time_ms`.
absl::StatusOr<int64_t> CheckRequestId(std::string_view request_id, int64_t fleet_time_ms);

template <typename Request>
absl::StatusOr<int64_t> GetRequestTimeMs(const Request& request, int64_t fleet_time_ms) {
  return CheckRequestId(request.request_id(), fleet_time_ms);
}
// A held snapshot is the only copy of its contents, and earlier releases stored it under any ID. So
// a read of one accepts any ID, with the time 0.
absl::StatusOr<int64_t> GetRequestTimeMs(const proto::AccessMemoryRequest& request,
                                         int64_t fleet_time_ms);

// Deletes the keys in which earlier releases stored the times of other IDs. Start it once the store
// is initialized.
Task<void> DeleteStoredRequestTimes(store::StoreClient& store);

}  // namespace capsule::replica
