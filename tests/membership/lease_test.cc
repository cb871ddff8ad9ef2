#include <gtest/gtest.h>

#include <bit>
#include <initializer_list>
#include <map>
#include <numeric>

#include "membership/lease_grantor.h"
#include "membership/lease_holder.h"
#include "switch_limits/limits.h"

namespace capsule {
namespace {

using namespace std::chrono_literals;

constexpr SwitchId kHolderId = 100;
constexpr uint64_t kIncarnation = 77;
constexpr TimePoint kStart{1000s};

Address GetNodeAddress(SwitchId switch_id) { return {0x0a000100 + switch_id, 7000}; }

// Has `switch_ids` as grantors, of which a majority is the quorum, and as subjects.
proto::Membership MakeMembership(const std::vector<SwitchId>& switch_ids,
                                 uint64_t incarnation = kIncarnation) {
  proto::Membership membership;
  for (const SwitchId switch_id : switch_ids) {
    proto::Peer& peer = *membership.add_grantors();
    peer.set_switch_id(switch_id);
    peer.set_incarnation(incarnation);
    peer.set_node_address(GetNodeAddress(switch_id).ToString());
  }
  *membership.mutable_subjects() = membership.grantors();
  membership.set_quorum(switch_ids.size() / 2 + 1);
  return membership;
}

proto::LeaseGrant MakeGrant(SwitchId grantor_id, const proto::LeaseRequest& request) {
  proto::LeaseGrant grant;
  grant.set_grantor_id(grantor_id);
  *grant.mutable_request() = request;
  return grant;
}

void DeliverGrant(LeaseHolder& holder, TimePoint now, const proto::LeaseGrant& grant) {
  holder.HandleGrant(now, GetNodeAddress(grant.grantor_id()), grant);
}

class LeaseHolderTest : public testing::Test {
 protected:
  void GrantAt(TimePoint time, std::initializer_list<SwitchId> grantor_ids) {
    for (const SwitchId grantor_id : grantor_ids) {
      DeliverGrant(holder_, time, MakeGrant(grantor_id, holder_.MakeRequest(time)));
    }
  }

