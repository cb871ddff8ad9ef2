// Binds an operation to the epoch in which it was called, although its capsules are submitted
// later.
#pragma once

#include <cstdint>

#include "capsule/channel.h"

namespace capsule::client {

inline constexpr uint32_t kNoEpochLimit = UINT32_MAX;

// While it exists, `channel` treats a handle that has adopted an epoch after `epoch` as one that is
// still in `epoch`, and so lost. Of nested limits the lowest applies.
class EpochLimit {
 public:
  EpochLimit(Channel& channel, uint32_t epoch);
  EpochLimit(const EpochLimit&) = delete;
  EpochLimit& operator=(const EpochLimit&) = delete;
  ~EpochLimit() { limit_ = outer_limit_; }

 private:
  uint32_t& limit_;
  const uint32_t outer_limit_;
};

}  // namespace capsule::client
