#include "request_handling/eviction_store.h"

#include "allocator_limits/limits.h"
#include "ledger/ledger_format.h"

namespace capsule::allocator {

EvictionStore::EvictionStore(Context& context, Ledger& ledger)
    : context_(context), ledger_(ledger), cache_(kMaxCachedEvictedKeys) {}

absl::Status EvictionStore::Load(const std::vector<proto::RequestResult>& lists) {
  proto::Evictions evictions;
  for (const proto::RequestResult& list : lists) {
    if (!evictions.ParseFromString(list.response())) {
      return absl::DataLossError(
          "a list of evicted keys is damaged; restore the store from a backup");
    }
    IndexList(list.request_key(), evictions);
  }
  return absl::OkStatus();
}

void EvictionStore::Add(const std::string& request_key, const proto::Evictions& evictions,
                        Mutation& mutation) {
  IndexList(request_key, evictions);
  proto::RequestResult list;
  list.set_request_key(request_key);
  evictions.SerializeToString(list.mutable_response());
  mutation.writes.push_back({stored_lists_.back().store_key, list.SerializeAsString()});
}

void EvictionStore::Tick() {
  while (!stored_lists_.empty() && (stored_lists_.front().expiry_time <= context_.now ||
                                    stored_key_count_ > kMaxCachedEvictedKeys)) {
    Mutation mutation;
    mutation.writes.push_back({stored_lists_.front().store_key, std::nullopt});
    mutation.is_deferrable = true;
    ledger_.Append(std::move(mutation));
    stored_key_count_ -= stored_lists_.front().key_count;
    stored_lists_.pop_front();
  }
}

void EvictionStore::IndexList(const std::string& request_key, const proto::Evictions& evictions) {
  cache_.Add(request_key, evictions);
  const size_t key_count = evictions.key_hashes_size();
  stored_lists_.push_back(
      {GetEvictionListKey(request_key), key_count, context_.now + kRetryWindow});
  stored_key_count_ += key_count;
}

}  // namespace capsule::allocator
