#include "replica/change_feed.h"

#include <gtest/gtest.h>

#include "replica/change_buffer.h"

namespace capsule::replica {
namespace {

constexpr uint64_t kMirrorDigest = 7;
constexpr uint64_t kOtherDigest = 8;

class ChangeFeedTest : public testing::Test {
 protected:
  ChangeFeedTest() { HandleBatch(1, 3, 4, kMirrorDigest); }

  void HandleBatch(uint64_t term, uint64_t base_sequence, uint64_t sequence,
                   std::optional<uint64_t> digest) {
    proto::EncodedChangeBatch batch;
    batch.set_term(term);
    batch.set_base_sequence(base_sequence);
    batch.set_sequence(sequence);
    if (digest) batch.set_digest(*digest);
    feed_.HandleBatch(now_, batch, kMirrorDigest);
  }

  TimePoint now_;
  ChangeFeed feed_;
};

TEST_F(ChangeFeedTest, NewTermNeedsAnEqualDigestOrAList) {
  HandleBatch(2, 4, 6, kMirrorDigest);
  EXPECT_EQ(feed_.GetCompleteSequence(), 6);
  HandleBatch(3, 7, 8, kOtherDigest);
  EXPECT_EQ(feed_.GetCompleteSequence(), std::nullopt);
  EXPECT_TRUE(feed_.NeedsList(now_));
}

TEST_F(ChangeFeedTest, BaseBehindTheMirrorIsAGap) {
  HandleBatch(1, 2, 1000, std::nullopt);
  EXPECT_TRUE(feed_.NeedsList(now_));
}

TEST_F(ChangeFeedTest, ListRepairsOnlyAnEarlierGap) {
  HandleBatch(1, 5, 6, kOtherDigest);
  feed_.StartList();
  HandleBatch(1, 7, 8, kOtherDigest);
  feed_.FinishList();
  EXPECT_EQ(feed_.GetCompleteSequence(), std::nullopt);
  feed_.StartList();
  HandleBatch(1, 8, 9, kOtherDigest);
  feed_.FinishList();
  EXPECT_EQ(feed_.GetCompleteSequence(), 9);
}

TEST_F(ChangeFeedTest, LastingDigestMismatchCausesAList) {
  HandleBatch(1, 4, 5, kOtherDigest);
  EXPECT_FALSE(feed_.NeedsList(now_));
  now_ += kMaxMirrorMismatchTime;
  HandleBatch(1, 5, 5, kOtherDigest);
  EXPECT_TRUE(feed_.NeedsList(now_));
}

TEST_F(ChangeFeedTest, LossOfAnyPartOfATransactionIsAGap) {
  proto::ChangeBatch batch;
  batch.set_term(1);
  batch.set_base_sequence(4);
  batch.set_sequence(5);
  batch.set_digest(kOtherDigest);
  for (int id = 1; id <= 5; ++id) {
    proto::Allocation& allocation = *batch.add_allocations();
    allocation.set_id(id);
    allocation.set_tenant(std::string(3 << 20, 'x'));
  }
  ChangeBuffer buffer;
  buffer.Add(batch);
  const auto parts = buffer.TakeBatches();
  ASSERT_EQ(parts.size(), 3);
  // The last index loses nothing.
  for (size_t lost_index = 0; lost_index <= parts.size(); ++lost_index) {
    ChangeFeed feed = feed_;
    for (size_t index = 0; index < parts.size(); ++index) {
      if (index != lost_index) feed.HandleBatch(now_, parts[index], kMirrorDigest);
    }
    EXPECT_EQ(feed.GetCompleteSequence() == 5, lost_index == parts.size()) << lost_index;
  }
}

}  // namespace
}  // namespace capsule::replica
