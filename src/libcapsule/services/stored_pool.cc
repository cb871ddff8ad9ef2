#include "services/stored_pool.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>

#include "base/status.h"

namespace capsule::services {
namespace {

constexpr std::string_view kFormatName = "pool1";

absl::Status ValidatePool(const Pool& pool) {
  if (pool.weights.size() > kMaxEndpoints) {
    return MakeInvalidArgument("the pool has {} weights, but the limit is {}", pool.weights.size(),
                               kMaxEndpoints);
  }
  if (std::ranges::all_of(pool.weights, [](uint32_t weight) { return weight == 0; })) {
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

bool ParseNumbers(const std::string& text, std::vector<uint32_t>& numbers) {
  const std::vector<std::string> fields = absl::StrSplit(text, ',', absl::SkipEmpty());
  return std::ranges::all_of(fields, [&](const std::string& field) {
    return absl::SimpleAtoi(field, &numbers.emplace_back());
  });
}

}  // namespace

absl::StatusOr<AllocationUpdate> EncodePool(const Pool& pool) {
  CAPSULE_RETURN_IF_ERROR(ValidatePool(pool));
  const std::set<uint32_t> removed(pool.removed_backends.begin(), pool.removed_backends.end());
  return AllocationUpdate{.metadata =
                              fmt::format("{};{};{}", kFormatName, fmt::join(pool.weights, ","),
                                          fmt::join(removed, ","))};
}

std::optional<Pool> ParseStoredPool(std::string_view metadata) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(metadata), ';');
  Pool pool;
  if (fields.size() != 3 || fields[0] != kFormatName || !ParseNumbers(fields[1], pool.weights) ||
      !ParseNumbers(fields[2], pool.removed_backends) || !ValidatePool(pool).ok()) {
    return std::nullopt;
  }
  return pool;
}

absl::Status WaitForStatus(const std::function<void(StatusCallback)>& start) {
  const auto promise = std::make_shared<std::promise<absl::Status>>();
  std::future<absl::Status> result = promise->get_future();
  start([promise](absl::Status status) { promise->set_value(std::move(status)); });
  return result.get();
}

absl::Status UpdateAllocation(const Allocation& allocation, const AllocationUpdate& update) {
  return WaitForStatus(
      [&](StatusCallback callback) { allocation.RequestUpdate(update, std::move(callback)); });
}

}  // namespace capsule::services
