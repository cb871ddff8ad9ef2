#include "capsule/services/cache.h"

#include "base/status.h"
#include "c_api/operation_table.h"

// NOLINTNEXTLINE(readability-identifier-naming)
struct capsule_cache {
  std::shared_ptr<capsule::services::Cache> cache;
};

namespace capsule::c_api {
namespace {

using services::Cache;

capsule_error* StartCacheSteps(capsule_cache* cache, capsule_channel* channel,
                               absl::StatusOr<services::CacheOperation> steps, uint64_t tag) {
  if (!steps.ok()) return ToError(steps.status());
  return channel->table.Start(tag, cache->cache->GetAllocation().GetId(), *std::move(steps));
}

capsule_error* StartCacheWrite(capsule_cache* cache, capsule_channel* channel, std::string_view key,
                               std::optional<std::string_view> value, int64_t ttl_ms,
                               uint64_t tag) {
  return StartCacheSteps(cache, channel,
                         cache->cache->PrepareWrite(key, value, std::chrono::milliseconds(ttl_ms)),
                         tag);
}

}  // namespace

extern "C" {

capsule_error* capsule_cache_open(const capsule_allocation* allocation, capsule_cache** cache) {
  return StoreHandle(MakeShared(Cache::Open(allocation->allocation)), cache);
}

void capsule_cache_destroy(capsule_cache* cache) { delete cache; }

capsule_error* capsule_cache_submit_get(capsule_cache* cache, capsule_channel* channel,
                                        const char* key, size_t key_size, uint64_t tag) {
  return StartCacheSteps(cache, channel, cache->cache->PrepareRead({key, key_size}), tag);
}

capsule_error* capsule_cache_submit_put(capsule_cache* cache, capsule_channel* channel,
                                        const char* key, size_t key_size, const char* value,
                                        size_t value_size, int64_t ttl_ms, uint64_t tag) {
  return StartCacheWrite(cache, channel, {key, key_size}, std::string_view(value, value_size),
                         ttl_ms, tag);
}

capsule_error* capsule_cache_submit_delete(capsule_cache* cache, capsule_channel* channel,
                                           const char* key, size_t key_size, uint64_t tag) {
  return StartCacheWrite(cache, channel, {key, key_size}, std::nullopt, 0, tag);
}

capsule_error* capsule_cache_submit_invalidate(capsule_cache* cache, capsule_channel* channel,
                                               const char* key, size_t key_size, uint64_t tag) {
  return channel->table.Start(
      tag, cache->cache,
      [](const Completion& completion, OperationResult&) { return ToStatus(completion); },
      [&](Channel& target, uint64_t capsule_tag) {
        return cache->cache->SubmitInvalidation(target, {key, key_size}, capsule_tag);
      });
}
}

}  // namespace capsule::c_api
