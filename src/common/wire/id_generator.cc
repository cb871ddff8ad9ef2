#include "wire/id_generator.h"

#include <sodium/crypto_shorthash_siphash24.h>
#include <unistd.h>

#include <cerrno>

#include "base/check.h"

namespace capsule::wire {

IdGenerator::IdGenerator() {
  CAPSULE_CHECK(getentropy(key_.data(), key_.size()) == 0, "getentropy failed: errno {}", errno);
}

uint64_t IdGenerator::GenerateId() {
  uint64_t id = 0;
  ++count_;
  crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&id),
                             reinterpret_cast<const unsigned char*>(&count_), sizeof(count_),
                             key_.data());
  return id;
}

}  // namespace capsule::wire
