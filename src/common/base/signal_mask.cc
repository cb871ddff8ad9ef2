#include "base/signal_mask.h"

#include <csignal>
#include <cstring>
#include <initializer_list>
#include <utility>

namespace capsule {
namespace {

constexpr SignalMask MakeSignalMask(std::initializer_list<int> numbers) {
  SignalMask mask = 0;
  for (const int number : numbers) mask |= SignalMask{1} << (number - 1);
  return mask;
}

// A fault with its signal blocked would end the process without the program's handler. The kernel
// never blocks SIGKILL and SIGSTOP, and the C library reserves 32 and 33.
constexpr SignalMask kAsynchronousSignals =
    ~MakeSignalMask({SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGKILL, SIGSTOP, 32, 33});

// Set on a thread of the library, except in a ProgramSignalScope.
thread_local std::optional<SignalMask> thread_inherited_mask;

SignalMask ConvertToMask(const sigset_t& signals) {
  SignalMask mask = 0;
  std::memcpy(&mask, &signals, sizeof(mask));
  return mask;
}

}  // namespace

SignalMask BlockAsynchronousSignals() { return ExchangeSignalMask(kAsynchronousSignals); }

SignalMask ExchangeSignalMask(SignalMask mask) {
  sigset_t signals = {};
  sigset_t previous_signals = {};
  std::memcpy(&signals, &mask, sizeof(mask));
  pthread_sigmask(SIG_SETMASK, &signals, &previous_signals);
  return ConvertToMask(previous_signals);
}

SignalMask GetInheritedSignalMask() {
  if (thread_inherited_mask) return *thread_inherited_mask;
  sigset_t signals = {};
  pthread_sigmask(SIG_BLOCK, nullptr, &signals);
  return ConvertToMask(signals);
}

void SetInheritedSignalMask(SignalMask mask) { thread_inherited_mask = mask; }

ProgramSignalScope::ProgramSignalScope()
    : inherited_mask_(std::exchange(thread_inherited_mask, std::nullopt)) {
  if (!inherited_mask_) return;
  sigset_t pending_signals = {};
  sigpending(&pending_signals);
  initial_mask_ = (*inherited_mask_ | ConvertToMask(pending_signals)) & kAsynchronousSignals;
  ExchangeSignalMask(initial_mask_);
}

ProgramSignalScope::~ProgramSignalScope() {
  if (!inherited_mask_) return;
  // What the program's code has blocked on this thread stays blocked in its later calls.
  thread_inherited_mask = *inherited_mask_ | (BlockAsynchronousSignals() & ~initial_mask_);
}

}  // namespace capsule
