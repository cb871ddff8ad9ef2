// Runs `capsule bench` as a user does.
#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "capsule/services/heavy_hitters.h"
#include "support/cluster_fixture.h"

namespace capsule {
namespace {

using testing::HasSubstr;

struct BenchResult {
  int exit_code = 0;
  std::string output;
  // Null when the command printed none.
  nlohmann::json report;
};

BenchResult RunBench(const std::string& workload, std::vector<std::string> arguments = {}) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "workload.toml";
  // No test depends on the speed of the machine.
  const char* limit = workload.find("max_p99_ms") == std::string::npos ? "max_p99_ms = 1e6\n" : "";
  EXPECT_OK(WriteFileAtomically(path, "name = 'test'\n" + (limit + workload)));
  arguments.insert(arguments.begin(), {"bench", path, "--json"});
  const CommandResult command = RunCliWithProfile("", arguments);
  BenchResult result = {command.exit_code, command.output, {}};
  // Progress lines on standard error surround the report.
  if (const size_t start = command.output.find("{\"name\""); start != std::string::npos) {
    result.report = nlohmann::json::parse(
        command.output.substr(start, command.output.find('\n', start) - start));
  }
  return result;
}

TEST(BenchCommandTest, VerifiesEveryServiceUnderChurn) {
  BenchResult result = RunBench(R"(
    duration_s = 3
    tenants = { count = 24, target_utilization = 0.3, key_bytes = 16 }
    traffic = { rate_per_switch = 3000, key_count = 2000, pool_change_interval = 500 }
    churn = { rate = 30, mix = { join = 1, leave = 1, grow = 1, shrink = 1, move = 1 } }
    [[phases]]
    at_s = 2
    traffic = { rotate_hot_keys = true, max_batch = 1, client_sockets = 64, arrival = "bursty" }
    churn = { rack = 1 }
  )");
  ASSERT_EQ(result.exit_code, 0) << result.output;
  nlohmann::json& report = result.report;
  for (const char* key :
       {"offered_per_s", "verified_per_s", "verified_per_switch_cpu_s", "loss_ratio", "rtt_p99_us",
        "wrong_answer_count", "violation_count", "resize_p99_ms", "move_pause_p99_ms",
        "bystander_p99_increase_us", "loss_notice_max_ms", "refusal_ratio", "utilization"}) {
    EXPECT_TRUE(report[key].is_number()) << key;
  }
  EXPECT_NEAR(report["offered_per_s"], 12'000, 600);
  EXPECT_EQ(report["capsules"]["verified"], report["capsules"]["scheduled"]) << result.output;
  EXPECT_GT(report["cache_hit_ratio"], 0.1);
  EXPECT_GT(report["switch_residence_p99_us"], 0);
  EXPECT_GT(report["move_count"], 0);
  EXPECT_GT(report["generator_busy_ratio"], 0);
  EXPECT_NEAR(report["start_utilization"], 0.3, 0.01);
  EXPECT_GE(report["first_refusal_utilization"], report["start_utilization"]);
  EXPECT_GT(report["cpu_ns_per_capsule"]["switch"], 0);
  EXPECT_GT(report["cpu_ns_per_capsule"]["tenant"], 0);
  EXPECT_EQ(report["phases"].size(), 2);
  for (const auto& [kind, counts] : report["changes"].items()) {
    EXPECT_GT(counts["completed"], 0) << kind;
    EXPECT_EQ(counts["failed"], 0) << result.output;
  }
}

TEST(BenchCommandTest, VerifiesTenantsWithSocketsOfTheirOwn) {
  for (const auto& [wait, traffic] : {std::pair{"poll", "transport = 'auto'"},
                                      {"epoll", "transport = 'udp', arrival = 'constant'"}}) {
    BenchResult result = RunBench(fmt::format(R"(
      duration_s = 1.5
      fleet = {{ allocators = 1 }}
      tenants = {{ count = 24, target_utilization = 0.3, ageing_changes = 30 }}
      traffic = {{ rate_per_switch = 1500, key_count = 200, pool_change_interval = 200, clients_per_tenant = 3, {} }}
      churn = {{ rate = 30, mix = {{ join = 1, leave = 1, grow = 1, shrink = 1, move = 1 }} }}
      generator = {{ threads = 2, wait = '{}' }}
    )",
                                              traffic, wait));
    ASSERT_EQ(result.exit_code, 0) << result.output;
    nlohmann::json& report = result.report;
    EXPECT_NEAR(report["offered_per_s"], 6000, 400);
    EXPECT_EQ(report["capsules"]["verified"], report["capsules"]["scheduled"]) << result.output;
    EXPECT_GT(report["cache_hit_ratio"], 0);
    EXPECT_GT(report["generator_lag_p99_us"], 0);
  }
}

TEST(BenchCommandTest, VerifiesTenantsOnEmulatedHosts) {
  ProcessOptions probe;
  probe.arguments = {"unshare", "--net", "true"};
  if (geteuid() != 0 || RunCommand(probe).value().exit_code != 0) {
    GTEST_SKIP() << "generator.hosts needs root and network namespaces";
  }
  for (const bool has_containers : {false, true}) {
    BenchResult result = RunBench(fmt::format(R"(
      duration_s = 1.5
      fleet = {{ allocators = 1 }}
      tenants = {{ count = 24, target_utilization = 0.3 }}
      traffic = {{ rate_per_switch = 1000, key_count = 200, clients_per_tenant = 2 }}
      churn = {{ rate = 20, mix = {{ join = 1, leave = 1, grow = 1, shrink = 1, move = 1 }} }}
      generator = {{ hosts = 2, containers = {} }}
    )",
                                              has_containers));
    ASSERT_EQ(result.exit_code, 0) << result.output;
    nlohmann::json& report = result.report;
    EXPECT_EQ(report["capsules"]["verified"], report["capsules"]["scheduled"]) << result.output;
    EXPECT_EQ(report["verified_by_thread"].size(), 2);
    EXPECT_GT(report["resources"]["agent"]["end_resident_mib"], 0);
  }
}

