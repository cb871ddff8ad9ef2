// The generator's record of one tenant, which has one allocation.
#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <utility>

#include "capsule/allocation.h"
#include "loadgen/bystander.h"
#include "loadgen/driver.h"
#include "loadgen/sizing.h"

namespace capsule::loadgen {

// For locks that are taken for each capsule and almost never contended.
class SpinLock {
 public:
  void lock() {
    while (is_locked_.exchange(true, std::memory_order_acquire)) std::this_thread::yield();
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> is_locked_ = false;
};

// Of the flooding tenant, and of a tenant that has not started.
inline constexpr uint32_t kNoRank = UINT32_MAX;

// Lives until the end of the run, so that tags may hold its address. One worker sends for it at a
// time, but for a moment after a move the previous worker still receives its answers.
struct alignas(64) Tenant {
  SpinLock lock;

  // Guarded by `lock`.
  // A change is in progress, so the tenant is not a bystander.
  bool is_changing = false;
  // The index of its switch among those of its worker.
  uint16_t lane = 0;
  // The epoch that the driver's model describes.
  uint32_t epoch = 0;
  uint32_t pending_count = 0;
  // Null after the tenant has left.
  std::unique_ptr<Driver> driver;
  // Null when the tenant sends too little for a comparison of its own.
  std::unique_ptr<BystanderSamples> samples;

  // Constant once the tenant has joined.
  AllocationId allocation_id = 0;
  uint32_t rank = kNoRank;

  // Guarded by the mutex of the Population.
  Allocation allocation;
  TenantShape shape;
  // As last acknowledged. Empty after a resize with an unknown outcome.
  std::vector<TableSpec> tables;
  uint64_t word_count = 0;
  SwitchId switch_id = 0;
  uint32_t worker_index = 0;
  double weight = 0;
  uint64_t revision = 0;
  // A churn thread owns it.
  bool is_reserved = false;
};

// Holds the lock of at most one tenant, so that consecutive capsules of a tenant lock it once.
class TenantLockHolder {
 public:
  void Acquire(Tenant& tenant) {
    if (tenant_ == &tenant) return;
    Release();
    tenant.lock.lock();
    tenant_ = &tenant;
  }
  void Release() {
    if (tenant_ != nullptr) std::exchange(tenant_, nullptr)->lock.unlock();
  }

 private:
  Tenant* tenant_ = nullptr;
};

}  // namespace capsule::loadgen
