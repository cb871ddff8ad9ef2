// Three judges on a simulated network. A takeover succeeds in the tick of its verdict.
#include "replica/leader_judge.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace capsule::replica {
namespace {

using Fault = LeaderJudge::Fault;
using StoreAction = LeaderJudge::StoreAction;
using std::chrono::milliseconds;

constexpr int kTicksPerSecond = 10;

class LeaderJudgeTest : public testing::Test {
 protected:
  // Of a sender's ID and a recipient's.
  using LinkPredicate = std::function<bool(uint32_t, uint32_t)>;

  struct Replica {
    LeaderJudge judge;
    LeaderJudge::Observation observation{};
    Duration sync_time = milliseconds(1);
    bool is_paused = false;
    std::vector<std::function<void()>> inbox{};
    LeaderJudge::Verdict verdict{};
  };

  LeaderJudgeTest() {
    for (const uint32_t id : {1, 2, 3}) {
      replicas_.emplace(id, Replica{LeaderJudge(id, {1, 2, 3})});
      Observe(id).may_lead = true;
      Observe(id).store.member = {.has_leader = true, .is_current = true, .unreachable_ids = {}};
    }
    RunFor(5 * kTicksPerSecond);
  }

  LeaderJudge::Observation& Observe(uint32_t id) { return replicas_.at(id).observation; }

  void TickReplica(uint32_t id, Replica& replica) {
    LeaderJudge::Observation& observation = replica.observation;
    observation.leader = leader_;
    observation.is_leading = leader_.replica_id == id;
    store::MemberHealth& member = *observation.store.member;
    member.is_leader = store_leader_id_ == id;
    member.leader_member_id = store_leader_id_;
    member.min_sync_time = member.max_sync_time =
        replica.verdict.measures_syncs ? replica.sync_time : Duration::zero();
    observation.commit_times.latency = replicas_.at(store_leader_id_).sync_time;
    observation.store.logged_read_count += does_store_commit_ ? 1 : 0;
    replica.verdict = replica.judge.Tick(observation);
    if (replica.verdict.fault) faults_.push_back(*replica.verdict.fault);
    if (replica.verdict.deposed_id) leader_ = {id, leader_.term + 1};
    if (replica.verdict.store_action != StoreAction::kNone) {
      store_leader_id_ = id;
      store_actions_.push_back(replica.verdict.store_action);
    }
    proto::ReplicaHeartbeat heartbeat;
    *heartbeat.mutable_health() = replica.judge.report();
    heartbeat.set_is_leading(observation.is_leading);
    heartbeat.set_reachable_switch_count(observation.reachable_switch_count);
    for (auto& [other_id, other] : replicas_) {
      LeaderJudge* judge = &other.judge;
      for (uint64_t age = 0; age < ReplicaLink::kProbesPerTick; ++age) {
        if (drops_probe_(id, other_id)) continue;
        const uint64_t number = heartbeat.health().probe_count() - age;
        other.inbox.emplace_back([=] { judge->HandleProbe(id, number); });
      }
      if (drops_heartbeat_(id, other_id)) continue;
      other.inbox.emplace_back([=] { judge->HandleHeartbeat(id, heartbeat); });
    }
  }

  void RunFor(int tick_count) {
    for (; tick_count > 0; --tick_count) {
      before_tick_();
      for (auto& [id, replica] : replicas_) {
        // After a pause, the tick precedes the messages that have waited.
        if (!replica.is_paused) TickReplica(id, replica);
      }
      for (auto& [id, replica] : replicas_) {
        if (replica.is_paused) continue;
        for (const auto& deliver : std::exchange(replica.inbox, {})) deliver();
      }
    }
  }

  // Also expects that the leadership then stays.
  void ExpectTakeover(uint32_t successor_id, Fault fault, int tick_count) {
    RunFor(tick_count);
    EXPECT_EQ(leader_.replica_id, successor_id);
    RunFor(60 * kTicksPerSecond);
    EXPECT_EQ(faults_, std::vector{fault});
    EXPECT_EQ(store_leader_id_, successor_id);
  }

  void ExpectNoTakeover() {
    RunFor(600 * kTicksPerSecond);
    EXPECT_EQ(faults_.size(), 0);
  }

  bool DrawPercent(uint32_t percent) { return random_() % 100 < percent; }

