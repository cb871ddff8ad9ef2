#include "monitor/dashboard_api.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <google/protobuf/util/json_util.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "allocator_limits/limits.h"
#include "base/check.h"
#include "base/status.h"
#include "capsule/limits.h"

namespace capsule::monitor {
namespace {

using Json = nlohmann::json;
using Row = std::vector<Json>;

// It makes every sum unknown too, and JSON has it as null.
constexpr double kUnknownRate = NAN;

double GetSwitchRate(const proto::SwitchStatus& status) {
  return status.is_rate_unknown() && IsServing(status) ? kUnknownRate : status.packets_per_s();
}

// Capsules a second, for each allocation of `view`. For placement the leader keeps an allocation's
// rate from an earlier switch process, so that of its present switch is the upper limit.
std::vector<double> ListAllocationRates(const FleetView& view) {
  absl::flat_hash_map<uint32_t, double> switch_rates;
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    switch_rates[status->spec().id()] = GetSwitchRate(*status);
  }
  std::vector<double> rates;
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    const double switch_rate = switch_rates[allocation.switch_id()];
    const double rate = view.allocation_totals[rates.size()].packets_per_s;
    rates.push_back(std::isnan(switch_rate) ? kUnknownRate : std::min(rate, switch_rate));
  }
  return rates;
}

// The leader measures both rates together.
double GetThrottledRate(const AllocationTotals& totals, double packets_per_s) {
  return std::isnan(packets_per_s) ? kUnknownRate : totals.throttled_per_s;
}

// Null is less than any number.
const Json& GetSortKey(const Json& value) {
  static const Json kNull;
  return value.is_number_float() && std::isnan(value.get<double>()) ? kNull : value;
}

// "serving" for ALLOCATION_STATE_SERVING.
std::string FormatEnumName(const std::string& name, const char* prefix) {
  return absl::AsciiStrToLower(absl::StripPrefix(name, prefix));
}

std::string FormatId(AllocationId id) { return fmt::format("{:016x}", id); }

// The most severe condition, or `normal_state`.
std::string DescribeState(const AllocationTotals& totals, const proto::Tenant& tenant,
                          std::string normal_state) {
  if (totals.lost_count > 0) return "lost";
  if (totals.unreachable_count > 0) return "unreachable";
  if (tenant.suspended()) return "suspended";
  return totals.IsThrottled() ? "throttled" : std::move(normal_state);
}

class TenantIndex {
 public:
  explicit TenantIndex(const FleetView& view) {
    for (const proto::Tenant& tenant : view.tenants->tenants()) tenants_[tenant.name()] = &tenant;
  }

  // An empty record for a tenant that is newer than the view's list.
  const proto::Tenant& GetTenant(std::string_view name) const {
    const auto entry = tenants_.find(name);
    return entry == tenants_.end() ? proto::Tenant::default_instance() : *entry->second;
  }

 private:
  absl::flat_hash_map<std::string_view, const proto::Tenant*> tenants_;
};

absl::StatusOr<std::string> FormatPage(const std::vector<std::string>& columns,
                                       std::vector<Row> rows, const TableQuery& query) {
  const size_t sort_index = query.sort_column.empty()
                                ? 0
                                : std::ranges::find(columns, query.sort_column) - columns.begin();
  if (sort_index == columns.size()) {
    return MakeInvalidArgument("the table has no column '{}' to sort by", query.sort_column);
  }
  RE2::Options options(RE2::Quiet);
  options.set_literal(true);
  options.set_case_sensitive(false);
  const RE2 filter(query.filter, options);
  const auto matches_filter = [&filter](const Json& value) {
    return value.is_string() && RE2::PartialMatch(value.get_ref<const std::string&>(), filter);
  };
  std::erase_if(rows, [&](const Row& row) { return std::ranges::none_of(row, matches_filter); });
  std::ranges::stable_sort(rows, [&](const Row& left, const Row& right) {
    const Json& left_key = GetSortKey(left[sort_index]);
    const Json& right_key = GetSortKey(right[sort_index]);
    return query.is_descending ? right_key < left_key : left_key < right_key;
  });
  const size_t page_count = std::max<size_t>(1, (rows.size() + kPageRowCount - 1) / kPageRowCount);
  const size_t page_index = std::min(query.page_index, page_count - 1);
  const size_t first_index = page_index * kPageRowCount;
  Json page = {{"row_count", rows.size()},
               {"page_index", page_index},
               {"page_count", page_count},
               {"rows", Json::array()},
               {"totals", Json::object()}};
  for (size_t column = 0; column < columns.size(); ++column) {
    std::optional<double> total;
    for (const Row& row : rows) {
      if (row[column].is_number()) total = total.value_or(0) + row[column].get<double>();
    }
    if (total && !columns[column].ends_with("_id")) page["totals"][columns[column]] = *total;
    for (size_t index = 0; index < std::min(kPageRowCount, rows.size() - first_index); ++index) {
      page["rows"][index][columns[column]] = rows[first_index + index][column];
    }
  }
  return page.dump();
}

