#include "pipeline/allocation_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace capsule::pipeline {
namespace {

TEST(AllocationTableTest, MatchesAMapNearFullCapacity) {
  std::mt19937_64 random(1);
  std::vector<AllocationId> allocation_ids(kMaxAllocations);
  std::ranges::generate(allocation_ids, std::ref(random));
  AllocationTable table;
  std::map<AllocationId, uint32_t> expected;
  for (uint32_t version = 1; version <= 10 * kMaxAllocations; ++version) {
    const AllocationId allocation_id = allocation_ids[random() % allocation_ids.size()];
    if (random() % 8 == 0) {
      table.Erase(allocation_id);
      expected.erase(allocation_id);
    } else {
      table.FindOrInsert(allocation_id).bounds.version = expected[allocation_id] = version;
    }
  }
  EXPECT_EQ(table.entries().size(), expected.size());
  for (const AllocationId allocation_id : allocation_ids) {
    const AllocationEntry* entry = table.Find(allocation_id);
    ASSERT_EQ(entry == nullptr ? 0 : entry->bounds.version, expected[allocation_id]);
  }
}

}  // namespace
}  // namespace capsule::pipeline
