// The first table of a cache, in which origins record who serves it and which keys are being
// written. Origins change its words only by compare-and-swap. See journal/cache-takeover.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <chrono>
#include <string>
#include <vector>

#include "base/timing.h"
#include "capsule/client.h"
#include "client_limits/limits.h"
#include "services/cache_protocol.h"

namespace capsule::services {

// A generation identifies an origin, which gets it as AllocationSpec::origin_generation. Every word
// is 0 in a new epoch.
enum ControlIndex : uint8_t {
  // The generation whose rows are valid. Reads add it to the time, and each exceeds the last by
  // more than any lifetime, so raising it expires every row.
  kGenerationIndex,
  // The generation of the origin that began a takeover last.
  kOwnerIndex,
  // The generation that may hold the origin lease, with kReleasedBit once it has given that up.
  kHolderIndex,
  // A table that release 0.2 has written has an address here.
  kUnusedIndex,
  // kAllWritesRegistered, or the generation of an origin that found registrations missing, plus 1
  // if a store write of its own has failed.
  kCompletenessIndex,
  // The remaining words are slots.
  kFirstSlotIndex,
};
inline constexpr Word kReleasedBit = Word{1} << 63;
inline constexpr Word kAllWritesRegistered = 1;

// A slot registers a write: [kInheritedBit, a sequence number, the key's fingerprint or 0]. A new
// origin changes every slot, after which its predecessor can register nothing.
inline constexpr Word kInheritedBit = Word{1} << 63;
inline constexpr Word kFingerprintMask = 0xffffff;
// Matches every key, so any number of writes can share its slot.
inline constexpr Word kWildcardFingerprint = kFingerprintMask;

constexpr Word ComputeFingerprint(Word key_hash) {
  return std::clamp<Word>(key_hash >> 40, 1, kWildcardFingerprint - 1);
}
constexpr Word MakeSlotWord(Word sequence, Word fingerprint) {
  return (sequence * (kFingerprintMask + 1) & ~kInheritedBit) | fingerprint;
}

struct ControlWord {
  uint32_t index = 0;
  Word value = 0;
};

// A compare-and-swap of one control word. Its result is the value that it found.
CacheCapsule MakeControlSwap(const ControlSwap& swap);

// The state with which an origin starts.
struct Takeover {
  Word generation = 0;
  uint32_t epoch = 0;
  TimePoint lease_start_time{};
  // See AllocationSpec::origin_socket_id. Empty if the socket is unknown.
  std::string socket_id{};
  Word slot_sequence = 0;
  // Random.
  Word secret = 0;
  // Half of the free slots, which leaves the rest to a successor if this origin dies.
  std::vector<ControlWord> own_slots{};
  // Writes of earlier origins that may still reach the store.
  std::vector<ControlWord> inherited_slots{};
  // There may be other such writes, of any key.
  bool has_unregistered_writes = false;
};

// The clock, channel and allocators of a takeover. Its methods may block.
class TakeoverIo : public CapsuleSink {
 public:
  virtual TimePoint GetTime() const = 0;
  virtual void Sleep(Duration duration) = 0;
  // Waits for every submitted capsule. The views of a result are valid during `handle_completion`.
  virtual void WaitForCompletions(absl::FunctionRef<void(const Completion&)> handle_completion) = 0;
  // The update may still take effect after `deadline`. After a conflict, starts a read of the
  // record.
  virtual absl::Status ChangeOrigin(const OriginChange& change, TimePoint deadline) = 0;

 protected:
  ~TakeoverIo() = default;
};

// TakeOverCache for the socket `socket_id`. `secret` is random.
absl::StatusOr<Takeover> RunTakeover(TakeoverIo& io, const Allocation& allocation,
                                     std::string socket_id, Word secret);

// Fences every earlier origin, waits until none holds the lease, and expires every row. Blocks.
absl::StatusOr<Takeover> TakeOverCache(const Allocation& allocation, Address endpoint_address);

}  // namespace capsule::services
