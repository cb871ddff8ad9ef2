// Sharded allocations.
#include "capsule/services/shards.h"

#include "c_api/handles.h"

namespace capsule::c_api {

static_assert(CAPSULE_MAX_SHARD_COUNT == kMaxShardCount);

extern "C" {

void capsule_spec_set_shard_count(capsule_spec* spec, uint32_t shard_count) {
  spec->spec.shard_count = shard_count;
}

capsule_error* capsule_client_open_shards(capsule_client* client,
                                          const capsule_allocation* allocation,
                                          capsule_allocation* shards[CAPSULE_MAX_SHARD_COUNT],
                                          uint32_t* shard_count) {
  const auto opened = services::OpenShards(*client->client, allocation->allocation);
  if (!opened.ok()) return ToError(opened.status());
  *shard_count = 0;
  for (const Allocation& shard : opened->GetShards()) {
    shards[(*shard_count)++] = new capsule_allocation{shard};
  }
  return nullptr;
}

uint32_t capsule_get_shard_index(const void* key, size_t key_size, uint32_t shard_count) {
  return services::GetShardIndex({static_cast<const char*>(key), key_size}, shard_count);
}
}

}  // namespace capsule::c_api
