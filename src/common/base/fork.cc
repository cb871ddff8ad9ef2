#include "base/fork.h"

#include <pthread.h>

#include <atomic>

#include "base/check.h"
#include "base/status.h"

namespace capsule {
namespace {

// Held for reading by each thread that holds a ForkSafeMutex or a ForkGuard, and for writing during
// a fork. A thread takes it only before its first mutex, so nested ones keep one lock order.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;
constinit std::mutex hot_memory_mutex;
thread_local uint32_t held_mutex_count = 0;
constinit std::atomic<bool> are_threads_stopped = false;

}  // namespace

void BlockForks() {
  if (held_mutex_count++ == 0) pthread_rwlock_rdlock(&fork_lock);
}

void UnblockForks() {
  if (--held_mutex_count == 0) pthread_rwlock_unlock(&fork_lock);
}

class ForkHandlers {
 public:
  ForkHandlers() noexcept {
    pthread_atfork(
        [] {
          pthread_rwlock_wrlock(&fork_lock);
          hot_memory_mutex.lock();
        },
        [] {
          hot_memory_mutex.unlock();
          pthread_rwlock_unlock(&fork_lock);
        },
        [] {
          hot_memory_mutex.unlock();
          pthread_rwlock_init(&fork_lock, nullptr);
          ++ProcessOwner::current_fork_depth;
        });
  }
};

uint32_t ProcessOwner::current_fork_depth = 0;
const ForkHandlers kForkHandlers;

void ProcessOwner::AbortAsInherited(std::string_view class_name) {
  AbortOnFailedCheck(__FILE__, __LINE__, "!IsInherited()",
                     GetMessage(MakeInheritedError(class_name)));
}

absl::Status MakeInheritedError(std::string_view class_name) {
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "the {} was inherited through fork and belongs to the parent process; open a "
                   "new one in the child",
                   class_name);
}

void LeakPointer(const void* pointer) {
  // Keeps it reachable for leak checkers.
  struct Node {
    const void* pointer;
    const Node* next;
  };
  static std::atomic<const Node*> head = nullptr;
  auto* node = new Node{pointer, nullptr};
  node->next = head.exchange(node);
}

ForkGuard::ForkGuard() { BlockForks(); }

ForkGuard::~ForkGuard() { UnblockForks(); }

std::mutex& GetHotMemoryMutex() { return hot_memory_mutex; }

void StopGuardedThreads() {
  if (held_mutex_count++ == 0) pthread_rwlock_wrlock(&fork_lock);
  are_threads_stopped = true;
}

bool AreGuardedThreadsStopped() { return are_threads_stopped; }

void ForkSafeMutex::lock() {
  BlockForks();
  mutex_.lock();
}

void ForkSafeMutex::unlock() {
  mutex_.unlock();
  UnblockForks();
}

}  // namespace capsule
