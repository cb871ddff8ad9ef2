// Which replica leads, as far as this one knows.
#pragma once

#include <cstdint>
#include <optional>

namespace capsule::replica {

struct LeaderHint {
  std::optional<uint32_t> replica_id;
  uint64_t term = 0;

  bool operator==(const LeaderHint&) const = default;
};

}  // namespace capsule::replica
