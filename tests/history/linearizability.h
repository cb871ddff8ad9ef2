// Linearizability of one register whose writes have unique values, in O(n log n).
//
// A swap names the value that it replaced, so swaps form chains. Each chain, with the reads of its
// values, must be contiguous in any linearization. It is then enough to check the order within each
// chain and that no two chains must each precede the other (Gibbons and Korach's zone test).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "history/history.h"

namespace capsule::history {

struct RegisterOperation {
  Micros invoked = 0;
  // kNever for a write with an unknown outcome, which may take effect at any later time or never.
  Micros completed = kNever;
  // Absent for a write that returned no value. The register starts at 0.
  std::optional<uint64_t> observed{};
  // Absent for a read. Unique and not 0.
  std::optional<uint64_t> written{};
};

// Returns the conflicting operations as text, or nothing if `operations` are linearizable.
std::optional<std::string> FindLinearizabilityConflict(
    const std::vector<RegisterOperation>& operations);

}  // namespace capsule::history
