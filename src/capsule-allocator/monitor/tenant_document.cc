#include "monitor/tenant_document.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "capsule/limits.h"
#include "monitor/dashboard_api.h"

namespace capsule::monitor {
namespace {

std::string FormatLabel(const std::string& name, AllocationId id) {
  return name.empty() ? fmt::format("{:016x}", id) : name;
}

// Such as "3, 5-6": the stages of each array, in order.
std::string FormatStages(const proto::Layout& layout) {
  std::vector<std::string> texts;
  for (const auto& array : layout.arrays()) {
    if (array.blocks().empty()) continue;
    const auto [first, last] = std::ranges::minmax(array.blocks());
    const uint32_t first_stage = first / kBlocksPerStage;
    const uint32_t last_stage = last / kBlocksPerStage;
    texts.push_back(first_stage == last_stage ? std::to_string(first_stage)
                                              : fmt::format("{}-{}", first_stage, last_stage));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

nlohmann::json ListIntervals(const FleetView& view, uint32_t tenant_id) {
  const auto to_unix_ms = [&](TimePoint time) {
    return view.unix_time_ms - (view.time - time) / std::chrono::milliseconds(1);
  };
  nlohmann::json intervals = nlohmann::json::array();
  for (const auto& interval : view.history.intervals()) {
    const auto entry = interval->tenants.find(tenant_id);
    const TenantActivity activity =
        entry == interval->tenants.end() ? TenantActivity() : entry->second;
    intervals.push_back({{"start_unix_ms", to_unix_ms(interval->start_time)},
                         {"end_unix_ms", to_unix_ms(interval->end_time)},
                         {"executed", activity.executed},
                         {"throttled", activity.throttled},
                         {"faulted", activity.faulted},
                         {"is_suspended", activity.is_suspended},
                         {"switch_delay_us", activity.switch_delay_us}});
  }
  return intervals;
}

// Newest first: those of the history, and each allocation's last one, however old.
nlohmann::json ListLosses(const FleetView& view, uint32_t tenant_id) {
  std::map<std::tuple<int64_t, AllocationId, uint32_t>, AllocationLoss, std::greater<>> losses;
  const auto add_loss = [&](const AllocationLoss& loss) {
    losses[{loss.unix_time_ms, loss.allocation_id, loss.epoch}] = loss;
  };
  for (const auto& interval : view.history.intervals()) {
    for (const AllocationLoss& loss : interval->losses) {
      if (loss.tenant_id == tenant_id) add_loss(loss);
    }
  }
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    if (allocation.tenant_id() == tenant_id && allocation.epoch() > 1) {
      add_loss(GetLastLoss(allocation));
    }
  }
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [key, loss] : losses) {
    if (list.size() == kMaxShownEventCount) break;
    list.push_back({{"unix_time_ms", loss.unix_time_ms},
                    {"allocation", FormatLabel(loss.allocation_name, loss.allocation_id)},
                    {"epoch", loss.epoch},
                    {"reason", loss.reason}});
  }
  return list;
}

}  // namespace

absl::StatusOr<std::string> FormatTenant(const FleetView& view, const std::string& name,
                                         const LayoutFetcher& fetch_layout) {
  const auto& tenants = view.tenants->tenants();
  const auto tenant = std::ranges::find(tenants, name, &proto::Tenant::name);
  if (tenant == tenants.end()) {
    return view.is_list_current ? absl::NotFoundError("no tenant of that name is known")
                                : absl::UnavailableError("the allocator cannot read the tenants");
  }
  nlohmann::json allocations = nlohmann::json::array();
  size_t allocation_count = 0;
  // One failure is enough to know that the others would wait too.
  bool can_fetch = view.is_list_current;
  for (const proto::Allocation& listed : view.allocations->allocations()) {
    if (listed.tenant_id() != tenant->id() || ++allocation_count > kPageRowCount) continue;
    const absl::StatusOr<proto::Allocation> current =
        can_fetch ? fetch_layout(listed.id()) : absl::UnavailableError("");
    can_fetch = current.ok() || absl::IsNotFound(current.status());
    allocations.push_back({{"name", FormatLabel(listed.spec().name(), listed.id())},
                           {"switch_id", current.ok() ? current->switch_id() : listed.switch_id()},
                           {"stages", current.ok() ? FormatStages(current->layout()) : "unknown"}});
  }
  return nlohmann::json{
      {"max_packets_per_s", tenant->max_packets_per_s()},
      {"quota_words", std::max(tenant->quota_words(), tenant->effective_quota_words())},
      {"allocation_count", allocation_count},
      {"allocations", std::move(allocations)},
      {"intervals", ListIntervals(view, tenant->id())},
      {"losses", ListLosses(view, tenant->id())}}
      .dump();
}

}  // namespace capsule::monitor
