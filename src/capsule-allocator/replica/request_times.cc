#include "replica/request_times.h"

#include "allocator_limits/limits.h"
#include "capsule/store.pb.h"
#include "requests/request_id.h"

namespace capsule::replica {

std::string GetCustomIdBucketKey(uint32_t tenant_id, uint32_t bucket_index) {
  return fmt::format("capsule/custom-request-ids/{}/{}", tenant_id, bucket_index);
}

ResultTask<int64_t> RequestTimes::Resolve(uint32_t tenant_id, std::string request_id,
                                          TimePoint deadline) {
  if (const std::optional<int64_t> time_ms = requests::ParseRequestTime(request_id)) {
    const int64_t lead_ms = *time_ms - clock_.GetTimeMs();
    if (lead_ms <= kMaxClockLeadMs) co_return std::max<int64_t>(*time_ms, 1);
    co_return MakeError(absl::StatusCode::kUnavailable,
                        "the time in request_id is {} ms ahead of the fleet's clock; correct the "
                        "host's clock, or let the Client generate the ID",
                        lead_ms);
  }
  if (!is_started_) co_return MakeStoreStartingError();
  const Semaphore::Permit permit =
      co_await locks_.try_emplace(tenant_id, 1).first->second.Acquire();
  const uint64_t digest = requests::ComputeDigest(request_id);
  const auto bucket_index = static_cast<uint32_t>(digest / 2 % kCustomIdBucketCount);
  co_return co_await FindOrAddCustomId(GetCustomIdBucketKey(tenant_id, bucket_index), digest,
                                       deadline);
}

ResultTask<int64_t> RequestTimes::FindOrAddCustomId(std::string key, uint64_t digest,
                                                    TimePoint deadline) {
  while (true) {
    store::Transaction transaction;
    transaction.guard_key = key;
    CAPSULE_CO_ASSIGN_OR_RETURN(transaction.expected_value,
                                co_await ReadKeyUntil(store_, key, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(auto bucket, ParseRecord<proto::CustomRequestIds>(
                                                 key, transaction.expected_value.value_or("")));
    const auto found = bucket.times_ms().find(digest);
    if (found != bucket.times_ms().end()) co_return found->second;
    if (bucket.times_ms_size() >= kMaxCustomIdsPerBucket) {
      co_return MakeInvalidArgument(
          "the caller has reached its limit of about 15,000 custom request IDs; leave request_id "
          "to the client library, or use a version 7 UUID");
    }
    const int64_t time_ms = (*bucket.mutable_times_ms())[digest] = clock_.GetTimeMs();
    transaction.puts.push_back({key, bucket.SerializeAsString()});
    const store::CommitResult result = co_await Commit(store_, transaction);
    if (result.outcome == store::CommitOutcome::kCommitted) co_return time_ms;
  }
}

}  // namespace capsule::replica
