#include "security/crypto.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "base/check.h"

namespace capsule {
namespace {

static_assert(kMacKeyBytes == crypto_generichash_KEYBYTES && kMacBytes == crypto_generichash_BYTES);

void InitializeSodium() {
  static const int kResult = sodium_init();
  CAPSULE_CHECK(kResult >= 0, "sodium_init returned {}", kResult);
}

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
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

bool AreEqualInConstantTime(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         (left.empty() || sodium_memcmp(left.data(), right.data(), left.size()) == 0);
}

}  // namespace capsule
