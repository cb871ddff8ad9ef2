// Each case runs in a child process, because it changes the state of the whole process.
#include "base/output_queue.h"

#include <gtest/gtest.h>

#include <csignal>
#include <iostream>

#include "base/check.h"
#include "base/file_size_limit.h"

namespace capsule {
namespace {

// Makes `descriptor` a pipe that is full of empty lines, and standard input its other end.
void StallDescriptor(int descriptor) {
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  WriteAll(ends[1], std::string(fcntl(ends[1], F_GETPIPE_SZ), '\n'));
  dup2(ends[0], STDIN_FILENO);
  dup2(ends[1], descriptor);
  alarm(60);
}

[[noreturn]] void OverflowQueueAndReportCounts() {
  StallDescriptor(STDOUT_FILENO);
  OutputQueue& queue = OutputQueue::GetStandardOutput();
  for (int index = 0; index < 5000; ++index) queue.Append(std::string(1023, 'x') + '\n');
  queue.Append("last\n");
  constexpr std::string_view kPrefix = "warning: dropped ";
  size_t written_count = 0;
  size_t dropped_count = 0;
  for (std::string line; std::getline(std::cin, line) && line != "last";) {
    if (line.starts_with('x')) ++written_count;
    if (line.starts_with(kPrefix)) dropped_count += std::stoul(line.substr(kPrefix.size()));
  }
  std::cerr << "total " << written_count + dropped_count << ".";
  std::_Exit(written_count <= OutputQueue::kMaxQueuedBytes / 1024 ? 0 : 1);
}

TEST(OutputQueueDeathTest, CountsTheDroppedLinesAndKeepsTheLast) {
  EXPECT_EXIT(OverflowQueueAndReportCounts(), testing::ExitedWithCode(0), "total 5000\\.");
}

TEST(OutputQueueDeathTest, FailedCheckPrintsItsMessage) {
  EXPECT_DEATH(AbortOnFailedCheck("file", 1, "condition", "cause"), "condition: cause");
}

TEST(OutputQueueDeathTest, FailedCheckAbortsWithAStalledReader) {
  EXPECT_EXIT((StallDescriptor(STDERR_FILENO), AbortOnFailedCheck("file", 1, "condition", "")),
              testing::KilledBySignal(SIGABRT), "");
}

[[noreturn]] void CreateMemoryFilesAtTheLimit() {
  const rlimit limit{4096, 4096};
  setrlimit(RLIMIT_FSIZE, &limit);
  std::cerr << CreateMemoryFile("large", 4097).status();
  std::_Exit(CreateMemoryFile("small", 4096).ok() ? 0 : 1);
}

TEST(MemoryFileDeathTest, FailsWithoutASignalBeyondTheFileSizeLimit) {
  EXPECT_EXIT(CreateMemoryFilesAtTheLimit(), testing::ExitedWithCode(0), "ulimit -f");
}

}  // namespace
}  // namespace capsule
