// The part of an allocation's state that channels read for each capsule, without a lock.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/fork.h"
#include "capsule/address.h"
#include "capsule/limits.h"
#include "client/path_delay.h"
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
  // Set by the route. Changes with allocation_id.
  uint32_t generation = 0;
  // The highest that a handle has adopted. It is lost when it is below latest_epoch.
  uint32_t adopted_epoch = 0;
  uint32_t latest_epoch = 0;
  uint32_t switch_ip = 0;
  // 0 while the allocation has no switch.
  uint16_t switch_port = 0;
  // This switch left the latest probe of the latest epoch unanswered.
  bool is_silent = false;
  uint32_t deleted = 0;

  wire::Token GetToken() const {
    return std::bit_cast<wire::Token>(std::array{token_low, token_high});
  }
  void SetToken(const wire::Token& token) {
    const auto words = std::bit_cast<std::array<Word, 2>>(token);
    token_low = words[0];
    token_high = words[1];
  }
  Address GetSwitchAddress() const { return {switch_ip, switch_port}; }
  // Whether a capsule of `epoch` can be sent now.
  bool IsUsable(uint32_t epoch) const {
    return epoch >= latest_epoch && deleted == 0 && switch_port != 0;
  }
  void SetSwitchAddress(Address address) {
    is_silent = is_silent && address == GetSwitchAddress();
    switch_ip = address.ip;
    switch_port = address.port;
  }
};

// The part of a RouteState that a request carries.
struct Credentials {
  AllocationId allocation_id;
  Word token_low;
  Word token_high;
  uint32_t tenant_id;
  uint32_t generation;
};

// A sequence lock around a RouteState. Routes are reused but never freed, so a pending capsule
// holds a plain pointer instead of a reference count, and compares the generation to detect reuse.
class alignas(64) Route {
 public:
  // Returns an unused route, owned by `tracker` until Release.
  static Route* Acquire(std::weak_ptr<AllocationTracker> tracker);
  void Release();

  RouteState Load() const;
  // The caller must hold a handle of the allocation.
  const ProcessOwner& owner() const { return owner_; }

  // What a new capsule needs, without the sequence lock. The switch checks the epoch, so a mix of
  // two states is as harmless as an outdated one. The caller must hold a handle of the allocation.
  uint32_t GetGeneration() const { return Read(state_.generation); }
  uint32_t GetAdoptedEpoch() const { return Read(state_.adopted_epoch); }
  // The packed address of the switch. 0 if no capsule of the adopted epoch can be sent now.
  Word GetUsableAddress() const { return usable_address_.load(std::memory_order_acquire); }

  // Reads field by field, so that the result stays in registers.
  Credentials LoadCredentials() const {
    const uint64_t sequence = sequence_.load(std::memory_order_acquire);
    const Credentials credentials{Read(state_.allocation_id), Read(state_.token_low),
                                  Read(state_.token_high), Read(state_.tenant_id),
                                  Read(state_.generation)};
    if (IsUnchanged(sequence)) [[likely]] {
      return credentials;
    }
    const RouteState state = Load();
    return {state.allocation_id, state.token_low, state.token_high, state.tenant_id,
            state.generation};
  }

  // Cheaper than Load. If false, Load shows another generation or a later epoch.
  bool IsCurrent(uint32_t generation, uint32_t epoch) const {
    // In this order, because Store writes the generation first.
    return epoch >= Read(state_.latest_epoch) && generation == Read(state_.generation);
  }
  // Changes with each store.
  uint64_t GetSequence() const { return sequence_.load(std::memory_order_acquire); }
  // Whether the adopted epoch is usable and its switch is not silent.
  bool IsSwitchAvailable() const { return GetUsableAddress() != 0 && !Read(state_.is_silent); }
  // The caller serializes stores.
  void Store(const RouteState& state);

  // What the prober and the channels know about the path to the switch. No part of the sequence.
  PathDelay GetPathDelay() const { return path_delay_.load(std::memory_order_relaxed); }
  void SetPathDelay(PathDelay delay) {
    if (delay != GetPathDelay()) path_delay_.store(delay, std::memory_order_relaxed);
  }
  // A lane has had an answer of the switch after this time.
  TimePoint GetLaneAnswerTime() const { return lane_answer_time_.load(std::memory_order_relaxed); }
  void RecordLaneAnswer(TimePoint time) {
    if (time > GetLaneAnswerTime()) lane_answer_time_.store(time, std::memory_order_relaxed);
  }
  // Whether an Endpoint has accepted the allocation through this route.
  bool HasEndpoint() const { return has_endpoint_.load(std::memory_order_relaxed); }
  void RecordEndpoint() { has_endpoint_.store(true, std::memory_order_relaxed); }

  // Null when the route no longer belongs to `allocation_id`. Takes a lock.
  std::shared_ptr<AllocationTracker> FindTracker(AllocationId allocation_id);

 private:
  template <typename Field>
  static Field Read(Field& field) {
    return std::atomic_ref(field).load(std::memory_order_acquire);
  }

  bool IsUnchanged(uint64_t sequence) const {
    return sequence_.load(std::memory_order_relaxed) == (sequence & ~uint64_t{1});
  }

  // Odd during a store.
  std::atomic<uint64_t> sequence_ = 0;
  std::atomic<Word> usable_address_ = 0;
  // Accessed through std::atomic_ref only. What each capsule reads is in the first cache line.
  mutable RouteState state_;
  ProcessOwner owner_;
  std::atomic<PathDelay> path_delay_;
  std::atomic<TimePoint> lane_answer_time_;
  std::atomic<bool> has_endpoint_ = false;
  ForkSafeMutex tracker_mutex_;
  std::weak_ptr<AllocationTracker> tracker_;
};

}  // namespace capsule::client
