// The record that says which layout the store has. See StoreFormat in store.proto.
#pragma once

#include <cstdint>

namespace capsule::migration {

inline constexpr char kFormatKey[] = "capsule/format";
// The keys of every lower version are valid in this one, once their cells have been merged.
inline constexpr uint32_t kFormatVersion = 2;

}  // namespace capsule::migration
