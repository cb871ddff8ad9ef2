#include <cstring>

#include "base/status.h"
#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"
#include "loadgen/driver.h"

namespace capsule::loadgen {
namespace {

constexpr const char* kCorruptWriteError = "the origin received a write that was never sent";

// Whether `status`, parsed from `completion`, is a well-formed error of the origin, such as that
// for an expired lease.
bool IsOriginError(const Completion& completion, const absl::Status& status) {
  return completion.outcome == Outcome::kEndpointReplied &&
         (absl::IsAborted(status) || absl::IsUnknown(status));
}

// Keeps the highest version written to each tracked key, and derives the value from it.
class VersionStore : public services::CacheStore {
 public:
  explicit VersionStore(CacheModel& model) : model_(model) {}

  absl::StatusOr<std::optional<std::string_view>> Read(std::string_view key_bytes) override {
    const std::optional<uint32_t> key = ParseKey(key_bytes);
    if (!key) return std::nullopt;
    // One buffer for all tenants of a thread stays in the CPU cache. The origin uses the value
    // before it returns to the thread's other tenants.
    alignas(CacheValue) thread_local std::array<std::byte, sizeof(CacheValue)> buffer;
    const auto* value =
        new (buffer.data()) CacheValue(model_.MakeValue(*key, model_.GetStoredVersion(*key)));
    return value->GetBytes();
  }

  absl::Status Write(std::string_view key_bytes, std::optional<std::string_view> value) override {
    const std::optional<uint32_t> key = ParseKey(key_bytes);
    const uint32_t version = value && value->size() >= 8 ? CacheValue::ReadVersion(*value) : 0;
    if (!key || !value || !model_.IsValue(*value, *key, version)) {
      return absl::DataLossError(kCorruptWriteError);
    }
    model_.StoreVersion(*key, version);
    return absl::OkStatus();
  }

  void Prefetch(std::string_view key_bytes) override {
    capsule::Prefetch(model_.GetKeyState(ParseKey(key_bytes).value_or(0)));
  }

  std::chrono::milliseconds GetTtl(std::string_view /*key*/) override {
    return services::kMaxCacheAge;
  }

 private:
  static std::optional<uint32_t> ParseKey(std::string_view key_bytes) {
    uint32_t key = 0;
    if (key_bytes.size() < sizeof(key)) return std::nullopt;
    std::memcpy(&key, key_bytes.data(), sizeof(key));
    return key;
  }

  CacheModel& model_;
};

// In a cache line of its own, because each is written by another thread.
struct alignas(64) CacheClient {
  services::Cache cache;
};

class CacheDriver : public Driver {
 public:
  CacheDriver(const DriverOptions& options, HotVector<CacheClient> clients)
      : key_byte_count_(options.workload.tenants.key_bytes),
        clients_(std::move(clients)),
        model_(options.salt, options.value_bytes, options.tracked_key_count),
        store_(model_) {}

  absl::Status OpenOrigin(const DriverOptions& options) {
    CAPSULE_ASSIGN_OR_RETURN(
        origin_, services::CacheOrigin::Open(options.allocation, store_, options.tag_prefix));
    return absl::OkStatus();
  }

  const void* GetClientState(uint32_t client_index) const override {
    return &clients_[client_index];
  }
  void PrefetchSubmit(const Operation& operation) const override {
    clients_[operation.client_index].cache.PrefetchRead(FormatKey(MakeKeyWords(operation.key)));
    Prefetch(model_.GetKeyState(operation.key));
  }
  void PrefetchCheck(const Operation& operation) const override {
    Prefetch(model_.GetKeyState(operation.key));
  }
  void PrefetchOrigin() const override { origin_->Prefetch(); }
  void PrefetchForward(const Forward& forward) const override { origin_->PrefetchForward(forward); }

  bool Submit(Channel& channel, Operation& operation, uint64_t tag,
              const TrafficConfig& /*traffic*/) override {
    const KeyWords words = MakeKeyWords(operation.key);
    const std::string_view key = FormatKey(words);
    services::Cache& cache = clients_[operation.client_index].cache;
    if (!operation.is_write) {
      operation.version = model_.BeginRead(operation.key);
      return cache.SubmitRead(channel, key, tag).ok();
    }
    operation.version = model_.BeginWrite(operation.key);
    const CacheValue value = model_.MakeValue(operation.key, operation.version);
    return cache.SubmitWrite(channel, key, value.GetBytes(), tag).ok();
  }

  Judgement Check(const Completion& completion, const Operation& operation,
                  int64_t /*now_ns*/) override {
    if (operation.is_write) return CheckWrite(completion, operation);
    const absl::StatusOr<services::CacheRead> read = services::Cache::ParseRead(completion);
    if (!read.ok()) {
      if (IsOriginError(completion, read.status())) return {Verdict::kDeclined};
      return MakeJudgement("a read faulted or has a malformed reply");
    }
    const Verdict verdict = read->hit ? Verdict::kCacheHit : Verdict::kCacheMiss;
    return MakeJudgement(model_.CheckRead(operation.key, operation.version, read->value),
                         completion.bypassed ? Verdict::kBypassed : verdict);
  }

  void HandleForward(const Forward& forward, uint32_t /*socket_index*/, Endpoint& endpoint,
                     Channel* origin_channel) override {
    origin_->HandleForward(forward, endpoint, *origin_channel);
  }

  void HandleOwnCompletion(const Completion& completion, Endpoint* origin_endpoint,
                           Channel& channel) override {
    origin_->HandleCompletion(completion, *origin_endpoint, channel);
  }

 private:
  using KeyWords = std::array<uint64_t, 2>;

  static KeyWords MakeKeyWords(uint32_t key) {
    return {uint64_t{0x5f79656b} << 32 | key, ~uint64_t{key}};
  }
  std::string_view FormatKey(const KeyWords& words) const {
    return {reinterpret_cast<const char*>(words.data()), key_byte_count_};
  }

  Judgement CheckWrite(const Completion& completion, const Operation& operation) {
    if (completion.payload.ends_with(kCorruptWriteError)) return MakeJudgement(kCorruptWriteError);
    const absl::Status status = services::Cache::ParseWrite(completion);
    if (IsOriginError(completion, status)) return {Verdict::kDeclined};
    if (!status.ok()) return MakeJudgement("a write faulted or has a malformed reply");
    model_.AcknowledgeWrite(operation.key, operation.version);
    return {Verdict::kCorrect};
  }

  uint32_t key_byte_count_;
  HotVector<CacheClient> clients_;
  CacheModel model_;
  VersionStore store_;
  std::unique_ptr<services::CacheOrigin> origin_;
};

}  // namespace

DriverOrError OpenCacheDriver(const DriverOptions& options) {
  HotVector<CacheClient> clients;
  while (clients.size() < options.workload.sockets.GetClientCount()) {
    CAPSULE_ASSIGN_OR_RETURN(services::Cache cache, services::Cache::Open(options.allocation));
    clients.push_back({std::move(cache)});
  }
  auto driver = std::make_unique<CacheDriver>(options, std::move(clients));
  if (options.has_servers) CAPSULE_RETURN_IF_ERROR(driver->OpenOrigin(options));
  return driver;
}

}  // namespace capsule::loadgen
