#include "dataplane/allocation_counter.h"

#include <cstdlib>
#include <new>

namespace {
thread_local size_t allocation_count = 0;
}  // namespace

size_t capsule::GetThreadAllocationCount() { return allocation_count; }

void* operator new(size_t size, const std::nothrow_t&) noexcept {
  ++allocation_count;
  return std::malloc(size == 0 ? 1 : size);
}

void* operator new(size_t size) {
  void* memory = operator new(size, std::nothrow);
  if (memory == nullptr) std::abort();
  return memory;
}

void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t) noexcept { std::free(memory); }
