// The generator's record of one tenant, which has one allocation.
#pragma once

#include <memory>

#include "capsule/allocation.h"
#include "loadgen/biased_lock.h"
#include "loadgen/bystander.h"
#include "loadgen/driver.h"
#include "loadgen/sizing.h"

namespace capsule::loadgen {

// Of the flooding tenant, and of a tenant that has not started.
inline constexpr uint32_t kNoRank = UINT32_MAX;

// Lives until the end of the run, so that tags may hold its address. One worker sends for it at a
// time, but for a moment after a move the previous worker still receives its answers.
struct alignas(64) Tenant {
  BiasedLock lock;

  // Guarded by `lock`.
  // A change is in progress, so the tenant is not a bystander.
  bool is_changing = false;
  // The index of its switch among those of its worker.
  uint16_t lane = 0;
  // The epoch that the driver's model describes.
  uint32_t epoch = 0;
  uint32_t pending_count = 0;
  // A fault of its switch may delay the capsules that are scheduled before this time.
  int64_t fault_end_ns = 0;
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

}  // namespace capsule::loadgen
