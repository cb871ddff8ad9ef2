// The leader's answers about the whole fleet take a bounded time.
#include <gmock/gmock.h>

#include <set>

#include "allocator/fleet_fixture.h"

namespace capsule::allocator {
namespace {

std::vector<uint32_t> SampleSwitchIds(RunningFleet& fleet, uint32_t count) {
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.mutable_status();
  request.set_switch_sample_count(count);
  const proto::LedgerResponse response = fleet.Run(request);
  std::vector<uint32_t> ids;
  for (const auto& status : response.cell_status().switches()) ids.push_back(status.spec().id());
  return ids;
}

TEST(FleetQueryTest, SamplesEvenlySpacedSwitchesThatAreUp) {
  RunningFleet fleet({.switches_per_cell = 6});
  EXPECT_THAT(SampleSwitchIds(fleet, 3), testing::ElementsAre(1, 3, 5));
  fleet.KillSwitch(3);
  fleet.RunFor(std::chrono::seconds(3));
  EXPECT_THAT(SampleSwitchIds(fleet, 12), testing::ElementsAre(1, 2, 4, 5, 6));
}

TEST(FleetQueryTest, PagesOfUsageHaveEachTenantOnce) {
  constexpr uint32_t kTenantCount = kMaxUsageResponseTenantCount + 100;
  RunningFleet fleet;
  for (uint32_t tenant_id = 1; tenant_id <= kTenantCount; ++tenant_id)
    fleet.Create(1, 1, tenant_id);
  proto::LedgerRequest request;
  request.set_is_operator(true);
  request.mutable_usage();
  std::set<uint32_t> tenant_ids;
  size_t page_count = 0;
  do {
    const proto::LedgerResponse page = fleet.Run(request);
    for (const proto::TenantUsage& usage : page.tenant_usage()) {
      EXPECT_TRUE(tenant_ids.insert(usage.tenant_id()).second);
    }
    request.set_first_usage_page(page.next_usage_page());
    ASSERT_LE(++page_count, 2);
  } while (request.first_usage_page() != 0);
  EXPECT_EQ(page_count, 2);
  EXPECT_EQ(tenant_ids.size(), kTenantCount);
}

}  // namespace
}  // namespace capsule::allocator
