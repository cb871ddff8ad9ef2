// What lets the client library survive a fork. A child shares its parent's sockets and rings and
// has none of its threads, so it must not use an object that owns any.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <string_view>

namespace capsule {

// Remembers the process in which it was constructed.
class ProcessOwner {
 public:
  ProcessOwner() : fork_depth_(current_fork_depth) {}

  // Reads nothing of this object in a process that was not forked.
  bool IsInherited() const { return current_fork_depth != 0 && current_fork_depth != fork_depth_; }
  // For a method that cannot return an error. Aborts with MakeInheritedError(`class_name`).
  void AbortIfInherited(std::string_view class_name) const {
    if (IsInherited()) [[unlikely]] {
      AbortAsInherited(class_name);
    }
  }

 private:
  friend class ForkHandlers;

  [[noreturn]] static void AbortAsInherited(std::string_view class_name);

  // The number of forks between the program's start and this process.
  static uint32_t current_fork_depth;

  uint32_t fork_depth_;
};

absl::Status MakeInheritedError(std::string_view class_name);

// Keeps an inherited object allocated. Its destructor would join threads that do not exist, or
// write to connections that the parent uses.
void LeakPointer(const void* pointer);
template <typename Object>
void LeakObject(std::unique_ptr<Object> object) {
  LeakPointer(object.release());
}

// While one exists, fork waits, so that a child inherits no lock that another library holds
// meanwhile. Its thread must not wait for anything but locks.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};
// The constructor and the destructor of a ForkGuard, for a span that is not a scope.
void BlockForks();
void UnblockForks();

// Guards the hot memory, which the holder of any other lock may allocate. Fork takes it last, and
// StopGuardedThreads does not stop its users.
std::mutex& GetHotMemoryMutex();

// For an exit handler: waits until no other thread has a ForkGuard or a ForkSafeMutex, and stops
// for good each that takes one later.
void StopGuardedThreads();
bool AreGuardedThreadsStopped();

// A mutex that a child never inherits in the locked state, because fork waits until no thread holds
// one. Its holder must not wait for anything but other locks.
class ForkSafeMutex {
 public:
  void lock();
  void unlock();

 private:
  std::mutex mutex_;
};

}  // namespace capsule
