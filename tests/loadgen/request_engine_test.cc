#include "loadgen/request_engine.h"

#include <gmock/gmock.h>

namespace capsule::loadgen {
namespace {

constexpr int64_t kMillisecondNs = 1'000'000;

// Accepts `credit_count` capsules, and sends none.
struct CreditDriver : Driver {
  bool Submit(Channel& /*channel*/, Operation& operation, uint64_t /*tag*/,
              const TrafficConfig& /*traffic*/) override {
    if (credit_count == 0) return false;
    --credit_count;
    accepted_times_ms.push_back(operation.scheduled_ns / kMillisecondNs);
    return true;
  }
  Judgement Check(const Completion&, const Operation&, int64_t /*now_ns*/) override { return {}; }

  int credit_count = 0;
  std::vector<int64_t> accepted_times_ms;
};

TEST(RequestEngineTest, OffersRefusedCapsulesInOrderUntilTheirLagExceedsTheLimit) {
  const Workload workload =
      ParseWorkload("name = 'test'\ngenerator = { max_lag_ms = 10 }", "test").value();
  RunState state(workload, 1, 1, [] { return false; });
  const auto sockets = SocketGroup::Open(workload, {}).value();
  sockets->SelectPhase(0);
  RequestEngine engine(state, *sockets, 0);
  engine.SelectPhase(0);
  CreditDriver driver;
  Peer peer;
  peer.driver = &driver;
  TenantSet tenant_set;
  tenant_set.entries = {{&peer, &driver}};
  const auto submit = [&](int64_t time_ms) {
    const Arrival arrival = {time_ms * kMillisecondNs, 0};
    engine.SubmitArrivals({&arrival, 1}, tenant_set, kNoSampleSet, arrival.time_ns);
  };

  for (const int64_t time_ms : {1, 2, 5}) submit(time_ms);
  driver.credit_count = 1;
  submit(6);
  engine.SubmitBacklogs(6 * kMillisecondNs);
  EXPECT_THAT(driver.accepted_times_ms, testing::ElementsAre(1));
  driver.credit_count = 5;
  engine.SubmitBacklogs(13 * kMillisecondNs);
  EXPECT_THAT(driver.accepted_times_ms, testing::ElementsAre(1, 5, 6));
  const TrafficStats& stats = engine.GetPhaseStats()[0];
  EXPECT_EQ(stats[CapsuleResult::kBackpressure], 1);
  EXPECT_EQ(stats.GetOfferedCount(), 0);
  EXPECT_EQ(peer.pending_count, 3);
}

}  // namespace
}  // namespace capsule::loadgen
