// Linking allocation_counter.cc replaces the global operator new with one that counts.
#pragma once

#include <cstddef>

namespace capsule {

// The calls to operator new that the calling thread has made.
size_t GetThreadAllocationCount();

}  // namespace capsule
