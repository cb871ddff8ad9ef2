// The capsule-switch program, without an allocator.
#include <gmock/gmock.h>

#include <csignal>

#include "base/file.h"
#include "fleet/child_process.h"
#include "fleet/fleet_file.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

using testing::HasSubstr;

bool WaitUntilStarted(const ProcessOptions& options) {
  return WaitUntil([&] {
    return ReadFile(options.log_path).value_or("").find("receives capsules") != std::string::npos;
  });
}

class SwitchProgramTest : public testing::Test {
 protected:
  void SetUp() override {
    const uint32_t ip = GetReservedIp(0);
    Fleet fleet;
    fleet.secrets_directory = directory_.path() / "secrets";
    fleet.allocators = {MakeAllocatorConfig(1, {ip, 7600})};
    fleet.switches = {{.id = 1, .data_address = {ip, 7610}, .node_address = {ip, 7611}}};
    ASSERT_OK(InitializeSecrets(fleet.secrets_directory, {}));
    ASSERT_OK(WriteFileAtomically(fleet_path_, FormatFleet(fleet, fleet_path_)));
  }

  ProcessOptions MakeOptions(const std::string& switch_id) const {
    const std::string program = CAPSULE_BINARY_DIRECTORY "/capsule-switch";
    ProcessOptions options;
    options.arguments = {program, "--fleet", fleet_path_, "--id", switch_id};
    options.log_path = directory_.path() / "switch.log";
    return options;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path fleet_path_ = directory_.path() / "fleet.toml";
};

TEST_F(SwitchProgramTest, HoldsItsAddressesUntilSigtermAndThenExitsWithZero) {
  const ProcessOptions options = MakeOptions("1");
  ASSERT_OK_AND_ASSIGN(const auto process, ChildProcess::Start(options));
  ASSERT_TRUE(WaitUntilStarted(options));

  ASSERT_OK_AND_ASSIGN(const CommandResult second, RunCommand(options));
  EXPECT_EQ(second.exit_code, 1);
  EXPECT_THAT(second.output, HasSubstr(":7610"));

  process->SendSignal(SIGTERM);
  EXPECT_EQ(process->WaitForExit(std::chrono::seconds(15)), 0);
}

TEST_F(SwitchProgramTest, EnlargesItsDescriptorTableAtTheStart) {
  const ProcessOptions options = MakeOptions("1");
  ASSERT_OK_AND_ASSIGN(const auto process, ChildProcess::Start(options));
  ASSERT_TRUE(WaitUntilStarted(options));
  ASSERT_OK_AND_ASSIGN(const std::string status,
                       ReadFile(fmt::format("/proc/{}/status", process->pid())));
  EXPECT_THAT(status, testing::ContainsRegex("FDSize:\t[0-9]{4}"));
}

TEST_F(SwitchProgramTest, NamesAnUnknownId) {
  ASSERT_OK_AND_ASSIGN(const CommandResult result, RunCommand(MakeOptions("99")));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("no switch with ID 99"));
}

}  // namespace
}  // namespace capsule
