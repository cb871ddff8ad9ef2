#include "base/thread.h"

#include <gtest/gtest.h>

#include <array>
#include <csignal>
#include <mutex>

#include "base/fair_mutex.h"

namespace capsule {
namespace {

TEST(ThreadTest, BlocksSignalsExceptFaultsAndKeepsCallersMask) {
  sigset_t signals;
  Thread::Start("test", [&] { pthread_sigmask(SIG_BLOCK, nullptr, &signals); }).value().Join();
  EXPECT_EQ(sigismember(&signals, SIGTERM), 1);
  EXPECT_EQ(sigismember(&signals, SIGSEGV), 0);
  pthread_sigmask(SIG_BLOCK, nullptr, &signals);
  EXPECT_EQ(sigismember(&signals, SIGTERM), 0);
}

TEST(ThreadTest, SmallStackHasRoomBesideLargeThreadLocalVariable) {
  static thread_local std::array<volatile char, 1 << 20> variable;
  char result = 0;
  const auto use_variable = [&] {
    variable[0] = 7;
    result = variable[0];
  };
  Thread::Start("test", use_variable).value().Join();
  EXPECT_EQ(result, 7);
}

TEST(FairMutexTest, ExcludesOtherThreads) {
  constexpr int kIncrementCount = 2000;
  FairMutex mutex;
  int total = 0;
  std::array<Thread, 3> threads;
  for (Thread& thread : threads) {
    thread = *Thread::Start("test", [&] {
      for (int count = 0; count < kIncrementCount; ++count) {
        const std::scoped_lock lock(mutex);
        ++total;
      }
    });
  }
  for (Thread& thread : threads) thread.Join();
  EXPECT_EQ(total, std::ssize(threads) * kIncrementCount);
}

}  // namespace
}  // namespace capsule