  LeaseHolder holder_{kHolderId, kIncarnation};
};

TEST_F(LeaseHolderTest, HoldsNoLeaseWithoutAnotherGrantor) {
  EXPECT_FALSE(holder_.HoldsLease(kStart));
  holder_.SetGrantors(kStart, {});
  EXPECT_FALSE(holder_.HoldsLease(kStart));
  holder_.SetGrantors(kStart, MakeMembership({kHolderId}));
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST(LeaseQuorumTest, HoldsTheLeaseExactlyWithAQuorumThatCountsTheHolder) {
  for (const SwitchId last_id : {SwitchId{4}, kHolderId}) {
    for (uint32_t granting_mask = 0; granting_mask < 16; ++granting_mask) {
      LeaseHolder holder(kHolderId, kIncarnation);
      holder.SetGrantors(kStart, MakeMembership({0, 1, 2, 3, last_id}));
      for (SwitchId id = 0; id < 4; ++id) {
        if (granting_mask >> id & 1) {
          DeliverGrant(holder, kStart, MakeGrant(id, holder.MakeRequest(kStart)));
        }
      }
      EXPECT_EQ(holder.HoldsLease(kStart),
                std::popcount(granting_mask) + (last_id == kHolderId) >= 3)
          << "last_id " << last_id << ", granting_mask " << granting_mask;
    }
  }
}

TEST_F(LeaseHolderTest, AsksNoGrantorThenAFewAndThenAll) {
  std::vector<SwitchId> grantor_ids(64);
  std::iota(grantor_ids.begin(), grantor_ids.end(), 1);
  holder_.SetGrantors(kStart, MakeMembership(grantor_ids));
  proto::Probe probe;
  *probe.mutable_granted_request() = holder_.MakeRequest(kStart);
  holder_.HandleProbe(kStart, probe);
  EXPECT_EQ(holder_.TakeDueGrantors(kStart + kHeartbeatInterval).size(), 0);
  EXPECT_EQ(holder_.TakeDueGrantors(kStart + control::kMaxProbeAge).size(), 4);
  EXPECT_EQ(holder_.TakeDueGrantors(kStart + control::kLeaseRenewalAge).size(), 64);
}

// Returns the requests of 10 s without a leader. Each is granted after `round_trip_time`.
size_t CountRequests(LeaseHolder& holder, TimePoint start_time, Duration round_trip_time) {
  std::multimap<TimePoint, proto::LeaseGrant> grants;
  size_t request_count = 0;
  for (TimePoint now = start_time; now < start_time + 10s; now += 1ms) {
    while (!grants.empty() && grants.begin()->first <= now) {
      DeliverGrant(holder, now, grants.extract(grants.begin()).mapped());
    }
    for (const proto::Peer* grantor : holder.TakeDueGrantors(now)) {
      ++request_count;
      grants.emplace(now + round_trip_time,
                     MakeGrant(grantor->switch_id(), holder.MakeRequest(now)));
    }
  }
  return request_count;
}

proto::Membership MakeLargeMembership() {
  std::vector<SwitchId> grantor_ids(64);
  std::iota(grantor_ids.begin(), grantor_ids.end(), 1);
  return MakeMembership(grantor_ids);
}

TEST(LeaseBackoffTest, SlowGrantorsGetNoMoreRequestsThanFastOnes) {
  const auto count_requests = [](Duration round_trip_time) {
    LeaseHolder holder(kHolderId, kIncarnation);
    holder.SetGrantors(kStart, MakeLargeMembership());
    return CountRequests(holder, kStart, round_trip_time);
  };
  const size_t fast_count = count_requests(1ms);
  for (const Duration round_trip_time : {200ms, 500ms, 1000ms, 60'000ms}) {
    EXPECT_LE(count_requests(round_trip_time), fast_count * 11 / 10) << round_trip_time / 1ms;
  }
}

TEST_F(LeaseHolderTest, OnePromptGrantEndsTheBackoffOfAllGrantors) {
  holder_.SetGrantors(kStart, MakeLargeMembership());
  CountRequests(holder_, kStart, 1h);
  const TimePoint start_time = holder_.GetRequestTime();
  for (const TimePoint now : {start_time, start_time + control::kLeaseRequestInterval}) {
    for (const proto::Peer* grantor : holder_.TakeDueGrantors(now)) {
      GrantAt(now, {grantor->switch_id()});
    }
  }
  EXPECT_TRUE(holder_.HoldsLease(start_time + control::kLeaseRequestInterval));
}

TEST_F(LeaseHolderTest, MeasuresADelayedGrantFromItsRequest) {
  holder_.SetGrantors(kStart, MakeMembership({1}));
  DeliverGrant(holder_, kStart + 1s, MakeGrant(1, holder_.MakeRequest(kStart)));
  EXPECT_EQ(holder_.expiry(), kStart + kLeaseDuration);
  EXPECT_FALSE(holder_.HoldsLease(kStart + kLeaseDuration));
}

TEST_F(LeaseHolderTest, ExpiresWithTheOldestGrantOfTheQuorum) {
  holder_.SetGrantors(kStart, MakeMembership({1, 2, 3}));
  GrantAt(kStart, {1});
  GrantAt(kStart + 100ms, {2});
  GrantAt(kStart + 900ms, {3});
  EXPECT_EQ(holder_.expiry(), kStart + 100ms + kLeaseDuration);
}

TEST_F(LeaseHolderTest, CountsARepeatedGrantorOnce) {
  holder_.SetGrantors(kStart, MakeMembership({1, 1, 2, 3}));
  GrantAt(kStart, {1, 1, 1});
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST_F(LeaseHolderTest, IgnoresForeignAndFutureGrants) {
  holder_.SetGrantors(kStart, MakeMembership({1}));
  GrantAt(kStart, {2});
  DeliverGrant(holder_, kStart, MakeGrant(1, LeaseHolder(kHolderId, 78).MakeRequest(kStart)));
  DeliverGrant(holder_, kStart, MakeGrant(1, LeaseHolder(101, kIncarnation).MakeRequest(kStart)));
  DeliverGrant(holder_, kStart, MakeGrant(1, holder_.MakeRequest(kStart + 1ns)));
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST_F(LeaseHolderTest, IgnoresAGrantFromAnotherAddressThanThatOfItsGrantor) {
  holder_.SetGrantors(kStart, MakeMembership({1}));
  holder_.HandleGrant(kStart, GetNodeAddress(2), MakeGrant(1, holder_.MakeRequest(kStart)));
  EXPECT_FALSE(holder_.HoldsLease(kStart));
}

TEST_F(LeaseHolderTest, KeepsTheLeaseAcrossAGrantorChangeButOnlyTheNewSetExtendsIt) {
  holder_.SetGrantors(kStart, MakeMembership({1, 2, 3}));
  GrantAt(kStart, {1, 2, 3});
  holder_.SetGrantors(kStart + 500ms, MakeMembership({3, 4, 5}));
  GrantAt(kStart + 600ms, {1, 2, 3});
  EXPECT_EQ(holder_.expiry(), kStart + kLeaseDuration);
  GrantAt(kStart + 700ms, {4});
  EXPECT_EQ(holder_.expiry(), kStart + 600ms + kLeaseDuration);
}

TEST_F(LeaseHolderTest, ResumesAfterALapse) {
  holder_.SetGrantors(kStart, MakeMembership({1}));
  GrantAt(kStart, {1});
  EXPECT_FALSE(holder_.HoldsLease(kStart + 10s));
  GrantAt(kStart + 10s, {1});
  EXPECT_TRUE(holder_.HoldsLease(kStart + 10s));
}

TEST(LeaseGrantorTest, GrantsOnlyToTheCurrentSubjects) {
  LeaseGrantor grantor(1);
  const proto::LeaseRequest request = LeaseHolder(kHolderId, kIncarnation).MakeRequest(kStart);
  EXPECT_FALSE(grantor.HandleRequest(kStart, request));

  grantor.SetSubjects(kStart, MakeMembership({kHolderId}));
  const std::optional<proto::LeaseGrant> grant = grantor.HandleRequest(kStart, request);
  ASSERT_TRUE(grant);
  EXPECT_EQ(grant->grantor_id(), 1U);
  EXPECT_EQ(grant->request().sent_at_ns(), request.sent_at_ns());

  grantor.SetSubjects(kStart, MakeMembership({kHolderId}, kIncarnation + 1));
  EXPECT_FALSE(grantor.HandleRequest(kStart, request));
}

TEST(LeaseGrantorTest, ReportsTheAgesOfItsGrantsAlsoToFormerSubjects) {
  LeaseGrantor grantor(9);
  const auto list_ages_ms = [&grantor](TimePoint now) {
    proto::Heartbeat heartbeat;
    for (const SwitchId id : {1, 2}) heartbeat.mutable_probe()->add_suspected_switch_ids(id);
    grantor.AddGrantAges(now, heartbeat);
    return std::tuple(heartbeat.grant_ages_ms(0), heartbeat.grant_ages_ms(1),
                      heartbeat.uptime_ms());
  };
  EXPECT_EQ(list_ages_ms(kStart), std::tuple(1344U, 1344U, 0U));
  grantor.SetSubjects(kStart, MakeMembership({1, 2}));
  grantor.HandleRequest(kStart + 300ms, LeaseHolder(1, kIncarnation).MakeRequest(kStart));
  grantor.SetSubjects(kStart + 400ms, MakeMembership({2}));
  grantor.HandleRequest(kStart + 500ms, LeaseHolder(1, kIncarnation).MakeRequest(kStart));
  EXPECT_EQ(list_ages_ms(kStart + 1s), std::tuple(700U, 1344U, 1000U));
}

}  // namespace
}  // namespace capsule
