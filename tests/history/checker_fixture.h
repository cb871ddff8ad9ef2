// A valid history for tests to alter.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "history/checker.h"

namespace capsule::history {

inline constexpr uint64_t kAllocation = 7;
inline constexpr uint32_t kRowCount = 300;
inline constexpr uint32_t kIdleClient = 2;

inline std::vector<uint64_t> MakeRegister(uint64_t value, uint32_t row = 0) {
  return {MakeWord(value, 0, row), MakeWord(value, 1, row), MakeWord(value, 2, row)};
}

// Epoch 1 is on switch 1, which is killed at 1 s. Epoch 2 is on switch 2.
inline Record MakeRecord(Micros time_ms, uint32_t epoch) {
  return {.time = time_ms * kMillisecond,
          .allocation = kAllocation,
          .revision = static_cast<uint64_t>(time_ms),
          .epoch = epoch,
          .version = 1,
          .state = "serving",
          .switch_id = epoch,
          .row_counts = {kRowCount, kRowCount},
          .blocks = {1, 2}};
}

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    history.header = {.allocator_count = 3, .switch_cells = {{1, 0}, {2, 0}, {3, 0}, {4, 0}}};
    AddCall(CallKind::kCreate, 0).row_counts = {kRowCount, kRowCount};
    AddSwap(100, 1, 0);
    AddSwap(200, 2, 1);
    history.faults = {{"kill", true, 1, 1'000'000, 1'001'000, 4'000'000, 4'500'000}};
    for (const uint32_t client : {1U, kIdleClient}) {
      history.notices.push_back({50'000, client, kAllocation, "opened", 1});
      history.notices.push_back({1'800'000, client, kAllocation, "lost", 2});
    }
    history.records = {MakeRecord(1800, 2)};
    AddSwap(3000, 3, 0);
    history.listings = {{1, 5'000'000, 5'001'000, {MakeRecord(5001, 2)}}};
  }

  // The operations last 1 ms and belong to the epoch of their time.
  Capsule& AddSwap(Micros time_ms, uint64_t value, uint64_t previous_value, uint32_t row = 0) {
    const uint32_t epoch = time_ms < 1000 ? 1 : 2;
    return history.capsules.emplace_back(Capsule{.client = 1,
                                                 .kind = CapsuleKind::kSwap,
                                                 .allocation = kAllocation,
                                                 .epoch = epoch,
                                                 .row = row,
                                                 .value = value,
                                                 .invoked = time_ms * kMillisecond,
                                                 .completed = (time_ms + 1) * kMillisecond,
                                                 .effect = Effect::kExecuted,
                                                 .reply_epoch = epoch,
                                                 .version = 1,
                                                 .words = MakeRegister(previous_value, row)});
  }

  Capsule& AddFailedSwap(Micros time_ms, uint64_t value, Effect effect) {
    Capsule& capsule = AddSwap(time_ms, value, 0);
    capsule.effect = effect;
    capsule.status = "lost";
    return capsule;
  }

  Call& AddCall(CallKind kind, Micros time_ms) {
    const uint32_t epoch = time_ms < 1000 ? 1 : 2;
    return history.calls.emplace_back(Call{.kind = kind,
                                           .request_id = std::to_string(time_ms),
                                           .allocation = kAllocation,
                                           .epoch = epoch,
                                           .invoked = time_ms * kMillisecond,
                                           .completed = (time_ms + 1) * kMillisecond,
                                           .status = "OK",
                                           .result = MakeRecord(time_ms + 1, epoch)});
  }

  Call& AddSnapshot(Micros time_ms, uint64_t register_value) {
    Call& call = AddCall(CallKind::kSnapshot, time_ms);
    for (uint32_t array = 0; array < kRegisterArrayCount; ++array) {
      call.runs.push_back({array, 0, 1, MakeWord(register_value, array, 0)});
    }
    return call;
  }

  std::set<std::string> GetFailedChecks() const {
    std::set<std::string> checks;
    for (const Violation& violation : CheckHistory(history).violations) {
      checks.insert(violation.check);
    }
    return checks;
  }

  History history;
};

}  // namespace capsule::history
