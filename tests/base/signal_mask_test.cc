#include "base/signal_mask.h"

#include <gtest/gtest.h>

#include <csignal>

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
  const ProgramSignalScope scope;
  return ReadOwnMask();
}

Thread StartThread(absl::AnyInvocable<void()> body) {
  return Thread::Start("test", std::move(body)).value();
}

class SignalMaskTest : public testing::Test {
 protected:
  ~SignalMaskTest() override { ExchangeSignalMask(original_mask_); }

  const SignalMask original_mask_ = ExchangeSignalMask(0);
};

TEST_F(SignalMaskTest, OnlyAScopeHasTheMaskOfTheCreator) {
  for (const SignalMask creator_mask : {SignalMask{0}, kUserMask}) {
    ExchangeSignalMask(creator_mask);
    StartThread([&] {
      EXPECT_EQ(ReadMaskInScope(), creator_mask);
      EXPECT_NE(ReadOwnMask() & kTermMask, 0U);
    }).Join();
  }
}

TEST_F(SignalMaskTest, ScopeLeavesAPendingSignalBlocked) {
  SignalMask mask = 0;
  StartThread([&] {
    pthread_kill(pthread_self(), SIGUSR1);
    mask = ReadMaskInScope();
  }).Join();
  EXPECT_EQ(mask, kUserMask);
}

TEST_F(SignalMaskTest, SignalThatTheProgramBlocksInAScopeIsBlockedInTheNext) {
  SignalMask mask = 0;
  StartThread([&] {
    EXPECT_EQ(ReadMaskInScope(), 0U);
    {
      const ProgramSignalScope scope;
      ExchangeSignalMask(kUserMask);
    }
    mask = ReadMaskInScope();
  }).Join();
  EXPECT_EQ(mask, kUserMask);
}

TEST_F(SignalMaskTest, ThreadOfALibraryThreadInheritsFromTheProgram) {
  SignalMask mask = 0;
  ExchangeSignalMask(kUserMask);
  StartThread([&] { StartThread([&] { mask = ReadMaskInScope(); }).Join(); }).Join();
  EXPECT_EQ(mask, kUserMask);
}

TEST_F(SignalMaskTest, ScopeDoesNothingOnAThreadOfTheProgram) {
  ExchangeSignalMask(kUserMask);
  EXPECT_EQ(ReadMaskInScope(), kUserMask);
  EXPECT_EQ(ReadOwnMask(), kUserMask);
}

}  // namespace
}  // namespace capsule
