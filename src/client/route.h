// The part of an allocation's state that channels read for each capsule, without a lock.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <mutex>

#include "capsule/address.h"
#include "capsule/limits.h"

namespace capsule::client {

class AllocationTracker;

// One consistent reading of a Route.
struct RouteState {
  // 0 while the route is unused.
  AllocationId allocation_id = 0;
  std::array<uint8_t, kTokenBytes> token{};
  uint32_t tenant_id = 0;
  // Capsules carry this epoch. It is lost when it is below latest_epoch.
  uint32_t adopted_epoch = 0;
  uint32_t latest_epoch = 0;
  uint32_t switch_ip = 0;
  // 0 while the allocation has no switch.
  uint32_t switch_port = 0;
  uint32_t deleted = 0;

  Address GetSwitchAddress() const { return {switch_ip, static_cast<uint16_t>(switch_port)}; }
  void SetSwitchAddress(Address address) {
    switch_ip = address.ip;
    switch_port = address.port;
  }
};

// A sequence lock around a RouteState. Routes are reused but never freed, so a pending capsule
// holds a plain pointer instead of a reference count, and compares allocation_id to detect reuse.
class alignas(64) Route {
 public:
  // Returns an unused route, owned by `tracker` until Release.
  static Route* Acquire(std::weak_ptr<AllocationTracker> tracker);
  void Release();

  RouteState Load() const {
    while (true) {
      const uint64_t sequence = sequence_.load(std::memory_order_acquire);
      Words words;
#pragma GCC unroll 8
      for (size_t i = 0; i < kWordCount; ++i) words[i] = words_[i].load(std::memory_order_acquire);
      if (sequence % 2 == 0 && sequence_.load(std::memory_order_relaxed) == sequence) [[likely]] {
        return std::bit_cast<RouteState>(words);
      }
    }
  }
  // The caller serializes stores.
  void Store(const RouteState& state);

  // Null when the route no longer belongs to `allocation_id`. Takes a lock.
  std::shared_ptr<AllocationTracker> FindTracker(AllocationId allocation_id);

 private:
  static constexpr size_t kWordCount = sizeof(RouteState) / sizeof(uint64_t);
  using Words = std::array<uint64_t, kWordCount>;

  // Odd during a store.
  std::atomic<uint64_t> sequence_ = 0;
  std::array<std::atomic<uint64_t>, kWordCount> words_{};
  alignas(64) std::mutex tracker_mutex_;
  std::weak_ptr<AllocationTracker> tracker_;
};

}  // namespace capsule::client
