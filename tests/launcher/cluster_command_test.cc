// capsule up, down, status, fault, exec and fleet, run as a user would.
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "launcher/local_fleet.h"
#include "support/cluster_fixture.h"

namespace capsule {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr char kCliPath[] = CAPSULE_BINARY_DIRECTORY "/capsule";

// A zombie counts as ended: reaping an orphan is up to init.
bool HasEnded(pid_t pid) {
  const absl::StatusOr<std::string> text = ReadFile(fmt::format("/proc/{}/stat", pid));
  return !text.ok() || text->find(") Z ") != std::string::npos;
}

class ClusterCommandTest : public testing::Test {
 protected:
  void TearDown() override { Run({"down"}); }

  CommandResult Run(const std::vector<std::string>& arguments) {
    return RunCliWithProfile(state_directory_ / "profile.toml", arguments);
  }

  // The result of a command that must succeed.
  json RunForJson(std::vector<std::string> arguments) {
    arguments.emplace_back("--json");
    const CommandResult result = Run(arguments);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    // The output includes standard error.
    const size_t start = result.output.find("{\"");
    return json::parse(result.output.substr(start, result.output.find('\n', start) - start));
  }

  std::string RunForError(const std::vector<std::string>& arguments) {
    const CommandResult result = Run(arguments);
    EXPECT_NE(result.exit_code, 0) << result.output;
    return result.output;
  }

  std::vector<pid_t> ListPids() {
    std::vector<pid_t> pids;
    const json status = RunForJson({"status"});
    for (const json& process : status["processes"]) {
      pids.push_back(process["pid"]);
      if (process.contains("etcd_pid")) pids.push_back(process["etcd_pid"]);
    }
    return pids;
  }

