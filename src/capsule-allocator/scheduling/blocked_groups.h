// The affinity groups for which the Relocator has recently found no rack with room for all members.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <tuple>

#include "scheduling/group_moves.h"

namespace capsule::allocator {

// A group is identified by any `record` in it, which may be new.
class BlockedGroups {
 public:
  explicit BlockedGroups(const LedgerState& state) : state_(state) {}

  void Insert(const Record& record) { keys_.insert(MakeKey(record)); }
  // For a lost only member. Its group counts as lost only for a new record.
  void InsertAsLost(const Record& record) {
    keys_.emplace(record.tenant().id(), record.spec().racks().affinity_group(), true);
  }
  bool Contains(const Record& record) const { return keys_.contains(MakeKey(record)); }
  void Clear() { keys_.clear(); }

 private:
  // The tenant ID, the name and IsAffinityGroupLost: a group that loses its last switch can choose
  // among all racks again.
  using Key = std::tuple<uint32_t, std::string, bool>;

  Key MakeKey(const Record& record) const {
    return {record.tenant().id(), record.spec().racks().affinity_group(),
            IsAffinityGroupLost(state_, record)};
  }

  const LedgerState& state_;
  std::set<Key> keys_;
};

}  // namespace capsule::allocator
