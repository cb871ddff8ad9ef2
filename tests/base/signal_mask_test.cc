#include "base/signal_mask.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/file.h"
#include "base/thread.h"

namespace capsule {
namespace {

constexpr SignalMask kTermMask = SignalMask{1} << (SIGTERM - 1);
constexpr SignalMask kUserMask = SignalMask{1} << (SIGUSR1 - 1);

SignalMask ReadOwnMask() {
  const SignalMask mask = BlockAsynchronousSignals();
  ExchangeSignalMask(mask);
  return mask;
}

SignalMask ReadMaskInScope() {
  // Earlier readings of the main thread expire.
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  const ProgramSignalScope scope;
  return ReadOwnMask();
}

Thread StartThread(absl::AnyInvocable<void()> body) {
  return Thread::Start("test", std::move(body)).value();
}

// The tests run on the main thread.
class SignalMaskTest : public testing::Test {
 protected:
  ~SignalMaskTest() override { ExchangeSignalMask(original_mask_); }

  // Starts a thread with `creator_mask`, and then gives the main thread `main_mask`.
  static SignalMask GetMaskOfScope(SignalMask creator_mask, SignalMask main_mask) {
    std::promise<void> is_ready;
    SignalMask mask = 0;
    ExchangeSignalMask(creator_mask);
    Thread thread = StartThread([&] {
      is_ready.get_future().wait();
      mask = ReadMaskInScope();
      EXPECT_NE(ReadOwnMask() & kTermMask, 0U);
    });
    ExchangeSignalMask(main_mask);
    is_ready.set_value();
    thread.Join();
    return mask;
  }

  const SignalMask original_mask_ = ExchangeSignalMask(0);
};

TEST_F(SignalMaskTest, ScopeBlocksWhatTheCreatorBlockedAndWhatTheMainThreadBlocksNow) {
  EXPECT_EQ(GetMaskOfScope(0, 0), 0U);
  EXPECT_EQ(GetMaskOfScope(kUserMask, 0), kUserMask);
  EXPECT_EQ(GetMaskOfScope(0, kTermMask), kTermMask);
  EXPECT_EQ(GetMaskOfScope(kUserMask, kTermMask), kUserMask | kTermMask);
  EXPECT_NE(GetMaskOfScope(0, ~SignalMask{0}) & kTermMask, 0U);
  EXPECT_EQ(GetMaskOfScope(0, 0), 0U);
}

TEST_F(SignalMaskTest, ScopeBlocksWhatTheMainThreadAwaits) {
  SignalMask mask = 0;
  Thread thread = StartThread([&] {
    while (!ReadFile("/proc/self/syscall")->starts_with(fmt::format("{} ", SYS_rt_sigtimedwait)))
      std::this_thread::yield();
    mask = ReadMaskInScope();
    kill(getpid(), SIGTERM);
  });
  ExchangeSignalMask(kTermMask);
  sigset_t signals = {};
  sigaddset(&signals, SIGTERM);
  int number = 0;
  sigwait(&signals, &number);
  thread.Join();
  EXPECT_EQ(mask, kTermMask);
  // A reading forgets the awaited signals once it finds the main thread in another system call.
  while (GetMaskOfScope(0, 0) != 0) std::this_thread::yield();
}

TEST_F(SignalMaskTest, ScopeLeavesAPendingSignalBlocked) {
  SignalMask mask = 0;
  StartThread([&] {
    pthread_kill(pthread_self(), SIGUSR1);
    mask = ReadMaskInScope();
  }).Join();
  EXPECT_NE(mask & kUserMask, 0U);
}

TEST_F(SignalMaskTest, SignalThatTheProgramBlocksInAScopeIsBlockedInTheNext) {
  std::promise<void> is_ready;
  SignalMask mask = 0;
  Thread thread = StartThread([&] {
    is_ready.get_future().wait();
    EXPECT_EQ(ReadMaskInScope(), 0U);
    {
      const ProgramSignalScope scope;
      ExchangeSignalMask(kUserMask);
    }
    mask = ReadMaskInScope();
  });
  is_ready.set_value();
  thread.Join();
  EXPECT_EQ(mask, kUserMask);
}

TEST_F(SignalMaskTest, ThreadOfALibraryThreadInheritsFromTheProgram) {
  std::promise<void> is_ready;
  SignalMask mask = 0;
  ExchangeSignalMask(kUserMask);
  Thread thread = StartThread([&] {
    is_ready.get_future().wait();
    StartThread([&] { mask = ReadMaskInScope(); }).Join();
  });
  ExchangeSignalMask(0);
  is_ready.set_value();
  thread.Join();
  EXPECT_EQ(mask, kUserMask);
}

TEST_F(SignalMaskTest, ScopeDoesNothingOnAThreadOfTheProgram) {
  ExchangeSignalMask(kUserMask);
  EXPECT_EQ(ReadMaskInScope(), kUserMask);
  EXPECT_EQ(ReadOwnMask(), kUserMask);
}

}  // namespace
}  // namespace capsule
