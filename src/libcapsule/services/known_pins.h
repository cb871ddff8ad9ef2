// The pins that this process has seen in replies, for packets that bypass a silent switch.
//
// All balancers share one table, because LoadBalancer::ParseReply has no balancer. It holds up to
// about a million flows, and replaces the least recently used. Thread-safe and lock-free.
#pragma once

#include <chrono>
#include <optional>

#include "capsule/limits.h"

namespace capsule::services {

struct PinKey {
  // See Completion::allocation_hash.
  uint32_t allocation_hash = 0;
  uint32_t epoch = 0;
  Word flow_hash = 0;
};

// An absent `backend` records that the flow has no pin.
void RecordPin(const PinKey& key, std::optional<uint32_t> backend);
// Returns nothing unless the pin was certainly recorded within `idle_timeout`. Its time has a
// resolution of 250 ms.
std::optional<uint32_t> FindPin(const PinKey& key, std::chrono::milliseconds idle_timeout);
// Discards every pin of an allocation, and rarely those of another one.
void InvalidatePins(uint32_t allocation_hash);
// The same for the pins to `backend` only.
void InvalidateBackendPins(uint32_t allocation_hash, uint32_t backend);

}  // namespace capsule::services
