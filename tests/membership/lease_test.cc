#include <gtest/gtest.h>

#include <bit>
#include <initializer_list>

#include "membership/lease_holder.h"
#include "membership/witness.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;
using Peers = google::protobuf::RepeatedPtrField<proto::Peer>;

constexpr SwitchId kHolderId = 100;
constexpr uint64_t kIncarnation = 77;
constexpr TimePoint kStart{1000s};

Peers MakePeers(std::initializer_list<SwitchId> switch_ids, uint64_t incarnation = kIncarnation) {
  Peers peers;
  for (const SwitchId switch_id : switch_ids) {
    proto::Peer* peer = peers.Add();
    peer->set_switch_id(switch_id);
    peer->set_incarnation(incarnation);
  }
  return peers;
}

proto::LeaseGrant MakeGrant(SwitchId witness_id, const proto::LeaseRequest& request) {
  proto::LeaseGrant grant;
  grant.set_witness_id(witness_id);
  *grant.mutable_request() = request;
  return grant;
}

class LeaseHolderTest : public testing::Test {
 protected:
  void GrantAt(TimePoint time, std::initializer_list<SwitchId> witness_ids) {
    for (const SwitchId witness_id : witness_ids) {
      holder_.HandleGrant(time, MakeGrant(witness_id, holder_.MakeRequest(time)));
    }
  }

  LeaseHolder holder_{kHolderId, kIncarnation};
};

