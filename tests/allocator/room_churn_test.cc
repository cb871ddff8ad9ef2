// Concurrent plans of mixed shapes in a full fleet, with cancellations, drains and crashes.
#include "allocator/fleet_fixture.h"
#include "ledger/ledger_format.h"
#include "support/room_oracle.h"

namespace capsule::allocator {
namespace {

using Change = proto::ChangeSwitchRequest;
using oracle::DrawBetween;

constexpr uint32_t kChurnSwitchCount = 5;
constexpr uint32_t kMaxQueueTimeoutMs = 1500;

class RoomChurn {
 public:
  explicit RoomChurn(uint32_t seed) : random_(seed) {}

  void TakeStep() {
    const uint32_t kind = random_() % 100;
    const SwitchId switch_id = DrawBetween(random_, 1, kChurnSwitchCount);
    if (kind < 45) {
      calls_.push_back(fleet.Submit(DrawCreate()));
      if (random_() % 6 != 0) return;
      fleet.RunFor(milliseconds(random_() % 10));
      calls_.push_back(fleet.Submit(MakeCancel(calls_.back()->request)));
    } else if (kind < 97) {
      ChangeAllocation(switch_id);
    } else if (kind == 97) {
      fleet.RestartSwitch(switch_id);
    } else {
      SetDraining(std::exchange(drained_id_, switch_id), false);
      SetDraining(switch_id, true);
    }
  }

  // Every request ends, and leaves no reservation.
  void Finish() {
    SetDraining(drained_id_, false);
    for (const auto& call : calls_) fleet.Wait(call);
    for (const proto::AllocationList list = fleet.List();
         const auto& allocation : list.allocations()) {
      if (allocation.spec().shard_index() == 0) fleet.RunChange(MakeDelete(allocation));
    }
    fleet.RunFor(milliseconds(300));
    proto::LedgerRequest create = MakeCreate(kStageWords, kStageCount);
    create.mutable_create()->mutable_spec()->set_shard_count(kChurnSwitchCount);
    fleet.RunChange(create);
    fleet.ExpectConsistent();
  }

  RunningFleet fleet{{.switches_per_cell = kChurnSwitchCount, .switches_per_rack = 2}};

 private:
  uint32_t DrawRowCount() { return DrawBetween(random_, 1, random_() % 5 == 0 ? 60'000 : 12'000); }
  uint32_t DrawQueueTimeoutMs() { return random_() % 2 == 0 ? 0 : random_() % kMaxQueueTimeoutMs; }

  proto::LedgerRequest DrawCreate() {
    const uint32_t row_count = DrawRowCount();
    const uint32_t array_count = DrawBetween(random_, 1, kStageCount - 2);
    proto::LedgerRequest request = MakeCreate(row_count, array_count, DrawBetween(random_, 1, 4));
    request.mutable_create()->set_queue_timeout_ms(DrawQueueTimeoutMs());
    proto::AllocationSpec& spec = *request.mutable_create()->mutable_spec();
    if (random_() % 4 == 0) {
      spec.mutable_tables(0)->set_policy(proto::RESIZE_POLICY_KEYED);
      spec.set_max_word_count(uint64_t{kStageWords} * array_count);
    } else if (random_() % 2 == 0) {
      proto::Table& table = *spec.add_tables();
      table.set_array_count(2);
      table.set_row_count(DrawRowCount());
    }
    if (random_() % 6 == 0) spec.set_shard_count(DrawBetween(random_, 2, 3));
    if (random_() % 10 == 0) spec.mutable_racks()->set_anti_affinity_group("apart");
    if (random_() % 10 == 0) spec.mutable_racks()->set_affinity_group("together");
    return request;
  }

  void ChangeAllocation(SwitchId switch_id) {
    std::vector<proto::Allocation> allocations;
    for (const auto& [id, allocation] : fleet.watched_allocations) {
      if (allocation.state() != proto::ALLOCATION_STATE_DELETED) allocations.push_back(allocation);
    }
    if (allocations.empty()) return;
    const proto::Allocation& allocation = allocations[random_() % allocations.size()];
    const uint32_t kind = random_() % 10;
    proto::LedgerRequest request = MakeUpdate(allocation);
    if (kind < 3) {
      request = MakeDelete(allocation);
    } else if (kind == 3) {
      request = MakeMove(allocation, switch_id);
    } else if (allocation.spec().max_word_count() != 0) {
      request.mutable_update()->set_desired_word_count(allocation.spec().max_word_count());
    } else {
      std::vector<uint32_t> row_counts(allocation.spec().tables_size());
      for (uint32_t& row_count : row_counts) row_count = DrawRowCount();
      request = MakeResize(allocation, row_counts);
      request.mutable_resize()->set_queue_timeout_ms(DrawQueueTimeoutMs());
    }
    calls_.push_back(fleet.Submit(request));
  }

  void SetDraining(SwitchId switch_id, bool is_draining) {
    proto::LedgerRequest request =
        MakeSwitchChange(is_draining ? Change::ACTION_DRAIN : Change::ACTION_ADD, switch_id);
    request.mutable_change_switch()->set_skip_fill(true);
    fleet.Run(request);
  }

  std::mt19937 random_;
  std::vector<std::shared_ptr<Call>> calls_;
  SwitchId drained_id_ = 1;
};

TEST(RoomChurnTest, EveryRequestEndsAndLeavesNoReservation) {
  uint64_t move_count = 0;
  for (uint32_t seed = 0; seed < 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RoomChurn churn(seed);
    for (uint32_t step = 0; step < 400; ++step) {
      churn.TakeStep();
      churn.fleet.RunFor(milliseconds(step % 50 == 0 ? 600 : step % 7));
    }
    churn.Finish();
    move_count += churn.fleet.event_counts["consolidation"];
  }
  EXPECT_GT(move_count, 10);
}

TEST(RoomChurnTest, FailoversLeaveNoReservationAndNoStoredPlan) {
  const std::string prefix = GetLedgerPrefix() + "plans/";
  size_t inherited_count = 0;
  for (uint32_t seed = 0; seed < 4 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RoomChurn churn(seed);
    for (uint32_t step = 0; step < 400; ++step) {
      churn.TakeStep();
      churn.fleet.RunFor(milliseconds(step % 50 == 0 ? 600 : step % 7));
      const std::optional<uint32_t> leader_id = churn.fleet.FindLeader();
      if (!leader_id || churn.fleet.store.CountKeys(prefix) == 0) continue;
      inherited_count += churn.fleet.store.CountKeys(prefix);
      churn.fleet.RestartReplica(*leader_id);
      churn.fleet.RunFor(seconds(1));
    }
    churn.Finish();
    EXPECT_EQ(churn.fleet.store.CountKeys(prefix), 0);
  }
  EXPECT_GT(inherited_count, 10);
}

}  // namespace
}  // namespace capsule::allocator
