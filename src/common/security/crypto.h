// Random tokens, message authentication and encryption, from libsodium. All functions are
// thread-safe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace capsule {

inline constexpr size_t kMacKeyBytes = 32;
inline constexpr size_t kMacBytes = 32;
inline constexpr size_t kCipherTagBytes = 16;

using CipherKey = std::array<unsigned char, 32>;

// From the kernel's random number generator.
std::string GenerateRandomBytes(size_t byte_count);
uint64_t GenerateRandomUint64();

// Lowercase hexadecimal.
std::string EncodeHex(std::string_view bytes);

// Keyed BLAKE2b. `key` has kMacKeyBytes and the result has kMacBytes.
std::string ComputeMac(std::string_view key, std::string_view message);

// ChaCha20-Poly1305 for a key that encrypts one message only. Neither function allocates.
// `ciphertext` has kCipherTagBytes more than `plaintext`.
void EncryptOnce(const CipherKey& key, std::span<const std::byte> associated_data,
                 std::span<const std::byte> plaintext, std::span<std::byte> ciphertext);
// Returns false unless `associated_data` and `ciphertext` are authentic.
bool DecryptOnce(const CipherKey& key, std::span<const std::byte> associated_data,
                 std::span<const std::byte> ciphertext, std::span<std::byte> plaintext);

// The running time depends on the lengths only.
bool AreEqualInConstantTime(std::string_view left, std::string_view right);

}  // namespace capsule
