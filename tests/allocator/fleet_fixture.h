// Synchronous calls and assertions on a TestFleet.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "allocator/requests.h"
#include "allocator/test_fleet.h"
#include "support/test_helpers.h"

namespace capsule::proto {

// For GoogleTest, whose own printer of messages makes GCC 12 warn.
inline void PrintTo(const LedgerResponse& response, std::ostream* stream) {
  *stream << response.ShortDebugString();
}

}  // namespace capsule::proto

namespace capsule::allocator {

using absl::StatusCode;
using std::chrono::milliseconds;
using std::chrono::seconds;

absl::Status GetStatus(const proto::LedgerResponse& response);

MATCHER_P2(FailsWith, code, text, "") {
  const absl::Status status = GetStatus(arg);
  *result_listener << "the status is " << status;
  return status.code() == code && GetMessage(status).find(text) != std::string::npos;
}

// A fleet whose switches are all up. Unexpected answers are test failures.
class RunningFleet : public TestFleet {
 public:
  explicit RunningFleet(FleetShape shape = {});

  proto::LedgerResponse Wait(const std::shared_ptr<Call>& call);
  proto::LedgerResponse Run(const proto::LedgerRequest& request) { return Wait(Submit(request)); }
  // The request must succeed.
  proto::ChangeResult RunChange(const proto::LedgerRequest& request);

  proto::Allocation Create(uint32_t row_count, uint32_t array_count = 1, uint32_t tenant_id = 1);
  proto::Allocation CreateInRack(uint32_t rack, uint32_t row_count, uint32_t array_count = 1);
  // Creates an allocation that may move anywhere, and moves it to the switch.
  proto::Allocation CreateOn(SwitchId switch_id, uint32_t row_count, uint32_t array_count = 1);
  proto::Allocation Get(const proto::Allocation& allocation);
  proto::Allocation WaitUntilServing(const proto::Allocation& allocation, uint32_t min_epoch = 1);
  proto::AllocationList List();
  proto::CellStatus GetCellStatus();
  void WaitUntilSwitchesAreUp();

  // Adds 1 to the allocation's first word, with a capsule sent straight to the switch. Returns the
  // sum, or nothing if the switch does not execute the capsule.
  std::optional<Word> Increment(const proto::Allocation& allocation, SwitchId switch_id);
  std::optional<Word> Increment(const proto::Allocation& allocation) {
    return Increment(allocation, allocation.switch_id());
  }

  // Expects that the switches hold exactly what the ledger says, and that no other block is
  // granted.
  void ExpectConsistent();
};

}  // namespace capsule::allocator