  TemporaryDirectory directory_;
  // Longer than a Unix socket's name may be.
  const std::filesystem::path state_directory_ =
      directory_.path() / ("a b'" + std::string(120, 'c'));
};

TEST_F(ClusterCommandTest, DownEndsEveryProcessAndUpKeepsTheLedger) {
  EXPECT_THAT(RunForError({"status"}), HasSubstr("capsule up"));
  EXPECT_EQ(RunForJson({"up", "--switches", "6", "--cells", "2"})["switch_count"], 6);
  EXPECT_THAT(RunForError({"up"}), HasSubstr("already running"));
  RunForJson({"alloc", "create", "kept"});
  const std::vector<pid_t> pids = ListPids();
  EXPECT_EQ(pids.size(), 6 + 3 + 3);
  EXPECT_EQ(RunForJson({"down"})["stopped"], true);
  EXPECT_THAT(pids, testing::Each(testing::Truly(HasEnded)));
  EXPECT_THAT(RunForError({"status"}), HasSubstr("no cluster is running"));

  EXPECT_THAT(RunForError({"up", "--switches", "7"}), HasSubstr("has --switches 6"));
  EXPECT_EQ(RunForJson({"up"})["cell_count"], 2);
  EXPECT_THAT(Run({"alloc", "list"}).output, HasSubstr("kept"));
  RunForJson({"down", "--purge"});
  EXPECT_FALSE(std::filesystem::exists(state_directory_));
}

TEST_F(ClusterCommandTest, KillingTheLauncherLeavesNoOrphans) {
  const pid_t launcher_pid = RunForJson({"up"})["launcher_pid"];
  const std::vector<pid_t> pids = ListPids();
  RunForJson({"fault", "pause", "allocator:1", "switch:1"});
  ASSERT_EQ(kill(launcher_pid, SIGKILL), 0);
  EXPECT_TRUE(WaitUntil([&] { return std::ranges::all_of(pids, HasEnded); }));
  RunForJson({"up"});
}

TEST_F(ClusterCommandTest, ARestoredClusterStartsHaltedAndCanBeRecovered) {
  RunForJson({"up"});
  RunForJson({"alloc", "create", "kept"});
  const std::string backup_path = directory_.path() / "ledger.backup";
  ProcessOptions backup;
  backup.arguments = {std::string(kCliPath) + "-allocator", "--fleet",
                      state_directory_ / "fleet.toml", "--backup", backup_path};
  ASSERT_EQ(RunCommand(backup)->exit_code, 0);
  RunForJson({"down"});
  std::filesystem::remove_all(state_directory_ / "data");
  RunForJson({"up", "--allocator-argument=--restore=" + backup_path});
  EXPECT_THAT(Run({"status"}).output, HasSubstr("is halted"));
  RunForJson({"recover", "--accept-lost-tenant-changes", "--confirm-clock"});
  EXPECT_TRUE(WaitUntil(
      [&] { return Run({"alloc", "list"}).output.find("serving") != std::string::npos; }));
  RunForJson({"verify"});
}

TEST_F(ClusterCommandTest, FaultsShowInTheStatusUntilRecovery) {
  RunForJson({"up"});
  EXPECT_EQ(RunForJson({"fault", "kill", "rack:1"})["nodes"], json({"switch:2"}));
  EXPECT_THAT(RunForError({"status"}), testing::ContainsRegex("switch-2 +killed"));
  EXPECT_THAT(RunForError({"fault", "partition", "switch:1"}), HasSubstr("--partitionable"));
  EXPECT_THAT(RunForError({"fault", "kill", "switch:9"}), HasSubstr("matches no node"));
  EXPECT_EQ(RunForJson({"fault", "pause", "allocator:leader", "--duration", "0.1"})["recovered"],
            true);
  RunForJson({"fault", "recover"});
  EXPECT_EQ(RunForJson({"fleet", "add-switch", "--rack", "2"})["id"], 5);
  EXPECT_THAT(Run({"status"}).output, HasSubstr("5/5"));
}

TEST_F(ClusterCommandTest, CommandsReachAPartitionableCluster) {
  if (!IsInPrivateNetwork()) GTEST_SKIP() << "the kernel refuses a private network";
  RunForJson({"up", "--partitionable"});
  RunForJson({"fault", "partition", "switch:3"});
  EXPECT_TRUE(
      WaitUntil([&] { return RunForJson({"switch", "list"})["switches"][2]["state"] == "down"; }));
  EXPECT_THAT(Run({"exec", "--", "cat", "/proc/net/dev"}).output, HasSubstr("cap"));
  EXPECT_THAT(*ReadFile("/proc/self/net/dev"), testing::Not(HasSubstr("cap")));
  RunForJson({"fault", "recover", "switch:3"});
  EXPECT_THAT(Run({"status"}).output, HasSubstr("4/4"));
}

TEST_F(ClusterCommandTest, ExecKeepsTheDefaultActionOfSigxfsz) {
  RunForJson({"up"});
  EXPECT_NE(Run({"exec", "--", "sh", "-c", "ulimit -c 0; kill -XFSZ $$"}).exit_code, 0);
  EXPECT_EQ(Run({"exec", "--", "sh", "-c", "kill -0 $$"}).exit_code, 0);
}

TEST_F(ClusterCommandTest, TwoHostsRunAHandWrittenFleetFile) {
  ASSERT_OK_AND_ASSIGN(const SubnetReservation subnet, ReserveRandomSubnet());
  const std::string hosts[] = {Address{subnet.first_ip + 1, 0}.FormatIp(),
                               Address{subnet.first_ip + 2, 0}.FormatIp()};
  const std::filesystem::path fleet_path = state_directory_ / "fleet.toml";
  ASSERT_OK(CreatePrivateDirectory(state_directory_));
  ASSERT_OK(WriteFileAtomically(fleet_path, fmt::format(R"(
    allocators = [{{ id = 1, host = "{0}" }}]
    switches = [{{ id = 1, count = 2, rack = 0, host = "{0}" }},
                {{ id = 3, count = 2, rack = 1, host = "{1}" }}])",
                                                        hosts[0], hosts[1])));
  EXPECT_THAT(RunForError({"fleet", "run", fleet_path, "--host", hosts[0], "--state-directory",
                           directory_.path() / "early"}),
              HasSubstr("capsule fleet init"));
  RunForJson({"fleet", "init", fleet_path});
  EXPECT_THAT(RunForError({"up"}), HasSubstr("was not created by the launcher"));

  std::vector<std::unique_ptr<ChildProcess>> runners;
  for (const std::string& host : hosts) {
    ProcessOptions options;
    options.arguments = {kCliPath,
                         "fleet",
                         "run",
                         fleet_path,
                         "--host",
                         host,
                         "--state-directory",
                         directory_.path() / host};
    options.arguments.emplace_back("--json");
    options.log_path = directory_.path() / (host + ".log");
    ASSERT_OK_AND_ASSIGN(runners.emplace_back(), ChildProcess::Start(options));
  }
  ASSERT_TRUE(WaitUntil([&] { return Run({"status"}).output.find("4/4") != std::string::npos; }));
  RunForJson({"alloc", "create", "--rack", "1"});

  const std::string started = *ReadFile(directory_.path() / (hosts[1] + ".log"));
  ASSERT_EQ(kill(json::parse(started)["nodes"][0]["pid"], SIGKILL), 0);
  EXPECT_TRUE(WaitUntil([&] {
    return Run({"status", "--events"}).output.find("switch 3 restarted") != std::string::npos;
  }));
  runners[1]->SendSignal(SIGTERM);
  EXPECT_EQ(runners[1]->WaitForExit(std::chrono::seconds(30)), 0);
  EXPECT_THAT(Run({"status", "--events"}).output, HasSubstr("switch 4 exited"));
  runners[0]->SendSignal(SIGTERM);
  EXPECT_EQ(runners[0]->WaitForExit(std::chrono::seconds(30)), 0);
}

}  // namespace
}  // namespace capsule
