#include "base/status.h"
#include "c_api/handles.h"
#include "capsule/services/cache_origin.h"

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

class CallbackStore : public services::CacheStore {
 public:
  explicit CallbackStore(const capsule_store& store) : store_(store) {}
  CallbackStore(const CallbackStore&) = delete;
  CallbackStore& operator=(const CallbackStore&) = delete;
  ~CallbackStore() override {
    if (store_.release != nullptr) store_.release(store_.context);
  }

  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key) override {
    last_read_ = {};
    store_.read(store_.context, key.data(), key.size(), &last_read_);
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
    return store_.fence_earlier_origins != nullptr && store_.fence_earlier_origins(store_.context);
  }

 private:
  absl::Status CallWrite(std::string_view key, std::optional<std::string_view> value,
                         std::chrono::milliseconds ttl) const {
    // An empty view may have a null pointer, which would mean a deletion.
    const std::string_view bytes = value && !value->empty() ? *value : "";
    capsule_store_result result;
    store_.write(store_.context, key.data(), key.size(), value ? bytes.data() : nullptr,
                 bytes.size(), ttl.count(), &result);
    return result.status;
  }

  const capsule_store store_;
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

capsule_error* capsule_cache_server_start(const char* address, capsule_cache_server** server) {
  const absl::StatusOr<Address> local_address = Address::Resolve(ToString(address));
  if (!local_address.ok()) return ToError(local_address.status());
  auto started = services::CacheServer::Start(*local_address);
  if (!started.ok()) return ToError(started.status());
  std::string bound_address = (*started)->GetAddress().ToString();
  *server = new capsule_cache_server{*std::move(started), std::move(bound_address)};
  return nullptr;
}

void capsule_cache_server_destroy(capsule_cache_server* server) { delete server; }

const char* capsule_cache_server_get_address(const capsule_cache_server* server) {
  return server->address.c_str();
}

capsule_error* capsule_cache_server_serve(capsule_cache_server* server,
                                          const capsule_allocation* allocation,
                                          const capsule_store* store) {
  auto callback_store = std::make_shared<CallbackStore>(*store);
  if (store->read == nullptr || store->write == nullptr) {
    return ToError(MakeInvalidArgument("store->read and store->write must not be NULL"));
  }
  return ToError(server->server->Serve(allocation->allocation, std::move(callback_store)));
}
}

}  // namespace capsule::c_api