  std::mt19937_64 random_{1};
  std::map<uint32_t, Replica> replicas_;
  LeaderHint leader_{1, 1};
  uint32_t store_leader_id_ = 1;
  bool does_store_commit_ = true;
  LinkPredicate drops_heartbeat_ = [](uint32_t, uint32_t) { return false; };
  LinkPredicate drops_probe_ = drops_heartbeat_;
  std::function<void()> before_tick_ = [] {};
  std::vector<Fault> faults_;
  std::vector<StoreAction> store_actions_;
};

TEST_F(LeaderJudgeTest, ReplacesALeaderWhoseHeartbeatsPassNoLink) {
  drops_heartbeat_ = [](uint32_t from, uint32_t to) { return from == 1 || to == 1; };
  ExpectTakeover(2, Fault::kLinks, 9);
}

TEST_F(LeaderJudgeTest, ReplacesALeaderThatLosesHalfOfItsPackets) {
  drops_probe_ = [this](uint32_t from, uint32_t) { return from == 1 && DrawPercent(50); };
  ExpectTakeover(2, Fault::kLinks, 10);
  EXPECT_FALSE(replicas_.at(2).judge.DeclinesLeadership());
}

TEST_F(LeaderJudgeTest, TheReplicaThatReachesBothOthersTakesOver) {
  drops_heartbeat_ = [](uint32_t from, uint32_t to) { return from == 1 && to == 2; };
  RunFor(13);
  EXPECT_TRUE(replicas_.at(1).judge.DeclinesLeadership());
  ExpectTakeover(3, Fault::kLinks, 0);
}

TEST_F(LeaderJudgeTest, AMemberThatReachesOnlyAFollowersMemberMovesTheLeadershipThere) {
  Observe(2).store.member->has_leader = false;
  Observe(2).store.member->unreachable_ids = {1};
  ExpectTakeover(3, Fault::kLinks, 7);
}

TEST_F(LeaderJudgeTest, CampaignsAtOnceAgainstAStoreLeaderThatCommitsNothing) {
  does_store_commit_ = false;
  Observe(1).commit_times.wait = milliseconds(300);
  RunFor(1);
  before_tick_ = [this] {
    for (const uint32_t id : {2, 3}) {
      Observe(id).store.member->is_leader_stalled = store_leader_id_ == 1;
    }
  };
  ExpectTakeover(2, Fault::kStoreStalled, 1);
  EXPECT_EQ(store_actions_, std::vector{StoreAction::kCampaign});
}

TEST_F(LeaderJudgeTest, CampaignsOnceForASuccessorWhoseMemberHasLostItsLeader) {
  proto::ReplicaHeartbeat heartbeat;
  *heartbeat.mutable_health() = replicas_.at(2).judge.report();
  heartbeat.mutable_health()->set_takeover_term(leader_.term);
  const auto get_action = [&](uint32_t id) {
    replicas_.at(id).judge.HandleHeartbeat(2, heartbeat);
    return replicas_.at(id).judge.Tick(Observe(id)).store_action;
  };
  EXPECT_EQ(get_action(3), StoreAction::kNone);
  heartbeat.mutable_health()->set_is_member_leaderless(true);
  EXPECT_EQ(get_action(1), StoreAction::kNone);
  EXPECT_EQ(get_action(3), StoreAction::kCampaign);
  EXPECT_EQ(get_action(3), StoreAction::kNone);
}

TEST_F(LeaderJudgeTest, DoesNotCampaignAgainstASuccessorWhoseMemberHasJustBeenElected) {
  proto::ReplicaHeartbeat heartbeat;
  *heartbeat.mutable_health() = replicas_.at(2).judge.report();
  heartbeat.mutable_health()->set_takeover_term(leader_.term);
  heartbeat.mutable_health()->set_is_member_leaderless(true);
  Observe(3).store.member->leader_member_id = 2;
  for (int tick = 0; tick < 5; ++tick) {
    replicas_.at(3).judge.HandleHeartbeat(2, heartbeat);
    EXPECT_EQ(replicas_.at(3).judge.Tick(Observe(3)).store_action, StoreAction::kNone);
  }
}

TEST_F(LeaderJudgeTest, AMemberThatStopsRepeatedlyDoesNotTakeTheStoresLeadership) {
  int tick = 0;
  bool is_stopping = true;
  before_tick_ = [&] {
    store::MemberHealth& member = *Observe(1).store.member;
    member.has_leader = member.is_current = !is_stopping || ++tick % 5 == 0;
  };
  leader_.term = store_leader_id_ = 2;
  ExpectNoTakeover();
  EXPECT_EQ(store_leader_id_, 2);
  is_stopping = false;
  RunFor(3 * kTicksPerSecond);
  EXPECT_EQ(store_leader_id_, 1);
}

TEST_F(LeaderJudgeTest, AMemberThatAloneGetsNoEntriesMovesNothing) {
  Observe(2).store.member->is_leader_stalled = true;
  ExpectNoTakeover();
  // It hears the leader irregularly, too.
  drops_probe_ = [this](uint32_t from, uint32_t to) {
    return (from == 2 || to == 2) && DrawPercent(80);
  };
  RunFor(kTicksPerSecond);
  drops_heartbeat_ = [this](uint32_t from, uint32_t to) {
    return (from == 2 || to == 2) && DrawPercent(70);
  };
  ExpectNoTakeover();
}

TEST_F(LeaderJudgeTest, ReplacesALeaderThatCommitsNothingWhileOthersDo) {
  before_tick_ = [this] { Observe(1).commit_times.wait += milliseconds(100); };
  // So far it may only be waiting for a core.
  ExpectNoTakeover();
  Observe(1).store.member->is_leaderless = true;
  ExpectTakeover(2, Fault::kCommitsStalled, 3);
}

TEST_F(LeaderJudgeTest, ReplacesALeaderWithASlowDisk) {
  replicas_.at(1).sync_time = milliseconds(100);
  ExpectTakeover(2, Fault::kSlowDisk, 6);
  EXPECT_EQ(store_actions_, std::vector{StoreAction::kRequestLeadership});
}

TEST_F(LeaderJudgeTest, ALeaderWithASlowDiskDoesNotTakeTheStoresLeadership) {
  Observe(2).may_lead = Observe(3).may_lead = false;
  replicas_.at(1).sync_time = milliseconds(100);
  leader_.term = store_leader_id_ = 2;
  ExpectNoTakeover();
  EXPECT_EQ(store_leader_id_, 2);
  replicas_.at(1).sync_time = milliseconds(1);
  RunFor(kTicksPerSecond);
  EXPECT_EQ(store_leader_id_, 1);
}

TEST_F(LeaderJudgeTest, AStoreThatIsSlowForEveryReplicaMovesNothing) {
  for (auto& [id, replica] : replicas_) replica.sync_time = milliseconds(400 / id);
  int tick = 0;
  before_tick_ = [&] {
    // The leader's transaction ends 200 ms after each outage of 2 s.
    const int phase = ++tick % 30;
    does_store_commit_ = phase > 20;
    Observe(1).commit_times.wait = phase <= 22 ? phase * milliseconds(100) : Duration::zero();
  };
  ExpectNoTakeover();
}

TEST_F(LeaderJudgeTest, ReplicasThatWaitForCoresThemselvesTolerateALongerStall) {
  int tick = 0;
  bool does_stall_end = true;
  Observe(1).store.member->is_leaderless = true;
  before_tick_ = [&] {
    ++tick;
    for (const uint32_t id : {1, 2, 3}) {
      Observe(id).tick_delay = milliseconds(DrawPercent(20) ? 200 : 0);
    }
    const bool is_stalled = !does_stall_end || tick % 100 > 80;
    Observe(1).commit_times.wait = milliseconds(is_stalled ? 500 : 0);
  };
  ExpectNoTakeover();
  does_stall_end = false;
  ExpectTakeover(2, Fault::kCommitsStalled, 25);
}

TEST_F(LeaderJudgeTest, AFaultyFollowerMovesNothing) {
  replicas_.at(2).sync_time = milliseconds(500);
  for (const uint32_t percent : {2, 5, 10, 25, 50, 100}) {
    drops_probe_ = [=, this](uint32_t from, uint32_t to) {
      return (from == 2 || to == 2) && DrawPercent(percent);
    };
    ExpectNoTakeover();
  }
}

TEST_F(LeaderJudgeTest, FollowersThatPauseIrregularlyMoveNothing) {
  before_tick_ = [this] {
    for (const uint32_t id : {2, 3}) {
      bool& is_paused = replicas_.at(id).is_paused;
      if (DrawPercent(is_paused ? 15 : 5)) is_paused = !is_paused;
    }
  };
  ExpectNoTakeover();
}

TEST_F(LeaderJudgeTest, ALeaderThatPausesFor500MillisecondsStays) {
  int tick = 0;
  before_tick_ = [&] { replicas_.at(1).is_paused = ++tick % 7 < 5; };
  ExpectNoTakeover();
}

TEST_F(LeaderJudgeTest, LossBetweenAllReplicasMovesNothing) {
  for (const uint32_t percent : {1, 4, 10, 30, 100}) {
    drops_probe_ = [=, this](uint32_t, uint32_t) { return DrawPercent(percent); };
    ExpectNoTakeover();
  }
}

TEST_F(LeaderJudgeTest, AReplicaThatReachesFewerSwitchesReplacesNoWorkingLeader) {
  replicas_.at(1).sync_time = milliseconds(100);
  Observe(1).reachable_switch_count = Observe(3).reachable_switch_count = 5;
  Observe(2).reachable_switch_count = 4;
  ExpectTakeover(3, Fault::kSlowDisk, 9);
}

TEST_F(LeaderJudgeTest, AFaultThatFollowsTheLeadershipMovesItEverMoreRarely) {
  before_tick_ = [this] {
    for (auto& [id, replica] : replicas_) {
      replica.sync_time = milliseconds(leader_.replica_id == id ? 100 : 1);
    }
  };
  RunFor(120 * kTicksPerSecond);
  EXPECT_LE(faults_.size(), 8);
  faults_.clear();
  RunFor(600 * kTicksPerSecond);
  EXPECT_LE(faults_.size(), 10);
}

}  // namespace
}  // namespace capsule::replica
