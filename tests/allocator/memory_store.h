// A compare-and-swap store in memory, with the transaction limits of etcd.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "ledger/effects.h"

namespace capsule::allocator {

// Copy it to take a backup, and assign to restore one.
struct MemoryStore {
  std::map<std::string, std::string> values;
  int64_t revision = 0;
  // The puts of the newest transactions, up to `revision`.
  std::deque<std::vector<KeyValue>> history{};

  StoreResult Apply(const StoreRead& read) const;
  StoreResult Apply(const StoreWrite& write);
  // The next result of `watch`, which this advances. No value: there is none yet.
  std::optional<StoreResult> Poll(StoreWatch& watch) const;

  size_t CountKeys(const std::string& prefix) const;
  size_t CountBytes() const;
};

}  // namespace capsule::allocator
