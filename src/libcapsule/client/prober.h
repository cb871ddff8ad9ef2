// Detects dead switches without the allocator.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "base/timing.h"
#include "client/allocation_registry.h"

namespace capsule::client {

// A thread that probes every open allocation once per interval. It measures each PathDelay, marks
// the switch silent after one round without an answer, or several on a slow path, and the
// allocation unreachable after kProbeMissLimit in a row. Counting rounds instead of time means that
// a client that was itself suspended reports nothing.
class Prober {
 public:
  static constexpr uint32_t kProbeMissLimit = 8;

  // Runs on the prober's thread when a probe suggests that the client's record is out of date.
  using RefreshFunction = std::function<void(AllocationId)>;

  // `registry` must outlive the prober.
  static absl::StatusOr<std::unique_ptr<Prober>> Start(AllocationRegistry& registry,
                                                       Duration interval, RefreshFunction refresh);
  ~Prober();

 private:
  class Impl;
  explicit Prober(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace capsule::client
