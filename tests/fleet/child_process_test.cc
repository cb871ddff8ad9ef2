#include "fleet/child_process.h"

#include <csignal>

#include "base/file.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

ProcessOptions MakeShellCommand(const std::string& script) {
  ProcessOptions options;
  options.arguments = {"sh", "-c", script};
  return options;
}

TEST(ChildProcessTest, ReportsOutputAndExitCode) {
  ProcessOptions options = MakeShellCommand("echo $HOME; echo error >&2; exit 3");
  options.environment = {"HOME=replaced"};
  ASSERT_OK_AND_ASSIGN(const CommandResult result, RunCommand(options));
  EXPECT_EQ(result.exit_code, 3);
  EXPECT_EQ(result.output, "replaced\nerror\n");
  EXPECT_EQ(RunCommand(MakeShellCommand("kill -9 $$"))->exit_code, 128 + SIGKILL);
}

TEST(ChildProcessTest, ReportsAMissingProgramAndATimeout) {
  for (const char* program : {"capsule-no-such-program", "/nonexistent/program"}) {
    ProcessOptions options;
    options.arguments = {program};
    EXPECT_TRUE(absl::IsNotFound(ChildProcess::Start(options).status())) << program;
  }
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      RunCommand(MakeShellCommand("exec sleep 60"), std::chrono::milliseconds(10)).status()));
}

TEST(ChildProcessTest, InheritsNoDescriptors) {
  const FileDescriptor file(fcntl(STDERR_FILENO, F_DUPFD, 100));
  const std::string script = fmt::format("test -e /proc/self/fd/{}", file.get());
  EXPECT_EQ(RunCommand(MakeShellCommand(script))->exit_code, 1);
}

TEST(ChildProcessTest, OutlivesTheThreadThatStartedIt) {
  std::unique_ptr<ChildProcess> child;
  std::thread([&] {
    child = ChildProcess::Start(MakeShellCommand("exec sleep 0.2")).value();
  }).join();
  EXPECT_EQ(child->WaitForExit(std::chrono::seconds(30)), 0);
}

TEST(ChildProcessTest, KillEndsTheWholeGroup) {
  const TemporaryDirectory directory;
  ProcessOptions options = MakeShellCommand("sleep 60 & echo $!; wait");
  options.log_path = directory.path() / "log";
  options.new_process_group = true;
  ASSERT_OK_AND_ASSIGN(const auto child, ChildProcess::Start(options));
  ASSERT_TRUE(WaitUntil([&] { return !ReadFile(options.log_path)->empty(); }));
  const pid_t grandchild_pid = std::stoi(*ReadFile(options.log_path));
  ASSERT_EQ(kill(grandchild_pid, 0), 0);
  child->Kill();
  EXPECT_EQ(kill(grandchild_pid, 0), -1);
}

}  // namespace
}  // namespace capsule
