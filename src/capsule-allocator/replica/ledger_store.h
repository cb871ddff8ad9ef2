// The store as the cells of one event loop use it.
#pragma once

#include <functional>

#include "ledger/effects.h"

namespace capsule::replica {

// Called on the thread of its event loop. Each callback runs there exactly once, and never inside
// the call that it belongs to.
class LedgerStore {
 public:
  using Callback = std::function<void(const allocator::StoreResult&)>;

  virtual ~LedgerStore() = default;

  virtual void StartRead(const allocator::StoreRead& read, Callback callback) = 0;
  virtual void StartWrite(allocator::StoreWrite write, Callback callback) = 0;
  // `callback` runs for each transaction instead.
  virtual void StartWatch(const allocator::StoreWatch& watch, Callback callback) = 0;
};

}  // namespace capsule::replica
