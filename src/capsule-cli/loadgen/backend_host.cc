#include "loadgen/backend_host.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "loadgen/final_checks.h"

namespace capsule::loadgen {
namespace {

// The inverse of DescribeServers.
bool ParseDescription(const std::string& name, Tenant& tenant, uint32_t& tracked_key_count) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  const size_t service_index = std::ranges::find(kServiceNames, parts[0]) - kServiceNames.begin();
  tenant.shape.service = static_cast<ServiceKind>(service_index);
  return parts.size() == 4 && service_index < kServiceNames.size() &&
         absl::SimpleAtoi(parts[1], &tenant.shape.value_bytes) &&
         absl::SimpleAtoi(parts[2], &tenant.rank) && absl::SimpleAtoi(parts[3], &tracked_key_count);
}

}  // namespace

std::string DescribeServers(const TenantShape& shape, uint32_t rank, uint32_t tracked_key_count) {
  return fmt::format("{}-{}-{}-{}", kServiceNames[static_cast<size_t>(shape.service)],
                     shape.value_bytes, rank, tracked_key_count);
}

absl::Status WaitForServers(const Allocation& allocation, const RunState& state) {
  const TimePoint deadline = Clock::now() + kControlTimeout;
  while (allocation.GetInfo().spec.endpoints.empty()) {
    if (Clock::now() >= deadline || state.is_cancelled()) {
      return MakeError(absl::StatusCode::kDeadlineExceeded,
                       "the next shard did not start the servers of allocation {}; run every shard "
                       "with --remote-backends and the same --start-at",
                       FormatAllocationId(allocation.GetId()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<BackendHost>> BackendHost::Start(RunState& state,
                                                                Population& population,
                                                                const ClientOptions& options,
                                                                const std::string& tenant_prefix) {
  std::unique_ptr<BackendHost> host(new BackendHost(state, population));
  CAPSULE_ASSIGN_OR_RETURN(host->client_, Client::Connect(options));
  host->client_->WatchAllocations(std::bind_front(&BackendHost::HandleAllocation, host.get()),
                                  {.tenant_prefix = tenant_prefix});
  return host;
}

BackendHost::~BackendHost() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (auto& [id, thread] : threads_) thread.request_stop();
  threads_.clear();
}

void BackendHost::HandleAllocation(const AllocationInfo& info) {
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return;
  threads_.try_emplace(info.id, [this, info](const std::stop_token& stop_token) {
    if (const absl::Status status = ServeAllocation(info, stop_token); !status.ok()) {
      state_.warnings.Add("cannot run the servers of another shard: " + GetMessage(status));
    }
  });
}

absl::Status BackendHost::ServeAllocation(const AllocationInfo& info,
                                          const std::stop_token& stop_token) {
  Tenant tenant;
  tenant.has_clients = false;
  uint32_t tracked_key_count = 0;
  if (!ParseDescription(info.spec.name, tenant, tracked_key_count)) return absl::OkStatus();
  tenant.allocation_id = info.id;
  CAPSULE_ASSIGN_OR_RETURN(tenant.allocation, client_->OpenAllocation(info.id));
  CAPSULE_ASSIGN_OR_RETURN(const auto endpoints,
                           population_.StartServers(tenant, tracked_key_count));
  absl::Status status = client_->UpdateAllocation(info.id, {.endpoints = endpoints}).status();
  while (status.ok() && !stop_token.stop_requested()) {
    if (const std::optional<Notice> notice = tenant.allocation.GetNotice()) {
      if (notice->kind == NoticeKind::kDeleted) break;
      if (notice->kind == NoticeKind::kLost) tenant.allocation.AdoptEpoch(notice->epoch);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  population_.DetachPeers(tenant);
  return status;
}

}  // namespace capsule::loadgen
