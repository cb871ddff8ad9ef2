// The quota and the rack groups that the requests with a committed plan are about to use. Elastic
// allocations shrink for those requests, so no later one of their tenant may get them refused.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "ledger/allocation_index.h"

namespace capsule::allocator {

class Commitments {
  using Group = std::tuple<uint32_t, AllocationIndex::GroupKind, std::string>;

 public:
  // Counts for as long as it exists.
  class Entry {
   public:
    Entry(Commitments& table, proto::StoredPlan plan);
    ~Entry();
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    const proto::StoredPlan& plan() const { return plan_; }

   private:
    Commitments& table_;
    const proto::StoredPlan plan_;
    const std::vector<Group> groups_;
  };

  uint64_t CountWords(uint32_t tenant_id) const;
  // Whether an entry shares a rack group with `record`.
  bool HasGroupOf(const Record& record) const;

 private:
  static std::vector<Group> ListGroups(uint32_t tenant_id, const proto::RackConstraints& racks);

  // By tenant ID. No count is 0.
  std::map<uint32_t, uint64_t> word_counts_;
  std::multiset<Group> groups_;
};

}  // namespace capsule::allocator
