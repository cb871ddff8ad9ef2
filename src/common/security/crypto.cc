#include "security/crypto.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "base/check.h"

namespace capsule {
namespace {

static_assert(kMacKeyBytes == crypto_generichash_KEYBYTES && kMacBytes == crypto_generichash_BYTES);
static_assert(sizeof(CipherKey) == crypto_aead_chacha20poly1305_ietf_KEYBYTES &&
              kCipherTagBytes == crypto_aead_chacha20poly1305_ietf_ABYTES);

constexpr std::array<unsigned char, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> kZeroNonce = {};

void InitializeSodium() {
  static const int kResult = sodium_init();
  CAPSULE_CHECK(kResult >= 0, "sodium_init returned {}", kResult);
}

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

const unsigned char* GetBytes(std::span<const std::byte> bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

void PrepareCipher(size_t plaintext_bytes, size_t ciphertext_bytes) {
  CAPSULE_CHECK(ciphertext_bytes == plaintext_bytes + kCipherTagBytes,
                "ciphertext has {} bytes and plaintext has {}", ciphertext_bytes, plaintext_bytes);
  InitializeSodium();
}

}  // namespace

std::string GenerateRandomBytes(size_t byte_count) {
  InitializeSodium();
  std::string bytes(byte_count, '\0');
  randombytes_buf(bytes.data(), bytes.size());
  return bytes;
}

uint64_t GenerateRandomUint64() {
  InitializeSodium();
  uint64_t value = 0;
  randombytes_buf(&value, sizeof(value));
  return value;
}

std::string EncodeHex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string ComputeMac(std::string_view key, std::string_view message) {
  CAPSULE_CHECK(key.size() == kMacKeyBytes, "key has {} bytes", key.size());
  InitializeSodium();
  std::string mac(kMacBytes, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(mac.data()), mac.size(), GetBytes(message),
                     message.size(), GetBytes(key), key.size());
  return mac;
}

void EncryptOnce(const CipherKey& key, std::span<const std::byte> associated_data,
                 std::span<const std::byte> plaintext, std::span<std::byte> ciphertext) {
  PrepareCipher(plaintext.size(), ciphertext.size());
  crypto_aead_chacha20poly1305_ietf_encrypt(reinterpret_cast<unsigned char*>(ciphertext.data()),
                                            nullptr, GetBytes(plaintext), plaintext.size(),
                                            GetBytes(associated_data), associated_data.size(),
                                            nullptr, kZeroNonce.data(), key.data());
}

bool DecryptOnce(const CipherKey& key, std::span<const std::byte> associated_data,
                 std::span<const std::byte> ciphertext, std::span<std::byte> plaintext) {
  PrepareCipher(plaintext.size(), ciphertext.size());
  return crypto_aead_chacha20poly1305_ietf_decrypt(
             reinterpret_cast<unsigned char*>(plaintext.data()), nullptr, nullptr,
             GetBytes(ciphertext), ciphertext.size(), GetBytes(associated_data),
             associated_data.size(), kZeroNonce.data(), key.data()) == 0;
}

bool AreEqualInConstantTime(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left.empty() || sodium_memcmp(left.data(), right.data(), left.size()) == 0);
}

}  // namespace capsule
