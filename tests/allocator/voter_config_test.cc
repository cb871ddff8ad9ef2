// The rules for voters, checked exhaustively and against a randomized model.
#include "liveness/voter_config.h"

#include <gmock/gmock.h>

#include <bit>
#include <numeric>
#include <random>
#include <set>

namespace capsule::allocator {
namespace {

using Ballot = VoterConfig::Vote;
using VoterHealth = VoterConfig::Candidate::Health;

VoterConfig MakeStableConfig(const VoterConfig::SwitchIds& ids) {
  proto::Voters record;
  record.mutable_switch_ids()->Assign(ids.begin(), ids.end());
  return VoterConfig(record);
}

// Bit N of a mask is switch N.
bool HasQuorumOfMasks(const VoterConfig& config, uint32_t given_mask, uint32_t abstained_mask = 0) {
  return config.HasQuorum([&](SwitchId id) {
    if ((abstained_mask >> id & 1) != 0) return Ballot::kAbstained;
    return (given_mask >> id & 1) != 0 ? Ballot::kGiven : Ballot::kMissing;
  });
}

// Earlier releases have stored lists of even sizes.
TEST(VoterConfigTest, NoColdStartEndsWhileAVoterRemembersAnAcknowledgement) {
  for (uint32_t voter_count = 1; voter_count <= kMaxVoterCount; ++voter_count) {
    VoterConfig::SwitchIds ids(voter_count);
    std::iota(ids.begin(), ids.end(), 0);
    const VoterConfig config = MakeStableConfig(ids);
    for (uint32_t informed = 0; informed < 1U << voter_count; ++informed) {
      const bool is_acknowledged = HasQuorumOfMasks(config, informed);
      ASSERT_EQ(is_acknowledged, 2U * std::popcount(informed) > voter_count);
      for (uint32_t restarted = 0; is_acknowledged && restarted < 1U << voter_count; ++restarted) {
        // Every voter answers, except those that remember the change.
        ASSERT_EQ(HasQuorumOfMasks(config, ~informed, restarted), (informed & ~restarted) == 0)
            << voter_count << " " << informed << " " << restarted;
      }
    }
  }
}

TEST(VoterConfigTest, AChangeNeedsAMajorityOfBothLists) {
  VoterConfig config = MakeStableConfig({0, 1, 2});
  config.BeginChange({2, 3, 4});
  EXPECT_FALSE(HasQuorumOfMasks(config, 0b00111));
  EXPECT_FALSE(HasQuorumOfMasks(config, 0b11100));
  EXPECT_TRUE(HasQuorumOfMasks(config, 0b01110));
  config.FinishChange();
  EXPECT_TRUE(HasQuorumOfMasks(config, 0b11000));
}

TEST(VoterConfigTest, ChoosesAnOddCountOfAtMostNineInDifferentRacks) {
  std::vector<VoterConfig::Candidate> candidates;
  VoterConfig config = MakeStableConfig({});
  for (uint32_t count = 1; count <= 48; ++count) {
    candidates.push_back({count - 1, (count - 1) / 4});
    config = MakeStableConfig(config.ChooseVoters(candidates));
    std::set<uint32_t> racks;
    for (const SwitchId id : config.ids()) racks.insert(id / 4);
    EXPECT_EQ(config.ids().size(), std::min(9U, count % 2 == 1 ? count : count - 1));
    EXPECT_EQ(racks.size(), std::min(9U, (count + 3) / 4));
    EXPECT_EQ(config.ChooseVoters(candidates), config.ids());
  }
}

TEST(VoterConfigTest, ReplacesOnlyAVoterThatHasABetterSuccessor) {
  const VoterConfig config = MakeStableConfig({2, 3, 4});
  std::vector<VoterConfig::Candidate> candidates = {{1, 1}, {2, 2}, {3, 3}, {4, 4}};
  EXPECT_THAT(config.ChooseVoters(candidates), testing::ElementsAre(2, 3, 4));
  candidates[1].health = VoterHealth::kDraining;
  EXPECT_THAT(config.ChooseVoters(candidates), testing::ElementsAre(1, 3, 4));
  candidates[2].health = VoterHealth::kUnavailable;
  EXPECT_THAT(config.ChooseVoters(candidates), testing::ElementsAre(1, 2, 4));
  candidates[0].health = VoterHealth::kUnavailable;
  EXPECT_THAT(config.ChooseVoters(candidates), testing::ElementsAre(2, 3, 4));
}

// Every version of a ledger, and the memory of its switches.
class VoterModel {
 public:
  explicit VoterModel(uint32_t seed) : random_(seed), switches_(1 + seed % 12) {
    versions_.push_back({MakeStableConfig(DrawVoters()), std::vector<uint32_t>(switches_.size())});
  }

