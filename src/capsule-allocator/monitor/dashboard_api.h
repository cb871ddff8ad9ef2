// The JSON documents that the dashboard polls. Tables are filtered, sorted and paged here, so that
// the size of a document does not grow with the number of tenants.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "monitor/fleet_view.h"

namespace capsule::monitor {

inline constexpr size_t kPageRowCount = 20;

struct TableQuery {
  // Keeps the rows whose tenant, name, ID or state contains this text, ignoring case.
  std::string filter{};
  // Empty: the first column.
  std::string sort_column{};
  bool is_descending = false;
  // From 0. A page past the end selects the last.
  size_t page_index = 0;
};

std::string FormatJson(const google::protobuf::Message& message);

// Health, switches, moves and events. `view_age` is the time since `view` was built.
std::string FormatFleet(const FleetView& view, Duration view_age);

// One page of rows, and the totals of all rows that pass the filter. INVALID_ARGUMENT for an
// unknown sort column.
absl::StatusOr<std::string> FormatTenants(const FleetView& view, const TableQuery& query);
absl::StatusOr<std::string> FormatAllocations(const FleetView& view, const TableQuery& query);

}  // namespace capsule::monitor
