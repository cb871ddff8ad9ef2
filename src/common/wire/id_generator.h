// Identifiers that a peer cannot predict from those that it has seen.
#pragma once

#include <array>
#include <cstdint>

namespace capsule::wire {

// Not thread-safe.
class IdGenerator {
 public:
  // Takes a key from the kernel.
  IdGenerator();

  uint64_t GenerateId();

 private:
  std::array<uint8_t, 16> key_;
  uint64_t count_ = 0;
};

}  // namespace capsule::wire
