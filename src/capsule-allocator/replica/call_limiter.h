// Keeps one tenant's control calls from crowding out those of the others. This file does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>

#include "allocator_limits/limits.h"
#include "base/pacer.h"
#include "base/status.h"
#include "base/timing.h"

namespace capsule::replica {

// Thread-safe.
class CallLimiter {
 public:
  struct Admission {
    // How long the call must wait before it runs.
    Duration delay{};
    // The call is in progress until this is destroyed.
    std::shared_ptr<const void> slot;
  };

  // UNAVAILABLE when the tenant's credential has kMaxCallsInProgress calls.
  absl::StatusOr<Admission> Admit(uint64_t credential_nonce, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    TenantState& state = tenants_[credential_nonce];
    if (state.slot.use_count() > kMaxCallsInProgress) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "the tenant has {} calls in progress on this replica; repeat the call later",
                       kMaxCallsInProgress);
    }
    return Admission{state.pacer.Charge(now, kCallInterval, kCallBurstCount * kCallInterval),
                     state.slot};
  }

  // Forgets the tenants that are idle.
  void Prune(TimePoint now) {
    const std::scoped_lock lock(mutex_);
    absl::erase_if(tenants_, [now](const auto& entry) {
      return entry.second.slot.use_count() == 1 && entry.second.pacer.IsIdle(now);
    });
  }

 private:
  struct TenantState {
    // Each call in progress holds a copy.
    std::shared_ptr<const void> slot = std::make_shared<char>();
    Pacer pacer;
  };

  std::mutex mutex_;
  // Guarded by mutex_.
  absl::flat_hash_map<uint64_t, TenantState> tenants_;
};

}  // namespace capsule::replica
