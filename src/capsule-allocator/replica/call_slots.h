// Bounds the work that one tenant has under way behind a replica's front end.
//
// The queues further on (the bus, a cell, a switch) are first in, first out. A tenant's backlog
// waits here instead, so those queues hold only a few of its calls, and tenants take turns in them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "replica/task.h"

namespace capsule::replica {

// The limits on one kind of call, for one tenant on one replica.
struct SlotLimits {
  size_t slot_count;
  // Once its call has moved some bytes, a slot stays taken for this long for each KiB.
  Duration hold_time_per_kib{};
  Duration min_hold_time{};
  // Unless zero, the slot is free after this long even if its call goes on.
  Duration max_hold_time{};

  Duration ComputeHoldTime(size_t byte_count) const {
    return std::max(min_hold_time, hold_time_per_kib * static_cast<int64_t>(byte_count >> 10));
  }
};

// Changes and gets: 500 KB/s in all, because the store writes a record several times. A call that
// waits for memory, a busy allocation or a dead switch costs nothing meanwhile, and must not block
// the tenant's others.
inline constexpr SlotLimits kSmallCallSlots{.slot_count = 8,
                                            .hold_time_per_kib = std::chrono::milliseconds(16),
                                            .max_hold_time = std::chrono::milliseconds(25)};
// 64 MB/s in all.
inline constexpr SlotLimits kMemorySlots{4, std::chrono::microseconds(64)};
// Those of them for one allocation, also while they wait for its switch. More would be repeated in
// random order, and one that 1,024 others overtake gets UNKNOWN.
inline constexpr SlotLimits kAllocationMemorySlots{4};
// Those of them that compete with other tenants for a retry.
inline constexpr SlotLimits kMemoryRetrySlots{4};
// Those of them that move over 256 KiB, while they are at the switch: 16 MB/s. The largest occupies
// the switch's control thread for about 10 ms.
inline constexpr SlotLimits kLargeMemorySlots{1, std::chrono::microseconds(64)};
// 8 MB/s. A byte of a record costs several times as much as a byte of memory contents.
inline constexpr SlotLimits kListSlots{1, std::chrono::microseconds(128)};
// 32 MB/s or 10,000 updates per second, for all the tenant's watches on one front-end thread.
inline constexpr SlotLimits kWatchSlots{1, std::chrono::microseconds(32),
                                        std::chrono::microseconds(100)};

// The slots of one tenant for one kind of call.
struct SlotPool {
  explicit SlotPool(size_t slot_count) : semaphore(slot_count) {}

  Semaphore semaphore;
  // Of calls that had lost their slot when they ended. Each is waited out by one later call.
  std::vector<Duration> unpaid_hold_times;
};

// Taken until the last pointer to it is destroyed.
class CallSlot : public std::enable_shared_from_this<CallSlot> {
 public:
  CallSlot(const asio::any_io_executor& executor, const SlotLimits& limits)
      : limits_(limits), timer_(executor) {}

  // Keeps the slot taken for the time that `byte_count` costs. Call it at most once.
  void ChargeBytes(size_t byte_count) {
    const Duration hold_time = limits_.ComputeHoldTime(byte_count);
    if (!pool_ || hold_time == Duration::zero()) return;
    if (!permit_) return pool_->unpaid_hold_times.push_back(hold_time);
    timer_.expires_after(hold_time);
    timer_.async_wait([self = shared_from_this()](const asio::error_code&) {});
  }

  // Frees the slot while the call waits for something that costs nothing.
  void Release() { permit_.reset(); }

  // Waits for the call's turn, unless it has the slot.
  Task<void> Take() {
    if (!pool_ || permit_) co_return;
    permit_ = co_await pool_->semaphore.Acquire();
    if (std::vector<Duration>& unpaid = pool_->unpaid_hold_times; !unpaid.empty()) {
      const Duration hold_time = unpaid.back();
      unpaid.pop_back();
      co_await SleepFor(hold_time);
    }
    if (limits_.max_hold_time != Duration::zero()) ScheduleRelease();
  }

 private:
  friend class CallSlots;

  void ScheduleRelease() {
    timer_.expires_after(limits_.max_hold_time);
    timer_.async_wait([weak = weak_from_this()](const asio::error_code& error) {
      if (const auto self = weak.lock(); self && !error) self->permit_.reset();
    });
  }

  const SlotLimits& limits_;
  asio::steady_timer timer_;
  // Both are null for the operator.
  std::shared_ptr<SlotPool> pool_;
  Semaphore::Permit permit_;
};

// One thread only, as are its slots.
class CallSlots {
 public:
  // Serves a tenant's calls in arrival order, and those without `tenant_key`, the operator's, at
  // once. `limits` is one of the constants above.
  Task<std::shared_ptr<CallSlot>> Acquire(std::optional<uint64_t> tenant_key,
                                          const SlotLimits& limits) {
    const auto executor = co_await asio::this_coro::executor;
    auto slot = std::make_shared<CallSlot>(executor, limits);
    if (!tenant_key) co_return slot;
    slot->pool_ = GetPool(*tenant_key, limits);
    co_await slot->Take();
    co_return slot;
  }

  // Forgets the tenants that are idle.
  void Prune() {
    absl::erase_if(pools_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }

 private:
  std::shared_ptr<SlotPool> GetPool(uint64_t tenant_key, const SlotLimits& limits) {
    std::shared_ptr<SlotPool>& pool = pools_[{tenant_key, &limits}];
    if (!pool) pool = std::make_shared<SlotPool>(limits.slot_count);
    return pool;
  }

  absl::flat_hash_map<std::pair<uint64_t, const SlotLimits*>, std::shared_ptr<SlotPool>> pools_;
};

}  // namespace capsule::replica
