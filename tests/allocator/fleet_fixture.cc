#include "allocator/fleet_fixture.h"

#include <algorithm>
#include <numeric>

namespace capsule::allocator {

absl::Status GetStatus(const proto::LedgerResponse& response) {
  return {static_cast<StatusCode>(response.status_code()), response.status_message()};
}

RunningFleet::RunningFleet(FleetShape shape) : TestFleet(shape) {
  WaitUntilSwitchesAreUp();
  // The grantor sets settle.
  RunFor(milliseconds(100));
}

proto::LedgerResponse RunningFleet::Wait(const std::shared_ptr<Call>& call) {
  if (RunUntil([&] { return call->response.has_value(); })) return *call->response;
  ADD_FAILURE() << "no answer to " << call->request.ShortDebugString();
  proto::LedgerResponse timeout;
  timeout.set_status_code(static_cast<int>(StatusCode::kDeadlineExceeded));
  return timeout;
}

proto::ChangeResult RunningFleet::RunChange(const proto::LedgerRequest& request) {
  const proto::LedgerResponse response = Run(request);
  EXPECT_OK(GetStatus(response)) << request.ShortDebugString();
  return response.change();
}

proto::Allocation RunningFleet::Create(uint32_t row_count, uint32_t array_count,
                                       uint32_t tenant_id) {
  return RunChange(MakeCreate(row_count, array_count, tenant_id)).allocation();
}

proto::Allocation RunningFleet::CreateInRack(uint32_t rack, uint32_t row_count,
                                             uint32_t array_count) {
  proto::LedgerRequest request = MakeCreate(row_count, array_count);
  request.mutable_create()->mutable_spec()->mutable_racks()->add_allowed_racks(rack);
  return RunChange(request).allocation();
}

proto::Allocation RunningFleet::CreateOn(SwitchId switch_id, uint32_t row_count,
                                         uint32_t array_count) {
  return RunChange(MakeMove(Create(row_count, array_count), switch_id)).allocation();
}

proto::Allocation RunningFleet::Get(const proto::Allocation& allocation) {
  const proto::LedgerResponse response = Run(MakeGet(allocation));
  EXPECT_OK(GetStatus(response));
  return response.allocation();
}

proto::Allocation RunningFleet::WaitUntilServing(const proto::Allocation& allocation,
                                                 uint32_t min_epoch) {
  proto::Allocation current;
  for (const TimePoint deadline = now() + seconds(15); now() < deadline; RunFor(kTickInterval)) {
    current = Run(MakeGet(allocation)).allocation();
    if (current.state() == proto::ALLOCATION_STATE_SERVING && current.epoch() >= min_epoch) {
      return current;
    }
  }
  ADD_FAILURE() << "never served: " << current.ShortDebugString();
  return allocation;
}

proto::AllocationList RunningFleet::List() {
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_list()->set_include_layout(true);
  return Run(request).allocations();
}

proto::CellStatus RunningFleet::GetCellStatus() {
  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_status();
  return Run(request).cell_status();
}

void RunningFleet::WaitUntilSwitchesAreUp() {
  const auto is_up = [](const proto::SwitchStatus& status) {
    return status.state() == proto::SWITCH_STATE_UP;
  };
  const TimePoint deadline = now() + seconds(15);

  while (!std::ranges::all_of(GetCellStatus().switches(), is_up)) {
    ASSERT_LT(now(), deadline) << GetCellStatus().DebugString();
    RunFor(kTickInterval);
  }
}

std::optional<Word> RunningFleet::Increment(const proto::Allocation& allocation,
                                            SwitchId switch_id) {
  static const Program kProgram = *Program::Assemble(R"(
      .array data
      .result total
      add_fetch total, data[0], 1)");
  Switch& node = GetSwitch(switch_id);
  if (!node.process || node.is_paused) return std::nullopt;
  wire::Target target{allocation.id(), allocation.tenant_id(), allocation.epoch()};
  std::ranges::copy(allocation.token(), target.token.begin());
  const control::TestReply reply = node.process->Execute(target, kProgram, {});
  if (reply.status != ReplyStatus::kOk) return std::nullopt;
  return reply.results.at(0);
}

void RunningFleet::ExpectConsistent() {
  RunFor(milliseconds(300));

  proto::LedgerRequest request = MakeOperatorRequest();
  request.mutable_verify();
  const proto::VerifyResult result = Run(request).verify_result();
  EXPECT_THAT(result.problems(), testing::IsEmpty());
  const proto::AllocationList list = List();
  EXPECT_EQ(result.allocation_count(), list.allocations_size()) << list.DebugString();
  uint64_t granted_count = 0;
  const proto::CellStatus status = GetCellStatus();
  for (const proto::SwitchStatus& node : status.switches()) {
    granted_count += std::reduce(node.used_blocks().begin(), node.used_blocks().end());
  }
  EXPECT_EQ(granted_count, result.block_count());
}

}  // namespace capsule::allocator
