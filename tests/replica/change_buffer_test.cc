#include "replica/change_buffer.h"

#include <gtest/gtest.h>

namespace capsule::replica {
namespace {

// Each pair is an allocation ID and its revision.
proto::ChangeBatch MakeBatch(uint64_t term, uint64_t base_sequence, uint64_t sequence,
                             const std::vector<std::pair<uint64_t, uint64_t>>& revisions) {
  proto::ChangeBatch batch;
  batch.set_term(term);
  batch.set_base_sequence(base_sequence);
  batch.set_sequence(sequence);
  for (const auto& [id, revision] : revisions) {
    proto::Allocation& allocation = *batch.add_allocations();
    allocation.set_id(id);
    allocation.set_revision(revision);
  }
  return batch;
}

TEST(ChangeBufferTest, MergesConsecutiveBatchesAndKeepsTheLastRevisions) {
  ChangeBuffer buffer;
  buffer.Add(MakeBatch(1, 4, 5, {{10, 1}, {11, 1}}));
  buffer.Add(MakeBatch(1, 5, 5, {}));
  buffer.Add(MakeBatch(1, 5, 6, {{10, 2}, {12, 1}}));
  const auto batches = buffer.TakeBatches();
  ASSERT_EQ(batches.size(), 1);
  EXPECT_EQ(batches[0].SerializeAsString(),
            MakeBatch(1, 4, 6, {{10, 2}, {11, 1}, {12, 1}}).SerializeAsString());
  EXPECT_TRUE(buffer.TakeBatches().empty());
}

TEST(ChangeBufferTest, OnlyTheLastPartOfALargeBatchHasItsSequence) {
  proto::ChangeBatch batch = MakeBatch(1, 4, 5, {{10, 1}, {11, 1}, {12, 1}});
  for (auto& allocation : *batch.mutable_allocations()) {
    allocation.set_tenant(std::string(3 << 20, 'x'));
  }
  ChangeBuffer buffer;
  buffer.Add(batch);
  const auto parts = buffer.TakeBatches();
  ASSERT_EQ(parts.size(), 2);
  const auto describe = [](const proto::EncodedChangeBatch& part) {
    return std::tuple(part.base_sequence(), part.sequence(), part.allocations_size());
  };
  EXPECT_EQ(describe(parts[0]), std::tuple(4U, 4U, 2));
  EXPECT_EQ(describe(parts[1]), std::tuple(4U, 5U, 1));
}

TEST(ChangeBufferTest, HidesNoGapAndNoChangeOfTerm) {
  const std::vector<proto::ChangeBatch> inputs = {
      MakeBatch(1, 4, 5, {{10, 1}}), MakeBatch(1, 6, 7, {{10, 3}}), MakeBatch(2, 7, 8, {{10, 4}})};
  ChangeBuffer buffer;
  for (const proto::ChangeBatch& batch : inputs) buffer.Add(batch);
  const auto batches = buffer.TakeBatches();
  ASSERT_EQ(batches.size(), inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    EXPECT_EQ(batches[index].SerializeAsString(), inputs[index].SerializeAsString());
  }
}

}  // namespace
}  // namespace capsule::replica