  void RunRandomStep() {
    Version next = versions_.back();
    const SwitchId id = random_() % switches_.size();
    Switch& node = switches_[id];
    const uint32_t choice = random_() % 100;
    if (choice < 70) {
      // A probe arrives, possibly a delayed one.
      const size_t sequence = choice < 60 ? versions_.size() - 1 : random_() % versions_.size();
      if (!node.is_removed) node.sequence = std::max(node.sequence, sequence);
      node.reported_sequence = std::max(node.reported_sequence, node.sequence);
      while (IsRecorded(acknowledged_sequence_ + 1)) ++acknowledged_sequence_;
      return;
    }
    if (choice < 74) {
      ++node.incarnation;
      node.sequence = 0;
    } else if (choice < 75) {
      node.is_removed = true;
    } else if (choice < 88) {
      next.incarnations[id] = node.incarnation;
    } else if (next.config.GetState() == VoterConfig::State::kStable) {
      next.config.BeginChange(DrawVoters());
      change_sequence_ = versions_.size();
    } else if (acknowledged_sequence_ >= change_sequence_) {
      next.config.FinishChange();
    }
    versions_.push_back(std::move(next));
  }

  // Rolls back to `sequence`. Only the switches that are not ahead answer the cold start.
  bool IsRollbackConfirmed(size_t sequence) const {
    return versions_[sequence].config.HasQuorum([&](SwitchId id) {
      if (!switches_[id].is_removed && switches_[id].sequence > sequence) return Ballot::kMissing;
      return HasLostMemory(id, sequence) ? Ballot::kAbstained : Ballot::kGiven;
    });
  }

  bool HaveMostVotersLostMemory(size_t sequence) const {
    const VoterConfig::SwitchIds& ids = versions_[sequence].config.ids();
    const auto has_lost_memory = [&](SwitchId id) { return HasLostMemory(id, sequence); };
    return 2 * std::ranges::count_if(ids, has_lost_memory) > std::ssize(ids);
  }

  size_t acknowledged_sequence() const { return acknowledged_sequence_; }

 private:
  struct Version {
    VoterConfig config;
    std::vector<uint32_t> incarnations;
  };
  struct Switch {
    uint32_t incarnation = 0;
    size_t sequence = 0;
    size_t reported_sequence = 0;
    bool is_removed = false;
  };

  VoterConfig::SwitchIds DrawVoters() {
    std::vector<VoterConfig::Candidate> candidates;
    candidates.reserve(switches_.size());
    for (SwitchId id = 0; id < switches_.size(); ++id) candidates.push_back({id});
    std::ranges::shuffle(candidates, random_);
    candidates.resize(1 + random_() % candidates.size());
    return MakeStableConfig({}).ChooseVoters(candidates);
  }

  bool IsRecorded(size_t sequence) const {
    return sequence < versions_.size() && versions_.back().config.HasQuorum([&](SwitchId id) {
      if (switches_[id].is_removed) return Ballot::kAbstained;
      return switches_[id].reported_sequence >= sequence ? Ballot::kGiven : Ballot::kMissing;
    });
  }

  bool HasLostMemory(SwitchId id, size_t sequence) const {
    return switches_[id].is_removed ||
           switches_[id].incarnation != versions_[sequence].incarnations[id];
  }

  std::mt19937 random_;
  std::vector<Switch> switches_;
  // By ledger sequence.
  std::vector<Version> versions_;
  size_t change_sequence_ = 0;
  size_t acknowledged_sequence_ = 0;
};

TEST(VoterConfigTest, ARollbackIsNoticedUnlessMostOfItsVotersHaveLostTheirMemory) {
  size_t rollback_count = 0;
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    VoterModel model(seed);
    for (int step = 1; step <= 300; ++step) {
      model.RunRandomStep();
      if (step % 10 != 0) continue;
      for (size_t sequence = 0; sequence < model.acknowledged_sequence(); ++sequence) {
        if (model.HaveMostVotersLostMemory(sequence)) continue;
        ++rollback_count;
        ASSERT_FALSE(model.IsRollbackConfirmed(sequence)) << "seed " << seed << ", step " << step;
      }
    }
  }
  EXPECT_GT(rollback_count, 500'000);
}

TEST(VoterConfigTest, NoCellAndNoQuarterOfAdjacentRacksHoldsMostVoters) {
  for (const uint32_t cell_count : {3, 4, 32}) {
    for (const bool is_striped : {false, true}) {
      const uint32_t rack_count = 16 * cell_count;
      std::vector<VoterConfig::Candidate> candidates(size_t{4} * rack_count);
      for (uint32_t index = 0; index < candidates.size(); ++index) {
        const uint32_t rack = index / 4;
        candidates[index] = {
            .id = index + 1, .rack = rack, .cell = is_striped ? rack % cell_count : rack / 16};
      }
      const VoterConfig::SwitchIds ids = VoterConfig(proto::Voters()).ChooseVoters(candidates);
      for (const VoterConfig::Candidate& first : candidates) {
        const auto is_in_cell = [&](SwitchId id) { return candidates[id - 1].cell == first.cell; };
        const auto is_in_quarter = [&](SwitchId id) {
          return candidates[id - 1].rack - first.rack < rack_count / 4;
        };
        ASSERT_LE(std::ranges::count_if(ids, is_in_cell), 3);
        ASSERT_LE(std::ranges::count_if(ids, is_in_quarter), 4);
      }
    }
  }
}

}  // namespace
}  // namespace capsule::allocator
