// Values that have one element, called a lane, for each capsule of a group.
//
// The loops over all lanes have a fixed length and no branch, so the compiler vectorizes them.
// They cover the first `kWidth` lanes, or with kScalarWidth only the selected ones.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "capsule/limits.h"

namespace capsule::pipeline {

inline constexpr uint32_t kLaneCount = 32;
// A group of at most this many capsules runs in code that touches only their lanes.
inline constexpr uint32_t kNarrowLaneCount = 8;

// For a processor without 64-bit vector comparisons.
inline constexpr uint32_t kScalarWidth = 0;

// Bit i stands for lane i. A lower lane holds an older capsule.
using LaneMask = uint32_t;

struct alignas(64) LaneWords : std::array<Word, kLaneCount> {};

constexpr LaneMask GetLaneBit(uint32_t lane) { return LaneMask{1} << lane; }
// Returns the lanes below `count`, which is at most kLaneCount.
constexpr LaneMask GetFirstLanes(uint32_t count) { return (uint64_t{1} << count) - 1; }

// A table, because x86-64 has no variable vector shift before AVX2.
inline constexpr LaneWords kLaneBits = [] {
  LaneWords bits = {};
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) bits[lane] = GetLaneBit(lane);
  return bits;
}();

// Returns the index of the lowest set bit. Requires mask != 0.
inline size_t FindLowestBit(uint32_t mask) {
  // The modulo saves a sign extension.
  return static_cast<size_t>(__builtin_ctz(mask)) % 32;
}

// Calls `visit(lane)` for each of `lanes`, from the oldest.
template <typename Visitor>
void ForEachLane(LaneMask lanes, Visitor visit) {
  for (; lanes != 0; lanes &= lanes - 1) visit(FindLowestBit(lanes));
}

template <uint32_t kWidth>
void FillLanes(LaneWords& destination, uint32_t lane_count, Word value) {
  // Keeps the compiler from turning the loop into `rep stosq`.
  asm("" : "+r"(value));
  std::fill_n(destination.begin(), kWidth == kScalarWidth ? lane_count : kWidth, value);
}

// Sets each of `lanes` to `compute(lane)`. `compute` may be called for the other lanes too, and may
// read only its own lane of `destination`.
template <uint32_t kWidth, typename Function>
void AssignLanes(LaneWords& destination, LaneMask lanes, Function compute) {
  if constexpr (kWidth == kScalarWidth) {
    ForEachLane(lanes, [&](uint32_t lane) { destination[lane] = compute(lane); });
  }
#pragma GCC ivdep
#pragma GCC unroll 4
  for (uint32_t lane = 0; lane != kWidth; ++lane) {
    const Word value = compute(lane);
    const Word old_value = destination[lane];
    destination[lane] = (kLaneBits[lane] & lanes) != 0 ? value : old_value;
  }
}

// Returns those of `lanes` for which `predicate(lane)` holds. It may be called for any lane.
template <uint32_t kWidth, typename Predicate>
LaneMask FilterLanes(LaneMask lanes, Predicate predicate) {
  Word matches = 0;
  const auto test = [&](uint32_t lane) { matches |= kLaneBits[lane] & -Word{predicate(lane)}; };
  if constexpr (kWidth == kScalarWidth) ForEachLane(lanes, test);
#pragma GCC unroll 4
  for (uint32_t lane = 0; lane != kWidth; ++lane) test(lane);
  return matches & lanes;
}

// Stands for the lanes of a LoneCapsule, so that the functions above need no loop.
struct OneLane {};

template <typename Visitor>
void ForEachLane(OneLane /*lanes*/, Visitor visit) {
  visit(0);
}
template <uint32_t kWidth, typename Function>
void AssignLanes(std::array<Word, 1>& destination, OneLane /*lanes*/, Function compute) {
  destination[0] = compute(0);
}
template <uint32_t kWidth, typename Predicate>
LaneMask FilterLanes(OneLane /*lanes*/, Predicate predicate) {
  return predicate(0) ? 1 : 0;
}

}  // namespace capsule::pipeline
