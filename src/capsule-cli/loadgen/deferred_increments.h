// Increments scattered counters in bulk, so that their cache and TLB misses overlap and recur less.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <utility>

namespace capsule::loadgen {

// Not thread-safe.
class DeferredIncrements {
 public:
  // `counter` must stay valid until the next Flush.
  void Add(uint32_t& counter) {
    counters_[size_++] = &counter;
    if (size_ == counters_.size()) Flush();
  }

  void Flush() {
    for (uint32_t* counter : std::span(counters_).first(std::exchange(size_, 0))) ++*counter;
  }

 private:
  size_t size_ = 0;
  std::array<uint32_t*, 2048> counters_{};
};

}  // namespace capsule::loadgen
