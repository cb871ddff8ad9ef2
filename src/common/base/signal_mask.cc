#include "base/signal_mask.h"

#include <sys/syscall.h>

#include <atomic>
#include <charconv>
#include <csignal>
#include <cstring>
#include <span>
#include <thread>

#include "base/file.h"
#include "base/timing.h"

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

// A reading takes about 20 us, so the calls of this period share one.
constexpr Duration kMaxReadingAge = std::chrono::milliseconds(1);
// A thread blocks every signal while it starts a thread or a process. After this many readings,
// such a mask counts as permanent.
constexpr int kMaxFullReadingCount = 250;
constexpr Duration kFullReadingInterval = std::chrono::microseconds(200);

// Set on a thread of the library, except in a ProgramSignalScope.
thread_local std::optional<SignalMask> thread_inherited_mask;

// The last reading of the main thread. These are not guarded by a mutex, which fork would copy.
constinit std::atomic<SignalMask> last_main_mask = 0;
constinit std::atomic<SignalMask> last_awaited_mask = 0;
constinit std::atomic<TimePoint> reading_expiry_time;

SignalMask ConvertToMask(const sigset_t& signals) {
  SignalMask mask = 0;
  std::memcpy(&mask, &signals, sizeof(mask));
  return mask;
}

bool IsFullMask(SignalMask mask) { return (mask & kAsynchronousSignals) == kAsynchronousSignals; }

// Returns an empty text on failure. It does not allocate.
std::string_view ReadProcFile(const char* path, std::span<char> buffer, uint64_t offset = 0) {
  const FileDescriptor file(open(path, O_RDONLY | O_CLOEXEC));
  const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

std::optional<uint64_t> ParseHexadecimalAfter(std::string_view text, std::string_view prefix) {
  const size_t index = text.find(prefix);
  if (index == std::string_view::npos) return std::nullopt;
  text.remove_prefix(index + prefix.size());
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, /*base=*/16);
  return error == std::errc() && end != text.end() ? std::optional(value) : std::nullopt;
}

// The set that the main thread has passed to sigwait, if `call` from /proc/self/syscall is that.
SignalMask ReadAwaitedMask(std::string_view call) {
  int number = -1;
  std::from_chars(call.begin(), call.end(), number);
  SignalMask mask = 0;
  if (number == SYS_rt_sigtimedwait) {
    mask = kAsynchronousSignals;
    ReadProcFile("/proc/self/mem", {reinterpret_cast<char*>(&mask), sizeof(mask)},
                 ParseHexadecimalAfter(call, " 0x").value_or(0));
  }
  return mask;
}

// During sigwait, and until the thread runs again, the kernel shows the awaited signals as
// unblocked. The result includes them.
std::optional<SignalMask> ReadMainThreadMask() {
  std::array<char, 256> call_buffer;
  std::array<char, 8192> buffer;
  const std::string_view call = ReadProcFile("/proc/self/syscall", call_buffer);
  // A process that has changed its user may not read that file.
  if (call.empty() &&
      ReadProcFile("/proc/self/wchan", buffer).find("sigtimedwait") != std::string_view::npos) {
    return std::nullopt;
  }
  const SignalMask awaited_mask = ReadAwaitedMask(call);
  const std::string_view status = ReadProcFile("/proc/self/status", buffer);
  const std::optional<SignalMask> mask = ParseHexadecimalAfter(status, "\nSigBlk:\t");
  // The mask of a main thread that has exited says nothing about the program.
  if (!mask || status.find("\nState:\tZ") != std::string_view::npos) return std::nullopt;
  if (!call.starts_with("running") && call == ReadProcFile("/proc/self/syscall", buffer))
    last_awaited_mask = awaited_mask;
  return *mask | awaited_mask | last_awaited_mask;
}

SignalMask GetMainThreadMask() {
  TimePoint start_time = Clock::now();
  if (start_time < reading_expiry_time.load()) return last_main_mask;
  std::optional<SignalMask> mask = ReadMainThreadMask();
  for (int count = 1;
       count < kMaxFullReadingCount && mask && IsFullMask(*mask) && !IsFullMask(last_main_mask);
       ++count) {
    std::this_thread::sleep_for(kFullReadingInterval);
    start_time = Clock::now();
    mask = ReadMainThreadMask();
  }
  last_main_mask = mask.value_or(kAsynchronousSignals);
  reading_expiry_time = start_time + kMaxReadingAge;
  return mask.value_or(kAsynchronousSignals);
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
  const SignalMask mask = *inherited_mask_ | GetMainThreadMask();
  sigset_t pending_signals = {};
  sigpending(&pending_signals);
  initial_mask_ = (mask | ConvertToMask(pending_signals)) & kAsynchronousSignals;
  ExchangeSignalMask(initial_mask_);
}

ProgramSignalScope::~ProgramSignalScope() {
  if (!inherited_mask_) return;
  // What the program's code has blocked on this thread stays blocked in its later calls.
  thread_inherited_mask = *inherited_mask_ | (BlockAsynchronousSignals() & ~initial_mask_);
}

}  // namespace capsule
