#include "replica/tenant_rewrite.h"

#include <vector>

#include "replica/tenant_keys.h"

namespace capsule::replica {
namespace {

constexpr size_t kRewriteBatchSize = 100;

// Returns false if `range` is outdated.
ResultTask<bool> RewriteRange(const store::KeyRange& range, const RecordRewrite& rewrite,
                              const BatchCommit& commit) {
  std::vector<store::Transaction> batches;
  size_t byte_count = 0;
  for (size_t record_count = 0; const auto& [key, value] : range.entries) {
    if (++record_count % kMaxTenantRecordsPerTurn == 0) co_await YieldToEventLoop();
    CAPSULE_CO_ASSIGN_OR_RETURN(auto record, ParseRecord<proto::TenantRecord>(key, value));
    if (!rewrite(key, record)) continue;
    if (batches.empty() || batches.back().puts.size() > kRewriteBatchSize ||
        byte_count > store::kMaxBatchBytes) {
      batches.push_back({key, value, MakeInvalidation(std::nullopt), {}});
      byte_count = 0;
    } else {
      batches.back().preconditions.push_back({key, value});
    }
    byte_count += 2 * value.size();
    batches.back().puts.push_back({key, record.SerializeAsString()});
  }
  for (store::Transaction& batch : batches) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const bool is_committed, co_await commit(std::move(batch)));
    if (!is_committed) co_return false;
  }
  co_return true;
}

}  // namespace

Task<absl::Status> RewriteTenantRecords(store::StoreClient& store, RecordRewrite rewrite,
                                        BatchCommit commit) {
  for (bool is_complete = false; !is_complete;) {
    const absl::StatusOr<store::KeyRange> range =
        co_await ReadPrefixThroughLog(store, kTenantKeyPrefix);
    if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
    CAPSULE_CO_ASSIGN_OR_RETURN(is_complete, co_await RewriteRange(*range, rewrite, commit));
  }
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