TEST(BenchCommandTest, FailsWhenAPhaseExceedsTheLatencyLimit) {
  const BenchResult result =
      RunBench("duration_s = 0.2\nmax_p99_ms = 0.001\nfleet = { switches = 1, allocators = 1 }");
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("too overloaded to judge P4"));
}

TEST(BenchCommandTest, AgesTheFleetAtItsInitialUtilization) {
  BenchResult result = RunBench(R"(
    duration_s = 0.5
    tenants = { count = 200, target_utilization = 0.3, ageing_changes = 600 }
    traffic = { rate_per_switch = 2000 }
  )");
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_GT(result.report["ageing_change_count"], 550);
  EXPECT_NEAR(result.report["start_utilization"], 0.3, 0.1);
  EXPECT_GT(result.report["capsules"]["verified"], 0);
}

TEST(BenchCommandTest, TimesTheFailoverOfAKilledAllocator) {
  BenchResult result = RunBench(R"(
    duration_s = 4
    tenants = { count = 24, target_utilization = 0.3 }
    traffic = { rate_per_switch = 2000 }
    faults = [{ at_s = 1, kind = "kill", target = "allocator:leader" }]
  )");
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_GT(result.report["faults"][0].value("failover_ms", 0.0), 0) << result.output;
}

TEST(BenchCommandTest, TimesLossNoticesOfKilledSwitch) {
  BenchResult result = RunBench(R"(
    duration_s = 4
    tenants = { count = 24, target_utilization = 0.3 }
    traffic = { rate_per_switch = 2000 }
    faults = [{ at_s = 1, kind = "power_off", target = "switch:busiest", duration_s = 1.5 }]
  )");
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_GT(result.report["loss_notice_count"], 0);
  EXPECT_GT(result.report["loss_notice_max_ms"], 0);
  EXPECT_GT(result.report["lost_notice_max_ms"], 0);
  EXPECT_GT(result.report["loss_ratio"], 0);
  EXPECT_GT(result.report["faults"][0]["service_gap_max_ms"], 0);
  EXPECT_LE(result.report["faults"][0]["service_gap_max_ms"], result.report["service_gap_max_ms"]);
}

