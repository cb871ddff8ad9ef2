#include "launcher/fault_target.h"

#include <absl/strings/str_join.h>

#include "launcher/local_fleet.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

class FaultTargetTest : public testing::Test {
 protected:
  std::string Resolve(std::string_view target) {
    const auto nodes = ResolveFaultTarget(target, context_);
    if (!nodes.ok()) return absl::StatusCodeToString(nodes.status().code());
    return absl::StrJoin(*nodes, " ",
                         [](std::string* text, NodeId node) { *text += node.ToString(); });
  }

  absl::StatusOr<FleetInfo> status_ = FleetInfo{
      {CellInfo{.leader_id = 1,
                .switches = {{.spec = {.id = 1}},
                             {.spec = {.id = 2}, .allocation_count = 9, .packets_per_s = 10},
                             {.spec = {.id = 3}, .allocation_count = 1, .packets_per_s = 20}}}}};
  TargetContext context_{*MakeLocalFleet({4, 2, 3, 1}, 0x7f051000), {}, [this] { return status_; }};
};

TEST_F(FaultTargetTest, ResolvesEachKindOfTarget) {
  EXPECT_EQ(Resolve("switch:4"), "switch-4");
  EXPECT_EQ(Resolve("switch:any"), "switch-2");
  EXPECT_EQ(Resolve("switch:busiest"), "switch-3");
  EXPECT_EQ(Resolve("rack:1"), "switch-3 switch-4");
  EXPECT_EQ(Resolve("allocator:leader"), "allocator-1");
  EXPECT_EQ(Resolve("allocator:follower"), "allocator-2");
  EXPECT_EQ(Resolve("allocator:all"), "allocator-1 allocator-2 allocator-3");
}

TEST_F(FaultTargetTest, SkipsNodesThatAlreadyHaveAFault) {
  context_.faulty_nodes = {{NodeRole::kSwitch, 3}, {NodeRole::kAllocator, 2}};
  EXPECT_EQ(Resolve("switch:busiest"), "switch-2");
  EXPECT_EQ(Resolve("allocator:follower"), "allocator-3");
}

TEST_F(FaultTargetTest, ChoosesAnySwitchWithoutAllocators) {
  status_ = absl::UnavailableError("no quorum");
  EXPECT_EQ(Resolve("switch:any"), "switch-1");
  EXPECT_EQ(Resolve("allocator:leader"), "UNAVAILABLE");
}

TEST_F(FaultTargetTest, RefusesUnknownTargets) {
  for (const char* target : {"", "switch", "switch:", "switch:-1", "rack:all", "cell:0"}) {
    EXPECT_EQ(Resolve(target), "INVALID_ARGUMENT") << target;
  }
  EXPECT_EQ(Resolve("rack:2"), "NOT_FOUND");
}

}  // namespace
}  // namespace capsule
