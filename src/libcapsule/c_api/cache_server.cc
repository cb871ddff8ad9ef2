#include "base/status.h"
#include "c_api/handles.h"
#include "capsule/services/cache_origin.h"
#include "client_limits/limits.h"
#include "services/store_locks.h"

// NOLINTBEGIN(readability-identifier-naming)
struct capsule_cache_server {
  std::unique_ptr<capsule::services::CacheServer> server;
  std::string address;
};

struct capsule_store_result {
  absl::Status status;
  std::optional<std::string> value;
  std::chrono::milliseconds ttl = capsule::services::kMaxCacheAge;
};
// NOLINTEND(readability-identifier-naming)

namespace capsule::c_api {
namespace {

constexpr uint32_t kDefaultStoreThreadCount = 32;

void ReleaseStore(const capsule_store* store) {
  if (store->release != nullptr) store->release(store->context);
  delete store;
}

// The calls of one thread.
class CallbackStore : public services::StoreAdapter {
 public:
  explicit CallbackStore(std::shared_ptr<const capsule_store> store)
      : StoreAdapter(store->context), store_(std::move(store)) {}

  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
    last_read_ = {};
    store_->read(store_->context, key.data(), key.size(), &last_read_);
    CAPSULE_RETURN_IF_ERROR(last_read_.status);
    return std::optional<std::string_view>(last_read_.value);
  }
  std::chrono::milliseconds GetTtl(std::string_view) override { return last_read_.ttl; }
  absl::Status Write(std::string_view key, std::optional<std::string_view> value) override {
    return CallWrite(key, value, {});
  }
  absl::Status WriteWithTtl(std::string_view key, std::string_view value,
                            std::chrono::milliseconds ttl) override {
    return CallWrite(key, value, ttl);
  }
  bool FenceEarlierOrigins() override {
    return store_->fence_earlier_origins != nullptr &&
           store_->fence_earlier_origins(store_->context);
  }

 private:
  absl::Status CallWrite(std::string_view key, std::optional<std::string_view> value,
                         std::chrono::milliseconds ttl) const {
    // An empty view may have a null pointer, which would mean a deletion.
    const std::string_view bytes = value && !value->empty() ? *value : "";
    capsule_store_result result;
    store_->write(store_->context, key.data(), key.size(), value ? bytes.data() : nullptr,
                  bytes.size(), ttl.count(), &result);
    return result.status;
  }

  const std::shared_ptr<const capsule_store> store_;
  capsule_store_result last_read_;
};

}  // namespace

extern "C" {

void capsule_store_result_set_value(capsule_store_result* result, const char* value,
                                    size_t value_size, int64_t ttl_ms) {
  result->value = std::string_view(value, value_size);
  result->ttl = ttl_ms < 0 ? services::kMaxCacheAge : std::chrono::milliseconds(ttl_ms);
}

void capsule_store_result_set_error(capsule_store_result* result, const char* message) {
  result->status = absl::UnavailableError(ToString(message));
}

capsule_error* capsule_cache_server_start(const char* address, capsule_cache_server** server) try {
  const absl::StatusOr<Address> local_address = Address::Resolve(ToString(address));
  if (!local_address.ok()) return ToError(local_address.status());
  auto started = services::CacheServer::Start(*local_address);
  if (!started.ok()) return ToError(started.status());
  std::string bound_address = (*started)->GetAddress().ToString();
  *server = new capsule_cache_server{*std::move(started), std::move(bound_address)};
  return nullptr;
} catch (const std::bad_alloc&) {
  return GetMemoryError();
}

void capsule_cache_server_destroy(capsule_cache_server* server) { delete server; }

const char* capsule_cache_server_get_address(const capsule_cache_server* server) {
  return server->address.c_str();
}

capsule_error* capsule_cache_server_serve(capsule_cache_server* server,
                                          const capsule_allocation* allocation,
                                          const capsule_store* store) {
  const std::shared_ptr<const capsule_store> functions(new capsule_store(*store), ReleaseStore);
  if (store->read == nullptr || store->write == nullptr) {
    return ToError(MakeInvalidArgument("store->read and store->write must not be NULL"));
  }
  if (store->thread_count > services::kMaxStoreCount) {
    return ToError(MakeInvalidArgument("store->thread_count is {}, but the limit is {}",
                                       store->thread_count, services::kMaxStoreCount));
  }
  std::vector<std::shared_ptr<services::CacheStore>> stores(
      store->thread_count == 0 ? kDefaultStoreThreadCount : store->thread_count);
  std::ranges::generate(stores, [&] { return std::make_shared<CallbackStore>(functions); });
  return ToError(server->server->ServeConcurrently(allocation->allocation, stores));
}
}

}  // namespace capsule::c_api
