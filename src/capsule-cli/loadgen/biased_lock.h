// A lock that its usual thread takes without an atomic read-modify-write instruction, which would
// wait for every earlier store that missed the cache. See journal/client-working-set.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "base/spin_lock.h"

namespace capsule::loadgen {

class LockHolder;

// After many consecutive acquisitions by one LockHolder, the lock is biased to it: the holder's own
// lock then stands for this one. Any other thread revokes the bias, which waits for the holder's
// next Release.
class BiasedLock {
 public:
  void lock() {
    LockUnbiased();
    acquisition_count_ = 0;
  }
  void unlock() { lock_.unlock(); }

 private:
  friend class LockHolder;

  void LockUnbiased();

  // Set with both lock_ and the owner's lock. Cleared with the owner's lock.
  std::atomic<LockHolder*> owner_ = nullptr;
  SpinLock lock_;
  // Guarded by lock_. The number of consecutive acquisitions by the holder with this ID.
  uint16_t acquisition_count_ = 0;
  uint32_t holder_id_ = 0;
};

// One thread's access to many locks, one at a time. It must outlive their last use.
class alignas(64) LockHolder {
 public:
  // Holds `lock` until the next Acquire or Release.
  void Acquire(BiasedLock& lock) {
    if (!has_own_lock_ || lock.owner_.load(std::memory_order_relaxed) != this) [[unlikely]] {
      AcquireSlowly(lock);
    }
  }

  // Must be called often, and before the thread waits for anything.
  void Release() {
    if (unbiased_lock_ != nullptr) unbiased_lock_->unlock();
    unbiased_lock_ = nullptr;
    if (!has_own_lock_) return;
    if (revoked_lock_.load(std::memory_order_relaxed) != nullptr) [[unlikely]] {
      ClearBias(*revoked_lock_.exchange(nullptr, std::memory_order_acquire));
    }
    has_own_lock_ = false;
    own_lock_.unlock();
  }

 private:
  friend class BiasedLock;

  // While two threads use a lock, neither reaches this count, so neither waits for a revocation.
  static constexpr uint16_t kAcquisitionsBeforeBias = 64;

  [[gnu::noinline]] void AcquireSlowly(BiasedLock& lock) {
    if (unbiased_lock_ == &lock) return;
    Release();
    if (lock.owner_.load(std::memory_order_relaxed) == this) {
      own_lock_.lock();
      has_own_lock_ = true;
      if (lock.owner_.load(std::memory_order_relaxed) == this) return;
      Release();
    }
    lock.LockUnbiased();
    lock.acquisition_count_ = lock.holder_id_ == id_ ? lock.acquisition_count_ + 1 : 1;
    lock.holder_id_ = id_;
    if (lock.acquisition_count_ < kAcquisitionsBeforeBias) {
      unbiased_lock_ = &lock;
      return;
    }
    lock.acquisition_count_ = 0;
    own_lock_.lock();
    has_own_lock_ = true;
    lock.owner_.store(this, std::memory_order_release);
    lock.unlock();
  }

  // For another thread. The caller repeats it until `lock` has no owner.
  void RequestRevocation(BiasedLock& lock) {
    if (own_lock_.try_lock()) {
      ClearBias(lock);
      own_lock_.unlock();
    } else {
      revoked_lock_.store(&lock, std::memory_order_release);
      std::this_thread::yield();
    }
  }

  // Requires own_lock_.
  void ClearBias(BiasedLock& lock) {
    if (lock.owner_.load(std::memory_order_relaxed) != this) return;
    lock.owner_.store(nullptr, std::memory_order_release);
  }

  static inline std::atomic<uint32_t> last_id_ = 0;

  const uint32_t id_ = ++last_id_;
  bool has_own_lock_ = false;
  BiasedLock* unbiased_lock_ = nullptr;
  alignas(64) SpinLock own_lock_;
  std::atomic<BiasedLock*> revoked_lock_ = nullptr;
};

inline void BiasedLock::LockUnbiased() {
  while (true) {
    // Without lock_, so that the owner never waits for a thread that has yielded.
    while (LockHolder* owner = owner_.load(std::memory_order_acquire)) {
      owner->RequestRevocation(*this);
    }
    lock_.lock();
    if (owner_.load(std::memory_order_acquire) == nullptr) return;
    lock_.unlock();
  }
}

}  // namespace capsule::loadgen
