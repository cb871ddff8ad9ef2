#include "replica/request_times.h"

#include "allocator_limits/limits.h"
#include "replica/tenant_keys.h"
#include "requests/request_id.h"

namespace capsule::replica {
namespace {

constexpr char kStoredRequestTimePrefix[] = "capsule/custom-request-ids/";

}  // namespace

absl::StatusOr<int64_t> CheckRequestId(std::string_view request_id, int64_t fleet_time_ms) {
  const std::optional<int64_t> time_ms = requests::ParseRequestTime(request_id);
  if (!time_ms) {
    return MakeInvalidArgument(
        "request_id '{}' is not a version 7 UUID; get one from `capsule request-id`, "
        "Client::FetchRequestId or client.fetch_request_id()",
        request_id);
  }
  const int64_t lead_ms = *time_ms - fleet_time_ms;
  if (lead_ms <= kMaxClockLeadMs) return std::max<int64_t>(*time_ms, 1);
  return MakeError(absl::StatusCode::kUnavailable,
                   "the time in request_id is {} ms ahead of the fleet's clock; correct the host's "
                   "clock, or let the Client generate the ID",
                   lead_ms);
}

absl::StatusOr<int64_t> GetRequestTimeMs(const proto::AccessMemoryRequest& request,
                                         int64_t fleet_time_ms) {
  if (request.stored_snapshot() && !requests::ParseRequestTime(request.request_id())) return 0;
  return CheckRequestId(request.request_id(), fleet_time_ms);
}

Task<void> DeleteStoredRequestTimes(store::StoreClient& store) {
  while (true) {
    const absl::StatusOr<store::KeyRange> range =
        co_await ReadPrefix(store, kStoredRequestTimePrefix);
    if (range.ok() && range->entries.empty()) co_return;
    const store::ReadResult version = co_await ReadKey(store, kVersionKey);
    if (range.ok() && version.ok()) {
      store::Transaction transaction{kVersionKey, *version, {MakeNewVersion()}, {}};
      for (const store::KeyValue& entry : range->entries) {
        if (transaction.deletes.size() < allocator::kMaxTransactionKeys)
          transaction.deletes.push_back(entry.key);
      }
      co_await Commit(store, transaction);
    }
    co_await SleepFor(kTenantCacheLeaseWait);
  }
}

}  // namespace capsule::replica
