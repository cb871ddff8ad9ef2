// A map from switch ID to `Value` in two sorted arrays. The switches seldom
// change, while every request looks some up and a placement reads them all: in a tree, each step of
// either is a dependent cache miss. An insertion or erasure invalidates iterators and references.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "capsule/limits.h"

namespace capsule::placement {

template <typename Value>
class SwitchTable {
 public:
  // Null for an unknown ID.
  const Value* Find(SwitchId id) const {
    const size_t index = FindIndex(id);
    return index < ids_.size() && ids_[index] == id ? &entries_[index].second : nullptr;
  }
  Value* Find(SwitchId id) { return const_cast<Value*>(std::as_const(*this).Find(id)); }

  const Value& at(SwitchId id) const {
    const Value* value = Find(id);
    CAPSULE_CHECK(value != nullptr, "switch {} is unknown", id);
    return *value;
  }
  Value& at(SwitchId id) { return const_cast<Value&>(std::as_const(*this).at(id)); }

  // For an unknown ID, first inserts a value constructed from `arguments`.
  template <typename... Arguments>
  Value& FindOrInsert(SwitchId id, Arguments&&... arguments) {
    if (Value* value = Find(id)) return *value;
    const size_t index = FindIndex(id);
    ids_.insert(ids_.begin() + index, id);
    return entries_
        .emplace(entries_.begin() + index, id, Value(std::forward<Arguments>(arguments)...))
        ->second;
  }

  void Erase(SwitchId id) {
    if (Find(id) == nullptr) return;
    const size_t index = FindIndex(id);
    ids_.erase(ids_.begin() + index);
    entries_.erase(entries_.begin() + index);
  }

  // Pairs of ID and value, in ID order.
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  size_t size() const { return ids_.size(); }

 private:
  size_t FindIndex(SwitchId id) const {
    // IDs are usually consecutive.
    const size_t offset = ids_.empty() ? 0 : id - ids_.front();
    if (offset < ids_.size() && ids_[offset] == id) return offset;
    return std::ranges::lower_bound(ids_, id) - ids_.begin();
  }

  std::vector<SwitchId> ids_;
  std::vector<std::pair<SwitchId, Value>> entries_;
};

}  // namespace capsule::placement
