// The variants of the program that pins a load balancer's flows. The first argument of each is the
// flow's hash.
#pragma once

#include <chrono>
#include <optional>

#include "capsule/program.h"

namespace capsule::services {

// The second way uses bits of the flow hash that select neither the first row nor the pool slot.
inline constexpr int kSecondHashShift = 22;

// Each forwards to the flow's backend. They differ while the switch lacks the pool.
//
// Replies without any effect, for Request::retry_on_reply.
const Program& GetForwardProgram(std::chrono::microseconds idle_timeout);
// Forwards to `fallback_backend` without pinning the flow. Without one, it faults.
const Program& GetFallbackProgram(std::chrono::microseconds idle_timeout,
                                  std::optional<uint32_t> fallback_backend);
// Replies with the words that a backend would return.
const Program& GetLookupProgram(std::chrono::microseconds idle_timeout);

// The lookup of a UDP proxy. A backend's word is its index plus one, or 0 for none. The further
// arguments:
//
// generation         Of the pool that the sender knows.
// offered_word       A flow without a pin gets this backend instead of its slot's. A later pool may
//                    have removed it, so under one the flow gets no backend.
// removed_word       That pool has removed this backend. Under it, a pin to the backend is
// replaced. lifetime_us        The pin lasts at least this long. claim_lifetime_us  The same for
// its row in the second way. A capsule can shorten that, so it must
//                    also cover the renewals of other senders.
const Program& GetPinProgram();
enum PinResult : uint8_t {
  // UINT64_MAX for none.
  kPinBackend,
  kPinState,
  // Of the flow's slot.
  kPinPoolGeneration,
  // With PinState::kPinned, the pin's deadline before the capsule. The later of the two remains.
  kPinOldDeadline,
  kPinNewDeadline,
};

}  // namespace capsule::services
