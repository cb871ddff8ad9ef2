// The invertible hash that the services store in keyed tables. Because it is invertible, a row
// needs no separate copy of the first eight bytes of its key.
#pragma once

#include "capsule/limits.h"

namespace capsule::services {

// 2^64 divided by the golden ratio.
inline constexpr Word kHashIncrement = 0x9e3779b97f4a7c15;

// The SplitMix64 finalizer, a permutation of the words.
constexpr Word MixWord(Word word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

constexpr Word UnmixWord(Word word) {
  word = (word ^ (word >> 31) ^ (word >> 62)) * 0x319642b2d24d8ec3;
  word = (word ^ (word >> 27) ^ (word >> 54)) * 0x96de1b173f119089;
  return word ^ (word >> 30) ^ (word >> 60);
}
static_assert(UnmixWord(MixWord(kHashIncrement)) == kHashIncrement);

// The key kHashIncrement has the hash 0, which marks an empty row of a keyed table.
constexpr Word HashKey(uint64_t key) { return MixWord(key - kHashIncrement); }

constexpr uint64_t UnhashKey(Word hash) { return UnmixWord(hash) + kHashIncrement; }

}  // namespace capsule::services