TEST_F(LeaseHolderTest, HoldsNoLeaseBeforeTheFirstWitnessSet) {
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST_F(LeaseHolderTest, NeedsNoLeaseWithoutWitnesses) {
  holder_.SetWitnesses(kStart, {});
  EXPECT_TRUE(holder_.HoldsLease(kStart + 1000h));
}

TEST(LeaseQuorumTest, HoldsTheLeaseExactlyWhenTheOtherWitnessesCannotFence) {
  for (uint32_t witness_count = 1; witness_count <= 5; ++witness_count) {
    Peers peers;
    for (SwitchId id = 0; id < witness_count; ++id) peers.Add()->set_switch_id(id);
    for (uint32_t granting_mask = 0; granting_mask < 1U << witness_count; ++granting_mask) {
      LeaseHolder holder(kHolderId, kIncarnation);
      holder.SetWitnesses(kStart, peers);
      for (SwitchId id = 0; id < witness_count; ++id) {
        if (granting_mask >> id & 1) {
          holder.HandleGrant(kStart, MakeGrant(id, holder.MakeRequest(kStart)));
        }
      }
      const bool others_can_fence =
          witness_count - std::popcount(granting_mask) >= witness_count / 2 + 1;
      EXPECT_NE(holder.HoldsLease(kStart), others_can_fence)
          << "witness_count " << witness_count << ", granting_mask " << granting_mask;
    }
  }
}

TEST_F(LeaseHolderTest, MeasuresADelayedGrantFromItsRequest) {
  holder_.SetWitnesses(kStart, MakePeers({1}));
  holder_.HandleGrant(kStart + 1s, MakeGrant(1, holder_.MakeRequest(kStart)));
  EXPECT_EQ(holder_.expiry(), kStart + kLeaseDuration);
  EXPECT_FALSE(holder_.HoldsLease(kStart + kLeaseDuration));
}

TEST_F(LeaseHolderTest, ExpiresWithTheOldestGrantOfTheQuorum) {
  holder_.SetWitnesses(kStart, MakePeers({1, 2, 3}));
  GrantAt(kStart, {1});
  GrantAt(kStart + 100ms, {2});
  GrantAt(kStart + 900ms, {3});
  EXPECT_EQ(holder_.expiry(), kStart + 100ms + kLeaseDuration);
}

TEST_F(LeaseHolderTest, CountsARepeatedWitnessOnce) {
  holder_.SetWitnesses(kStart, MakePeers({1, 1, 2, 3}));
  GrantAt(kStart, {1, 1, 1});
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST_F(LeaseHolderTest, IgnoresForeignAndFutureGrants) {
  holder_.SetWitnesses(kStart, MakePeers({1}));
  GrantAt(kStart, {2});
  holder_.HandleGrant(kStart, MakeGrant(1, LeaseHolder(kHolderId, 78).MakeRequest(kStart)));
  holder_.HandleGrant(kStart, MakeGrant(1, LeaseHolder(101, kIncarnation).MakeRequest(kStart)));
  holder_.HandleGrant(kStart, MakeGrant(1, holder_.MakeRequest(kStart + 1ns)));
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST_F(LeaseHolderTest, KeepsTheLeaseAcrossAWitnessChangeButOnlyTheNewSetExtendsIt) {
  holder_.SetWitnesses(kStart, MakePeers({1, 2, 3}));
  GrantAt(kStart, {1, 2, 3});
  holder_.SetWitnesses(kStart + 500ms, MakePeers({3, 4, 5}));
  GrantAt(kStart + 600ms, {1, 2, 3});
  EXPECT_EQ(holder_.expiry(), kStart + kLeaseDuration);
  GrantAt(kStart + 700ms, {4});
  EXPECT_EQ(holder_.expiry(), kStart + 600ms + kLeaseDuration);
}

TEST_F(LeaseHolderTest, LimitsAnUnboundedLeaseWhenWitnessesAreAdded) {
  holder_.SetWitnesses(kStart, {});
  holder_.SetWitnesses(kStart + 5s, MakePeers({1}));
  holder_.SetWitnesses(kStart + 6s, MakePeers({1}));
  EXPECT_EQ(holder_.expiry(), kStart + 5s + kLeaseDuration);
}

TEST_F(LeaseHolderTest, ResumesAfterALapse) {
  holder_.SetWitnesses(kStart, MakePeers({1}));
  GrantAt(kStart, {1});
  EXPECT_FALSE(holder_.HoldsLease(kStart + 10s));
  GrantAt(kStart + 10s, {1});
  EXPECT_TRUE(holder_.HoldsLease(kStart + 10s));
}

TEST(WitnessTest, GrantsOnlyToTheCurrentSubjects) {
  Witness witness(1);
  const proto::LeaseRequest request = LeaseHolder(kHolderId, kIncarnation).MakeRequest(kStart);
  EXPECT_FALSE(witness.HandleRequest(kStart, request));

  witness.SetSubjects(kStart, MakePeers({kHolderId}));
  const std::optional<proto::LeaseGrant> grant = witness.HandleRequest(kStart, request);
  ASSERT_TRUE(grant);
  EXPECT_EQ(grant->witness_id(), 1U);
  EXPECT_EQ(grant->request().sent_at_ns(), request.sent_at_ns());

  witness.SetSubjects(kStart, MakePeers({kHolderId}, kIncarnation + 1));
  EXPECT_FALSE(witness.HandleRequest(kStart, request));
}

TEST(WitnessTest, ListsSubjectsThatHaveStoppedRequesting) {
  Witness witness(9);
  witness.SetSubjects(kStart, MakePeers({1, 2}));
  const TimePoint later = kStart + 300ms;
  witness.HandleRequest(later, LeaseHolder(1, kIncarnation + 1).MakeRequest(later));
  witness.HandleRequest(later, LeaseHolder(2, kIncarnation).MakeRequest(later));
  witness.SetSubjects(later, MakePeers({1, 2, 3}));
  EXPECT_TRUE(witness.ListSilentSubjects(kStart + 500ms - 1ns, 500ms).empty());
  EXPECT_EQ(witness.ListSilentSubjects(kStart + 500ms, 500ms), std::vector<SwitchId>{1});
  EXPECT_EQ(witness.ListSilentSubjects(later + 500ms, 500ms), std::vector<SwitchId>({1, 2, 3}));

  witness.ExcludeOwnPause(later + 5s, 5s);
  EXPECT_TRUE(witness.ListSilentSubjects(later + 5s, 500ms).empty());
  EXPECT_EQ(witness.ListSilentSubjects(kStart + 5500ms, 500ms), std::vector<SwitchId>{1});
}

TEST(WitnessTest, ARevokedGrantIsAsOldAsItsRequestOrAsTheFirstSubjects) {
  Witness witness(9);
  EXPECT_EQ(witness.GetRevokedGrantAge(kStart), 0s);
  witness.SetSubjects(kStart + 1s, MakePeers({1, 2}));
  witness.HandleRequest(kStart + 2s, LeaseHolder(1, kIncarnation).MakeRequest(kStart));
  witness.HandleRequest(kStart + 3s, LeaseHolder(2, kIncarnation).MakeRequest(kStart));
  EXPECT_EQ(witness.GetRevokedGrantAge(kStart + 4s), 3s);
  witness.SetSubjects(kStart + 4s, MakePeers({2}));
  EXPECT_EQ(witness.GetRevokedGrantAge(kStart + 4s), 2s);
  witness.SetSubjects(kStart + 4s, MakePeers({1}));
  EXPECT_EQ(witness.GetRevokedGrantAge(kStart + 4s), 1s);
}

}  // namespace
}  // namespace capsule