TEST(BenchCommandTest, ChecksEveryClientOfTenantsWithOwnCredentials) {
  BenchResult result = RunBench(R"(
    duration_s = 3.5
    tenants = { count = 24, target_utilization = 0.3, own_credentials = true, watchers = 2 }
    traffic = { rate_per_switch = 2000 }
    churn = { rate = 30 }
    faults = [{ at_s = 1, kind = "kill", target = "switch:busiest", duration_s = 1.5 }]
  )");
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_GT(result.report["loss_notice_count"], 0);
  EXPECT_GT(result.report["changes"]["grow"]["completed"], 0);
}

TEST(BenchCommandTest, FailsOnWrongAnswers) {
  for (const std::string mode : {"", "traffic.clients_per_tenant = 2\ngenerator.processes = 2"}) {
    BenchResult result = RunBench(mode + R"(
    duration_s = 0.5
    fleet = { switches = 1, allocators = 1 }
    tenants = { count = 2, mix = { custom = 1 } }
    [custom]
    check = "count"
    program = """
      .array totals
      .result total
      add_fetch total, totals[0], 2
    """
  )");
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_GT(result.report["wrong_answer_count"], 0) << result.output;
    EXPECT_EQ(result.report["passed"], false);
  }
}

TEST(BenchCommandTest, FailsWhenLoadIsNotOffered) {
  BenchResult result = RunBench(R"(
    duration_s = 0.3
    fleet = { switches = 1, allocators = 1 }
    traffic = { rate_per_switch = 1e9, client_sockets = 1 }
  )");
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("under the required 99%"));
  EXPECT_NEAR(result.report["capsules"]["scheduled"], 3e8, 3e6);
  EXPECT_EQ(result.report["wrong_answer_count"], 0) << result.output;
}

TEST(BenchCommandTest, RefusesMoreTenantsThanBlocks) {
  const BenchResult result =
      RunBench("fleet = { switches = 1, allocators = 1 }\ntenants = { count = 5000 }");
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("lower tenants.count"));
}

TEST(BenchCommandTest, CleansUpAfterInterrupt) {
  const TemporaryDirectory files;
  const TemporaryDirectory scratch;
  ASSERT_OK(WriteFileAtomically(files.path() / "workload.toml",
                                "name = 'long'\nduration_s = 100\nchurn = { rate = 10 }"));
  ASSERT_OK_AND_ASSIGN(const auto bench,
                       ChildProcess::Start({.arguments = {CAPSULE_BINARY_DIRECTORY "/capsule",
                                                          "bench", files.path() / "workload.toml"},
                                            .log_path = files.path() / "log",
                                            .environment = {"TMPDIR=" + scratch.path().string()}}));
  ASSERT_TRUE(WaitUntil(
      [&] {
        return ReadFile(files.path() / "log").value_or("").find("verified/s") != std::string::npos;
      },
      std::chrono::seconds(60)));
  bench->SendSignal(SIGINT);
  EXPECT_EQ(bench->WaitForExit(std::chrono::seconds(30)), 1);
  EXPECT_TRUE(std::filesystem::is_empty(scratch.path()));
}

TEST(BenchCommandTest, RejectsUnknownKey) {
  const BenchResult result = RunBench("[traffic]\nrate = 1");
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("workload.toml:4"));
}

class RunningFleetTest : public ClusterTest {
 protected:
  std::future<BenchResult> StartBench(const std::string& workload, const std::string& shard,
                                      std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.end(),
                     {"--profile", cluster().state_directory() / "profile.toml", "--shard", shard});
    return std::async(std::launch::async, [=] { return RunBench(workload, arguments); });
  }
};

TEST_F(RunningFleetTest, SplitsLoadBetweenShardsAndCleansUp) {
  const std::string workload = R"(
    duration_s = 1
    tenants = { count = 20, target_utilization = 0.2 }
    traffic = { rate_per_switch = 2000, arrival = "constant" }
  )";
  std::array shards = {StartBench(workload, "0/2"), StartBench(workload, "1/2")};
  for (std::future<BenchResult>& shard : shards) {
    BenchResult result = shard.get();
    ASSERT_EQ(result.exit_code, 0) << result.output;
    EXPECT_EQ(result.report["tenant_count"], 10);
    EXPECT_NEAR(result.report["verified_per_s"], 4000, 10);
  }
  ASSERT_OK_AND_ASSIGN(const std::vector<AllocationInfo> allocations, client().ListAllocations());
  EXPECT_THAT(allocations, testing::IsEmpty());
}

