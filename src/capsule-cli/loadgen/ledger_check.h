// Compares the allocator's records with what it acknowledged to the generator.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "capsule/allocation.h"

namespace capsule::loadgen {

// Returns one message for each acknowledged allocation that is missing from `ledger` or has other
// tables, and for each block with two owners. An empty list in `expected` matches any tables.
std::vector<std::string> CheckLedger(const std::map<AllocationId, std::vector<TableSpec>>& expected,
                                     std::span<const AllocationInfo> ledger);

}  // namespace capsule::loadgen
