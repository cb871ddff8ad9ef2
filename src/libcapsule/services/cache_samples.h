// The capsules with which clients report their reads to the origin, and ask for its estimates.
//
// They have no arguments, so an origin recognizes them only after it has ruled out a read or write.
// The first byte of the payload is a SizingKind.
#pragma once

#include "services/cache_protocol.h"

namespace capsule::services {

enum class SizingKind : uint8_t {
  // ReadSamples follow. There is no reply.
  kSamples = 0xa0,
  // The reply is kOriginOk, with HitRatioEstimates as its payload.
  kQuery,
};

struct [[gnu::packed]] ReadSample {
  Word key_hash = 0;
  Admission admission = Admission::kNone;
  // kSingleRow or kHead.
  ReadMode mode = ReadMode::kHead;
};

inline constexpr size_t kMaxSamplesPerCapsule = 128;
static_assert(1 + kMaxSamplesPerCapsule * sizeof(ReadSample) <= kMaxPayloadBytes);

inline const Program& GetSizingProgram() {
  static const Program& program = GetSharedProgram("forward 0");
  return program;
}

}  // namespace capsule::services
