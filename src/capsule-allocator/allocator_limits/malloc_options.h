// jemalloc's options for the allocator, and for the benchmark of its core.
#pragma once

namespace capsule::allocator {

// With an arena for each thread, the pages that one thread has freed are of no use to the others.
// See journal/front-end-threads.md. Huge pages spare a change in a large ledger most of its TLB
// misses. See journal/resize-steps.md.
inline constexpr char kMallocOptions[] = "narenas:1,thp:always,metadata_thp:auto";

}  // namespace capsule::allocator
