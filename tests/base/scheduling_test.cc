#include "base/scheduling.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <string>
#include <thread>

namespace capsule {
namespace {

// Its second thread writes its ID to `descriptor`, sends SIGSTOP to the process while the main
// thread cannot handle signals, and calls TakePendingSignals. If that returns, the process exits.
[[noreturn]] void RunProcessWithUnresponsiveMainThread(int descriptor) {
  std::array<int, 2> ready_pipe{};
  if (pipe(ready_pipe.data()) != 0) _exit(EXIT_FAILURE);
  const std::jthread thread([&] {
    char byte = 0;
    const pid_t thread_id = gettid();
    if (read(ready_pipe[0], &byte, 1) == 1 &&
        write(descriptor, &thread_id, sizeof(thread_id)) > 0) {
      kill(getpid(), SIGSTOP);
      TakePendingSignals();
    }
    _exit(EXIT_SUCCESS);
  });
  // With CLONE_VFORK the caller waits for the child's end, and only SIGKILL interrupts that.
  if (syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0) == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (write(ready_pipe[1], "x", 1) == 1) pause();
  }
  _exit(EXIT_FAILURE);
}

// As in ps, or 'X' for a thread that has ended.
char ReadThreadState(pid_t thread_id) {
  std::string text;
  std::getline(std::ifstream("/proc/" + std::to_string(thread_id) + "/stat"), text);
  return text.empty() ? 'X' : text[text.rfind(')') + 2];
}

TEST(SchedulingTest, ThreadTakesAStopSignalThatAnotherThreadCannotHandle) {
  std::array<int, 2> id_pipe{};
  ASSERT_EQ(pipe(id_pipe.data()), 0);
  const FileDescriptor id_input(id_pipe[0]);
  const pid_t pid = fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) RunProcessWithUnresponsiveMainThread(id_pipe[1]);
  close(id_pipe[1]);

  pid_t thread_id = 0;
  ASSERT_EQ(read(id_input.get(), &thread_id, sizeof(thread_id)), sizeof(thread_id));
  char state = 'R';
  for (; state != 'T' && state != 'X'; std::this_thread::yield())
    state = ReadThreadState(thread_id);

  EXPECT_EQ(state, 'T');
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace capsule
