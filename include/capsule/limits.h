// The fixed dimensions of a switch and the limits on an allocation.
#pragma once

#include <cstddef>
#include <cstdint>

namespace capsule {

using Word = uint64_t;
using AllocationId = uint64_t;
using SwitchId = uint32_t;

inline constexpr uint32_t kStageCount = 20;
inline constexpr uint32_t kStageWords = 65536;
// Rounding arrays up to larger blocks causes refusals at 95% full; see journal/placement.md.
inline constexpr uint32_t kBlockWords = 128;
inline constexpr uint32_t kBlocksPerStage = kStageWords / kBlockWords;
inline constexpr uint32_t kBlocksPerSwitch = kStageCount * kBlocksPerStage;

// A capsule makes one access per stage, so each array needs a stage of its own.
inline constexpr uint32_t kMaxArrays = kStageCount;
inline constexpr uint32_t kMaxEndpoints = 64;
inline constexpr uint32_t kMaxShardCount = 64;
inline constexpr uint32_t kMaxAllowedNetworks = 8;
inline constexpr size_t kMaxNameBytes = 128;
inline constexpr size_t kMaxMetadataBytes = 1024;
inline constexpr size_t kTokenBytes = 16;

// For a tenant that was created without a quota, in each cell: the memory of one switch.
inline constexpr uint64_t kDefaultQuotaWords = uint64_t{kStageCount} * kStageWords;

// The UDP payload that fits an MTU of 1,280 bytes. A larger capsule or reply travels as two.
inline constexpr size_t kMaxDatagramBytes = 1248;
// Of a capsule, and of an endpoint's reply. A capsule's program, arguments and payload also have
// kMaxCapsuleBytes together, which matters only for a program above 664 bytes.
inline constexpr size_t kMaxPayloadBytes = 1472;
inline constexpr size_t kMaxCapsuleBytes = 2392;

}  // namespace capsule
