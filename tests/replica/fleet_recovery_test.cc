// The requests of a recovery, as a leader of an earlier release reads them.
#include <gtest/gtest.h>

#include "allocator/request_log.h"
#include "replica/operator_api.h"

namespace capsule::replica {
namespace {

TEST(FleetRecoveryTest, ALeaderThatIgnoresTheRecoveryStepRefusesAHalt) {
  proto::CellRequest recovery;
  recovery.mutable_recover()->set_request_id("recovery");
  ASSERT_TRUE(allocator::IdentifyRequest(recovery).ok());
  proto::CellResponse status;
  status.mutable_cell_status()->set_cell(1);

  proto::CellRequest halt = MakeHaltStep(recovery, status);
  EXPECT_EQ(halt.cell(), 1);
  EXPECT_TRUE(halt.recovery_step().halt_only());
  halt.clear_recovery_step();
  EXPECT_EQ(halt.body_case(), proto::CellRequest::BODY_NOT_SET);
  EXPECT_TRUE(absl::IsInvalidArgument(allocator::IdentifyRequest(halt).status()));
}

}  // namespace
}  // namespace capsule::replica