Json ListMoves(const FleetView& view) {
  Json moves = Json::array();
  const auto add_move = [&](const Json& unix_time_ms, AllocationId id, const std::string& tenant,
                            const std::string& name, uint32_t source_id, uint32_t destination_id) {
    if (moves.size() == kMaxShownMoveCount) return;
    moves.push_back({{"unix_time_ms", unix_time_ms},
                     {"tenant", tenant},
                     {"name", name.empty() ? FormatId(id) : name},
                     {"source", source_id},
                     {"destination", destination_id}});
  };
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    if (allocation.move_destination_switch_id() == 0) continue;
    add_move(nullptr, allocation.id(), allocation.tenant(), allocation.spec().name(),
             allocation.switch_id(), allocation.move_destination_switch_id());
  }
  for (const proto::CompletedMove& move : view.completed_moves) {
    add_move(move.unix_time_ms(), move.allocation_id(), move.tenant(), move.name(),
             move.source_switch_id(), move.destination_switch_id());
  }
  return moves;
}

// Newest first.
Json ListEvents(const FleetView& view) {
  std::vector<const proto::FleetEvent*> events;
  for (const proto::CellStatus& cell : view.status.cells()) {
    for (const proto::FleetEvent& event : cell.recent_events()) events.push_back(&event);
  }
  std::ranges::stable_sort(events, std::greater(), &proto::FleetEvent::unix_time_ms);
  events.resize(std::min(events.size(), kMaxShownEventCount));
  Json list = Json::array();
  for (const proto::FleetEvent* event : events) {
    list.push_back(
        {{"unix_time_ms", event->unix_time_ms()}, {"description", event->description()}});
  }
  return list;
}

}  // namespace

std::string FormatJson(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  CAPSULE_CHECK(google::protobuf::util::MessageToJsonString(message, &json, options).ok(),
                "{} has no JSON form", message.GetTypeName());
  return json;
}

std::string FormatFleet(const FleetView& view, Duration view_age) {
  proto::FleetHealth health = view.status.health();
  health.set_data_age_ms(health.data_age_ms() + view_age / std::chrono::milliseconds(1));
  double packets_per_s = 0;
  Json switches = Json::array();
  for (const proto::SwitchStatus* status : ListSwitches(view)) {
    if (IsServing(*status)) packets_per_s += GetSwitchRate(*status);
    switches.push_back(
        {{"id", status->spec().id()},
         {"rack", status->spec().rack()},
         {"condition",
          FormatEnumName(proto::SwitchCondition_Name(status->condition()), "SWITCH_CONDITION_")},
         {"packets_per_s", GetSwitchRate(*status)},
         {"used_blocks", status->used_blocks()}});
  }
  uint32_t queued_request_count = 0;
  for (const auto& cell : view.status.cells()) queued_request_count += cell.queued_request_count();
  Json health_json = Json::parse(FormatJson(health));
  if (health.switches().is_rate_unknown()) {
    health_json["throttled_per_s"] = health_json["switches"]["packets_per_s"] = nullptr;
  }
  return Json{{"stage_count", kStageCount},
              {"blocks_per_stage", kBlocksPerStage},
              {"health", std::move(health_json)},
              {"packets_per_s", packets_per_s},
              {"tenant_count", view.tenant_totals.size()},
              {"queued_request_count", queued_request_count},
              {"switches", std::move(switches)},
              {"moves", ListMoves(view)},
              {"events", ListEvents(view)}}
      .dump();
}

absl::StatusOr<std::string> FormatTenants(const FleetView& view, const TableQuery& query) {
  const TenantIndex tenants(view);
  absl::flat_hash_map<std::string_view, double> rates;
  for (int index = 0; const double rate : ListAllocationRates(view)) {
    rates[view.allocations->allocations(index++).tenant()] += rate;
  }
  std::vector<Row> rows;
  for (const auto& [name, totals] : view.tenant_totals) {
    const proto::Tenant& tenant = tenants.GetTenant(name);
    rows.push_back(
        {name, DescribeState(totals, tenant, totals.allocation_count > 0 ? "serving" : "empty"),
         totals.allocation_count, totals.word_count, rates[name],
         GetThrottledRate(totals, rates[name]), totals.lost_count, totals.loss_count,
         tenant.has_usage() ? Json(tenant.usage().capsule_count()) : Json(),
         tenant.has_usage() ? Json(tenant.usage().word_hours()) : Json()});
  }
  return FormatPage({"tenant", "state", "allocation_count", "word_count", "packets_per_s",
                     "throttled_per_s", "lost_count", "loss_count", "capsule_count", "word_hours"},
                    std::move(rows), query);
}

absl::StatusOr<std::string> FormatAllocations(const FleetView& view, const TableQuery& query) {
  const TenantIndex tenants(view);
  const std::vector<double> rates = ListAllocationRates(view);
  std::vector<Row> rows;
  for (const proto::Allocation& allocation : view.allocations->allocations()) {
    const AllocationTotals& totals = view.allocation_totals[rows.size()];
    const std::string state = DescribeState(
        totals, tenants.GetTenant(allocation.tenant()),
        FormatEnumName(proto::AllocationState_Name(allocation.state()), "ALLOCATION_STATE_"));
    rows.push_back({allocation.tenant(), allocation.spec().name(), FormatId(allocation.id()), state,
                    allocation.switch_id(), totals.word_count, rates[rows.size()],
                    GetThrottledRate(totals, rates[rows.size()]), totals.loss_count});
  }
  return FormatPage({"tenant", "name", "id", "state", "switch_id", "word_count", "packets_per_s",
                     "throttled_per_s", "loss_count"},
                    std::move(rows), query);
}

}  // namespace capsule::monitor
