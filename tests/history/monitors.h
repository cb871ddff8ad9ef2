// The recorder's threads that only observe. Each runs until `stop` is requested.
#pragma once

#include <filesystem>
#include <stop_token>

#include "history/recording.h"
#include "launcher/local_cluster.h"

namespace capsule::history {

// Lists the allocations ten times a second through the replica with index `replica` only.
void RecordListings(const std::stop_token& stop, Recording& recording, uint32_t replica);

// Records each late wake-up of a thread that sleeps.
void RecordSchedulerStalls(const std::stop_token& stop, Recording& recording);

// Records each slow fsync of the scratch file `path`, which should be on etcd's file system.
void RecordDiskStalls(const std::stop_token& stop, Recording& recording,
                      const std::filesystem::path& path);

// Records the run-queue waits of the event loop of the allocator with index `replica`.
void RecordAllocatorStalls(const std::stop_token& stop, Recording& recording,
                           const LocalCluster* cluster, uint32_t replica);

// Measures about 1,000 UDP round trips a second to another thread, which sleeps between them.
void RecordEchoes(const std::stop_token& stop, Recording& recording);

}  // namespace capsule::history
