#include "services/stored_pool.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include "base/backoff.h"
#include "base/status.h"
#include "client/program_callback.h"
#include "client_limits/limits.h"

namespace capsule::services {
namespace {

// The fields of the metadata, which semicolons separate, as in
// "pool2;1,0,3;1;30000;4;000001001;;". The format "pool1" has only the first three. The largest
// pool takes 955 bytes, without a health request.
enum PoolField : uint8_t {
  kFormatField,
  kWeightsField,
  kRemovedField,
  // In milliseconds. 0: none.
  kIdleTimeoutField,
  // A hexadecimal mask.
  kDownField,
  // kCountDigits hexadecimal digits for each backend.
  kRemovalCountsField,
  // Empty: the record's metadata_version.
  kVersionField,
  // Base64.
  kHealthRequestField,
  kPoolFieldCount,
};
constexpr size_t kCountDigits = 3;
constexpr uint32_t kCountModulus = 1 << 4 * kCountDigits;

bool ParseNumbers(const std::string& text, std::vector<uint32_t>& numbers) {
  const std::vector<std::string> fields = absl::StrSplit(text, ',', absl::SkipEmpty());
  return std::ranges::all_of(fields, [&](const std::string& field) {
    return absl::SimpleAtoi(field, &numbers.emplace_back());
  });
}

// Parses the fields that "pool1" lacks.
bool ParseStateFields(const std::vector<std::string>& fields, StoredPool& pool) {
  uint32_t timeout_ms = 0;
  uint64_t down_mask = 0;
  const std::string& counts = fields[kRemovalCountsField];
  if (!absl::SimpleAtoi(fields[kIdleTimeoutField], &timeout_ms) ||
      !absl::SimpleHexAtoi(fields[kDownField], &down_mask) ||
      !absl::Base64Unescape(fields[kHealthRequestField], &pool.health_request) ||
      counts.size() > kCountDigits * kMaxEndpoints) {
    return false;
  }
  if (timeout_ms > 0) pool.idle_timeout = std::chrono::milliseconds(timeout_ms);
  pool.down_backends = down_mask;
  for (size_t index = 0; index * kCountDigits < counts.size(); ++index) {
    uint32_t count = 0;
    if (!absl::SimpleHexAtoi(counts.substr(index * kCountDigits, kCountDigits), &count))
      return false;
    pool.removal_counts[index] = count;
  }
  return fields[kVersionField].empty() || absl::SimpleAtoi(fields[kVersionField], &pool.version);
}

BackendSet GetRemovedSet(const Pool& pool) {
  BackendSet backends;
  for (const uint32_t backend : pool.removed_backends) backends.set(backend);
  return backends;
}

bool HasAnyWeight(const Pool& pool) {
  return std::ranges::any_of(pool.weights, [](uint32_t weight) { return weight > 0; });
}

}  // namespace

absl::Status ValidatePool(const Pool& pool) {
  if (pool.weights.size() > kMaxEndpoints) {
    return MakeInvalidArgument("the pool has {} weights, but the limit is {}", pool.weights.size(),
                               kMaxEndpoints);
  }
  if (!HasAnyWeight(pool)) {
    return MakeInvalidArgument("the pool needs a backend with a positive weight");
  }
  for (const uint32_t backend : pool.removed_backends) {
    if (backend >= kMaxEndpoints || (backend < pool.weights.size() && pool.weights[backend] > 0)) {
      return MakeInvalidArgument("removed backend {} must be below {} and have no weight", backend,
                                 kMaxEndpoints);
    }
  }
  return absl::OkStatus();
}

Pool StoredPool::GetEffectivePool() const {
  Pool pool = {weights, removed_backends};
  const BackendSet added_backends = down_backends & ~GetRemovedSet(pool);
  for (uint32_t backend = 0; backend < kMaxEndpoints; ++backend) {
    if (!added_backends[backend]) continue;
    if (backend < weights.size()) pool.weights[backend] = 0;
    pool.removed_backends.push_back(backend);
  }
  return pool;
}

absl::StatusOr<AllocationUpdate> MakePoolUpdate(const AllocationSpec& spec, StoredPool pool) {
  if (!pool.weights.empty()) CAPSULE_RETURN_IF_ERROR(ValidatePool(pool));
  if (!HasAnyWeight(pool.GetEffectivePool())) {
    for (uint32_t backend = 0; backend < pool.weights.size(); ++backend) {
      if (pool.weights[backend] > 0) pool.MarkUp(backend);
    }
  }
  const Pool old_pool = ParseStoredPool(spec).GetEffectivePool();
  const Pool new_pool = pool.GetEffectivePool();
  const BackendSet was_removed = GetRemovedSet(old_pool);
  for (const uint32_t backend : new_pool.removed_backends) {
    uint16_t& count = pool.removal_counts[backend];
    if (!was_removed[backend]) count = (count + 1) % kCountModulus;
  }
  if (new_pool.weights != old_pool.weights || GetRemovedSet(new_pool) != was_removed) {
    pool.version = spec.metadata_version + 1;
  }
  return AllocationUpdate{.metadata = EncodePool(pool, spec.metadata_version + 1),
                          .expected_metadata_version = spec.metadata_version,
                          .marks_managed = !spec.is_managed};
}

std::string EncodePool(const StoredPool& pool, uint64_t metadata_version) {
  const std::set<uint32_t> removed(pool.removed_backends.begin(), pool.removed_backends.end());
  std::span<const uint16_t> counts = pool.removal_counts;
  while (!counts.empty() && counts.back() == 0) counts = counts.first(counts.size() - 1);
  static_assert(kCountDigits == 3);
  const std::string text = fmt::format(
      "pool2;{};{};{};{:x};{:03x};{};", fmt::join(pool.weights, ","), fmt::join(removed, ","),
      pool.idle_timeout ? pool.idle_timeout->count() : 0, pool.down_backends.to_ullong(),
      fmt::join(counts, ""), pool.version == metadata_version ? "" : std::to_string(pool.version));
  const std::string request = absl::Base64Escape(pool.health_request);
  return text.size() + request.size() <= kMaxMetadataBytes ? text + request : text;
}

StoredPool ParseStoredPool(const AllocationSpec& spec) {
  const std::vector<std::string> fields = absl::StrSplit(spec.metadata, ';');
  StoredPool pool;
  pool.version = spec.metadata_version;
  const bool has_format = fields[kFormatField] == "pool1" ? fields.size() == kIdleTimeoutField
                                                          : fields[kFormatField] == "pool2" &&
                                                                fields.size() == kPoolFieldCount &&
                                                                ParseStateFields(fields, pool);
  const bool is_valid =
      has_format && ParseNumbers(fields[kWeightsField], pool.weights) &&
      ParseNumbers(fields[kRemovedField], pool.removed_backends) &&
      (pool.weights.empty() ? pool.removed_backends.empty()
                            : ValidatePool(pool).ok() && HasAnyWeight(pool.GetEffectivePool()));
  return is_valid ? pool : StoredPool();
}

absl::Status RetryConflicts(const std::function<absl::Status()>& operation) {
  absl::Status status = operation();
  const TimePoint deadline = Clock::now() + kConflictTimeout;
  Backoff backoff(kConflictRetryInterval, 8 * kConflictRetryInterval);
  while (absl::IsAborted(status) && Clock::now() < deadline) {
    std::this_thread::sleep_for(backoff.TakeDelay());
    status = operation();
  }
  return status;
}

absl::Status WaitForStatus(const std::function<void(StatusCallback)>& start) {
  const auto promise = std::make_shared<std::promise<absl::Status>>();
  std::future<absl::Status> result = promise->get_future();
  start(client::LibraryCallback<absl::Status>{
      [promise](absl::Status status) { promise->set_value(std::move(status)); }});
  return result.get();
}

absl::Status UpdateAllocation(const Allocation& allocation, const AllocationUpdate& update) {
  return WaitForStatus(
      [&](StatusCallback callback) { allocation.RequestUpdate(update, std::move(callback)); });
}

}  // namespace capsule::services
