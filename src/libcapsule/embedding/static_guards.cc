// Makes fork wait for the initializers of function-local statics. A child that inherited a guard in
// progress would wait for it for ever. So an initializer must not wait for anything but locks.
#include <cstdint>

#include "base/fork.h"

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {

int __real___cxa_guard_acquire(int64_t* guard);
void __real___cxa_guard_release(int64_t* guard);
void __real___cxa_guard_abort(int64_t* guard);

int __wrap___cxa_guard_acquire(int64_t* guard) {
  capsule::BlockForks();
  const int must_initialize = __real___cxa_guard_acquire(guard);
  if (must_initialize == 0) capsule::UnblockForks();
  return must_initialize;
}

void __wrap___cxa_guard_release(int64_t* guard) {
  __real___cxa_guard_release(guard);
  capsule::UnblockForks();
}

void __wrap___cxa_guard_abort(int64_t* guard) {
  __real___cxa_guard_abort(guard);
  capsule::UnblockForks();
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
