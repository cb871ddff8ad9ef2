// A compare-and-swap store in memory, with the transaction limits of etcd.
#pragma once

#include <map>
#include <string>

#include "allocator/effects.h"

namespace capsule::allocator {

// Copy it to take a backup, and assign to restore one.
struct MemoryStore {
  std::map<std::string, std::string> values;

  StoreResult Apply(const StoreRead& read) const;
  StoreResult Apply(const StoreWrite& write);

  size_t CountKeys(const std::string& prefix) const;
  size_t CountBytes() const;
};

}  // namespace capsule::allocator
