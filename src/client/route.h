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
#include "wire/format.h"

namespace capsule::client {

class AllocationTracker;

// One consistent reading of a Route.
struct RouteState {
  // 0 while the route is unused.
  AllocationId allocation_id = 0;
  Word token_low = 0;
  Word token_high = 0;
  uint32_t tenant_id = 0;
  // Capsules carry this epoch. It is lost when it is below latest_epoch.
  uint32_t adopted_epoch = 0;
  uint32_t latest_epoch = 0;
  uint32_t switch_ip = 0;
  // 0 while the allocation has no switch.
  uint32_t switch_port = 0;
  uint32_t deleted = 0;
  // Set by the route. Changes with allocation_id.
  uint32_t generation = 0;

  wire::Token GetToken() const {
    return std::bit_cast<wire::Token>(std::array{token_low, token_high});
  }
  void SetToken(const wire::Token& token) {
    const auto words = std::bit_cast<std::array<Word, 2>>(token);
    token_low = words[0];
    token_high = words[1];
  }
  Address GetSwitchAddress() const { return {switch_ip, static_cast<uint16_t>(switch_port)}; }
  // Whether a capsule of `epoch` can be sent now.
  bool IsUsable(uint32_t epoch) const {
    return epoch >= latest_epoch && deleted == 0 && switch_port != 0;
  }
  void SetSwitchAddress(Address address) {
    switch_ip = address.ip;
    switch_port = address.port;
  }
};

// A sequence lock around a RouteState. Routes are reused but never freed, so a pending capsule
// holds a plain pointer instead of a reference count, and compares the generation to detect reuse.
class alignas(64) Route {
 public:
  // Returns an unused route, owned by `tracker` until Release.
  static Route* Acquire(std::weak_ptr<AllocationTracker> tracker);
  void Release();

  // Reads field by field, so that the result stays in registers. A copy through an array of words
  // stalls on store forwarding.
  RouteState Load() const {
    while (true) {
      const uint64_t sequence = sequence_.load(std::memory_order_acquire);
      const RouteState state{Read(state_.allocation_id), Read(state_.token_low),
                             Read(state_.token_high),    Read(state_.tenant_id),
                             Read(state_.adopted_epoch), Read(state_.latest_epoch),
                             Read(state_.switch_ip),     Read(state_.switch_port),
                             Read(state_.deleted),       Read(state_.generation)};
      if (sequence % 2 == 0 && sequence_.load(std::memory_order_relaxed) == sequence) [[likely]] {
        return state;
      }
    }
  }
  // Cheaper than Load. If false, Load shows another generation or a later epoch.
  bool IsCurrent(uint32_t generation, uint32_t epoch) const {
    // In this order, because Store writes the generation first.
    return epoch >= Read(state_.latest_epoch) && generation == Read(state_.generation);
  }
  // Changes with each store.
  uint64_t GetSequence() const { return sequence_.load(std::memory_order_acquire); }
  // The caller serializes stores.
  void Store(const RouteState& state);

  // Null when the route no longer belongs to `allocation_id`. Takes a lock.
  std::shared_ptr<AllocationTracker> FindTracker(AllocationId allocation_id);

 private:
  template <typename Field>
  static Field Read(Field& field) {
    return std::atomic_ref(field).load(std::memory_order_acquire);
  }

  // Odd during a store.
  std::atomic<uint64_t> sequence_ = 0;
  // Accessed through std::atomic_ref only.
  mutable RouteState state_;
  alignas(64) std::mutex tracker_mutex_;
  std::weak_ptr<AllocationTracker> tracker_;
};

}  // namespace capsule::client
