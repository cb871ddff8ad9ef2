#include "loadgen/workload.h"

#include <gmock/gmock.h>

#include "base/status.h"
#include "support/test_helpers.h"

namespace capsule::loadgen {
namespace {

using testing::ElementsAre;

TEST(WorkloadTest, RequiresOnlyName) {
  ASSERT_OK_AND_ASSIGN(const Workload workload, ParseWorkload("name = 'a'", "a.toml"));
  ASSERT_EQ(workload.phases.size(), 1);
  EXPECT_EQ(workload.phases[0].end_s, workload.duration_s);
  EXPECT_GT(workload.tenants.count, 0);
}

TEST(WorkloadTest, AccumulatesOverridesExceptRack) {
  ASSERT_OK_AND_ASSIGN(const Workload workload, ParseWorkload(R"(
    name = "phases"
    traffic = { rate_per_switch = 5 }
    [[phases]]
    at_s = 6
    churn = { mix = { move = 1 } }
    [[phases]]
    at_s = 2.5
    traffic = { rotate_hot_keys = true }
    churn = { rate = 100, rack = 3 }
  )",
                                                              "a.toml"));
  ASSERT_EQ(workload.phases.size(), 3);
  EXPECT_EQ(workload.phases[0].end_s, 2.5);
  EXPECT_EQ(workload.phases[0].traffic.key_rotation, 0);
  EXPECT_EQ(workload.phases[1].churn.rack, 3);
  const Phase& last = workload.phases[2];
  EXPECT_EQ(last.traffic.rate_per_switch, 5);
  EXPECT_EQ(last.traffic.key_rotation, 1);
  EXPECT_EQ(last.churn.rate, 100);
  EXPECT_EQ(last.churn.rack, std::nullopt);
  EXPECT_THAT(last.churn.mix, ElementsAre(0, 0, 0, 0, 1));
}

TEST(WorkloadTest, OrdersFaultsByTimeThenByPosition) {
  ASSERT_OK_AND_ASSIGN(const Workload workload, ParseWorkload(R"(
    name = "faults"
    faults = [{ at_s = 2, kind = "pause", target = "rack:0" },
              { at_s = 2, kind = "kill", target = "allocator:leader", duration_s = 0.5 },
              { at_s = 1.5, kind = "wipe_disk", target = "allocator:follower" }]
  )",
                                                              "a.toml"));
  const auto has_kind = [](const char* kind) { return testing::Field(&FaultConfig::kind, kind); };
  EXPECT_THAT(workload.faults,
              ElementsAre(has_kind("wipe_disk"), has_kind("pause"), has_kind("kill")));
}

TEST(WorkloadTest, NamesTheInvalidKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"color = 1", "color"},
      {"traffic = { rate = 1 }", "rate"},
      {"traffic = { client_sockets = 4097 }", "client_sockets"},
      {"traffic = { max_batch = 0 }", "max_batch"},
      {"traffic = { arrival = 'random' }", "arrival"},
      {"duration_s = nan", "duration_s"},
      {"fleet = { switches = 2, racks = 3 }", "racks"},
      {"tenants = { mix = { cache = 0 } }", "mix"},
      {"tenants = { mix = { firewall = 1 } }", "firewall"},
      {"tenants = { mix = { custom = 1 } }", "program"},
      {"tenants = { value_bytes = [129] }", "value_bytes"},
      {"tenants = { watchers = 2 }", "own_credentials"},
      {"custom = { program = 'jump_back' }", "program"},
      {"churn = { resize_factor = [2, 1.5] }", "resize_factor"},
      {"phases = [{ at_s = 1, churn = { rack = 4 } }]", "rack"},
      {"generator = { hosts = 2 }", "clients_per_tenant"},
      {"traffic.clients_per_tenant = 1\ngenerator = { hosts = 2, threads = 3 }", "threads"},
      {"generator = { containers = true }", "hosts"},
      {"generator = { max_lag_ms = 0 }", "max_lag_ms"},
      {"phases = [{ churn = { rate = 1 } }]", "at_s"},
      {"faults = [{ at_s = 99, kind = 'kill', target = 'rack:0' }]", "at_s"},
      {"faults = [{ at_s = 1, kind = 'melt', target = 'rack:0' }]", "kind"},
      {"faults = [{ at_s = 1, kind = 'kill', target = 'rack:4' }]", "target"},
  };
  for (const auto& [line, key] : cases) {
    const absl::Status status = ParseWorkload("name = 'a'\n" + line, "a.toml").status();
    EXPECT_THAT(GetMessage(status), testing::HasSubstr(key)) << line;
  }
  EXPECT_THAT(GetMessage(ParseWorkload("seed = 1", "a.toml").status()), testing::HasSubstr("name"));
}

TEST(WorkloadTest, LoadsEveryBundledWorkload) {
  for (const auto& entry :
       std::filesystem::directory_iterator(CAPSULE_SOURCE_DIRECTORY "/bench/workloads")) {
    ASSERT_OK_AND_ASSIGN(const Workload workload, LoadWorkload(entry.path()));
    EXPECT_EQ(workload.name, entry.path().stem());
  }
}

}  // namespace
}  // namespace capsule::loadgen
