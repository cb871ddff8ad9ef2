// Lets a service see every record that the handles of this process receive.
#pragma once

#include "capsule/allocation.h"

namespace capsule::client {

// Called before the handle shows `info`, with its lock held, so it must not call a handle.
using RecordObserver = void (*)(uint32_t handle_hash, const AllocationInfo& info);

// Adds `observer` unless it is set already. A process has up to two: the balancer's and the
// cache's.
void SetRecordObserver(RecordObserver observer);

}  // namespace capsule::client
