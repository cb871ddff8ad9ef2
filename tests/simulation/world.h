// What the parts of one simulation share.
#pragma once

#include <fmt/core.h>

#include <random>
#include <string>
#include <vector>

#include "allocator/test_fleet.h"

namespace capsule::simulation {

using allocator::TestFleet;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Which faults a run injects. The milder ones let it check more.
enum class FaultProfile : uint8_t {
  // Allocators crash, pause and lose the store, and switches pause for 999 ms. No state may be
  // lost, and running switches must keep answering.
  kHarmless,
  // One switch at a time crashes or hangs, at times with the leader. Notices must take under 2 s.
  kCrashes,
  // Any faults together, with loss, long delays, one-way partitions and clock drift.
  kEverything,
};

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  // Both bounds are included.
  uint32_t DrawBetween(uint32_t low, uint32_t high) { return low + engine_() % (high - low + 1); }
  bool DrawChance(double probability) { return engine_() % 1'000'000 < probability * 1'000'000; }
  milliseconds DrawDuration(uint32_t low_ms, uint32_t high_ms) {
    return milliseconds(DrawBetween(low_ms, high_ms));
  }
  template <typename Container>
  auto& DrawElement(Container& container) {
    return *std::next(container.begin(), DrawBetween(0, container.size() - 1));
  }

 private:
  std::mt19937_64 engine_;
};

struct World {
  Random random;
  TestFleet fleet;
  FaultProfile profile;
  // The cells are nearly full, and the operator drains switches often.
  bool is_upgrade = false;
  // Most switch crashes get an exit report.
  bool has_supervisors = false;
  // Changes are repeated and cancelled.
  bool has_retries = false;
  // Some allocations are sharded.
  bool has_shards = false;
  // See kFirstConsolidationSeed.
  bool is_consolidating = false;
  // Some allocations are elastic.
  bool has_elastic = false;
  // See kFirstFencingSeed.
  bool tests_fencing = false;
  // Every fault, request and response, in order.
  std::vector<std::string> log{};
  std::vector<std::string> violations{};

  template <typename... Arguments>
  void Log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    log.push_back(fmt::format("{:6} ms {}", (fleet.now() - allocator::kStartTime) / milliseconds(1),
                              fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  template <typename... Arguments>
  void ReportViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    Log(format, std::forward<Arguments>(arguments)...);
    violations.push_back(log.back());
  }
};

}  // namespace capsule::simulation