TEST_F(RunningFleetTest, ChecksTheAnswersOfBackendsOnAnotherShard) {
  const std::string workload = R"(
    duration_s = 2
    tenants = { count = 12, mix = { cache = 1, load_balancer = 1 }, target_utilization = 0.2 }
    traffic = { rate_per_switch = 500, clients_per_tenant = 2, write_fraction = 0.3 }
    churn = { rate = 20, mix = { join = 1, leave = 1 } }
    generator = { warmup_s = 0, timeout_ms = 2000 }
  )";
  // A time in the past starts each shard as soon as it is ready.
  const std::vector<std::string> arguments = {"--remote-backends", "--start-at=1"};
  std::array shards = {StartBench(workload, "0/2", arguments),
                       StartBench(workload, "1/2", arguments)};
  for (std::future<BenchResult>& shard : shards) {
    BenchResult result = shard.get();
    ASSERT_EQ(result.report["wrong_answer_count"], 0) << result.output;
    EXPECT_EQ(result.report["violation_count"], 0) << result.output;
    EXPECT_EQ(result.report["capsules"]["timeout"], 0);
    EXPECT_GT(result.report["capsules"]["verified"], 500);
    EXPECT_GT(result.report["changes"]["join"]["completed"], 0);
    const double switch_cpu_s = result.report["resources"]["switch"]["cpu_s"];
    const double agent_cpu_s = result.report["resources"]["agent"]["cpu_s"];
    EXPECT_NEAR(result.report["verified_per_switch_cpu_s"],
                result.report["capsules"]["verified"].get<double>() / (switch_cpu_s + agent_cpu_s),
                1);
  }
  EXPECT_THAT(StartBench("", "0/2", arguments).get().output,
              testing::HasSubstr("needs traffic.clients_per_tenant"));
}

TEST_F(RunningFleetTest, MergesTheResultsOfTheTenantProcessesOfAShard) {
  BenchResult result = StartBench(R"(
    duration_s = 1
    tenants = { count = 14, target_utilization = 0.2 }
    traffic = { rate_per_switch = 1000, arrival = "constant", clients_per_tenant = 2 }
    churn = { rate = 60, mix = { shrink = 1 } }
    generator = { processes = 3 }
  )",
                                  "0/2")
                           .get();
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_EQ(result.report["tenant_count"], 7);
  EXPECT_EQ(result.report["verified_by_thread"].size(), 3);
  EXPECT_NEAR(result.report["verified_per_s"], 2000, 20);
  EXPECT_NEAR(result.report["start_utilization"], 0.2, 0.01);
  EXPECT_GT(result.report["changes"]["shrink"]["completed"], 0);
  ASSERT_OK_AND_ASSIGN(const std::vector<AllocationInfo> allocations, client().ListAllocations());
  EXPECT_THAT(allocations, testing::IsEmpty());
}

TEST_F(RunningFleetTest, DetectsForeignWrites) {
  std::future<BenchResult> bench = StartBench(R"(
    duration_s = 3
    tenants = { count = 1, mix = { heavy_hitter = 1 }, target_utilization = 0.01 }
    traffic = { rate_per_switch = 100 }
  )",
                                              "0/1");
  std::vector<AllocationInfo> allocations;
  ASSERT_TRUE(WaitUntil([&] {
    allocations = client().ListAllocations().value_or(allocations);
    return !allocations.empty();
  }));
  ASSERT_OK_AND_ASSIGN(const services::HeavyHitters sketch,
                       services::HeavyHitters::Open(client().OpenAllocation(allocations[0])));
  ASSERT_OK_AND_ASSIGN(const auto channel, Channel::Open());
  ASSERT_OK(sketch.Add(*channel, 1));
  const BenchResult result = bench.get();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("a count exceeds the number of capsules sent"));
}

}  // namespace
}  // namespace capsule
