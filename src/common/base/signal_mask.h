// The signal masks of a library's threads. journal/signal-masks.md has the reasons.
#pragma once

#include <cstdint>
#include <optional>

namespace capsule {

// Bit n - 1 stands for signal n, as in the kernel.
using SignalMask = uint64_t;

// Blocks every signal but those of the calling thread's own faults. Returns the previous mask.
SignalMask BlockAsynchronousSignals();
// Returns the previous mask of the calling thread.
SignalMask ExchangeSignalMask(SignalMask mask);

// The mask that a new thread would inherit from the calling one if the library blocked nothing.
SignalMask GetInheritedSignalMask();
// For a new thread of the library, with its creator's GetInheritedSignalMask().
void SetInheritedSignalMask(SignalMask mask);

// Encloses a call of the program's code, whose child processes and threads inherit the mask.
// Meanwhile a thread of the library blocks only the signals that it has inherited, and those that
// are pending at the start. Does nothing on other threads, or in a nested scope.
class ProgramSignalScope {
 public:
  ProgramSignalScope();
  ProgramSignalScope(const ProgramSignalScope&) = delete;
  ProgramSignalScope& operator=(const ProgramSignalScope&) = delete;
  ~ProgramSignalScope();

 private:
  const std::optional<SignalMask> inherited_mask_;
  SignalMask initial_mask_ = 0;
};

}  // namespace capsule
