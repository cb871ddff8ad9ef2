// Random tokens and message authentication, from libsodium. All functions are thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace capsule {

inline constexpr size_t kMacKeyBytes = 32;
inline constexpr size_t kMacBytes = 32;

// From the kernel's random number generator.
std::string GenerateRandomBytes(size_t byte_count);
uint64_t GenerateRandomUint64();

// Lowercase hexadecimal.
std::string EncodeHex(std::string_view bytes);

// Keyed BLAKE2b. `key` has kMacKeyBytes and the result has kMacBytes.
std::string ComputeMac(std::string_view key, std::string_view message);

// The running time depends on the lengths only.
bool AreEqualInConstantTime(std::string_view left, std::string_view right);

}  // namespace capsule
