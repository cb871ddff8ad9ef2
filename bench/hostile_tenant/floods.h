// The most expensive calls that a tenant's credential allows, for each method of the control API.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/timing.h"
#include "capsule/client.h"

namespace capsule {

inline constexpr char kHostileTenant[] = "hostile";
// Of the hostile tenant's large allocation, which has an array in each stage.
inline constexpr uint32_t kLargeRowCount = 60'000;

// What the hostile tenant holds.
struct FloodTargets {
  AllocationId large_id = 0;
  std::vector<AllocationId> all_ids;
};

struct Flood {
  std::string name;
  std::string_view path;
  // Returns the encoded request of the call with this index.
  std::function<std::string(uint64_t call_index)> make_body;
  // For each replica.
  size_t connection_count = 1;
  // For each connection. A call that ends is replaced.
  size_t concurrent_call_count = 4096;
  bool reads_responses = true;
  // The tenant must first have filled its quota with MakeCreateFlood().
  bool needs_full_quota = false;
};

// Creates one-block allocations with the longest possible record.
Flood MakeCreateFlood();

// `targets` must outlive the result.
std::vector<Flood> ListFloods(const FloodTargets& targets);

// Calls every replica for `duration`, and returns the number of calls that ended with each code.
std::map<std::string, size_t> RunFlood(const Flood& flood, const ClientOptions& tenant,
                                       Duration duration);

}  // namespace capsule
