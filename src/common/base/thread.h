// A thread of a library, whose host program may be at a limit of threads or of locked memory.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <pthread.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace capsule {

class Thread {
 public:
  // After mlockall, the whole stack counts against the limit of locked memory.
  enum class Stack : uint8_t {
    kSmall,
    // The size of the program's own threads, for a thread that calls the program's code.
    kDefault,
  };

  // The thread blocks every signal but those of its own faults, except in a ProgramSignalScope.
  // `name` is a literal of at most 15 characters.
  static absl::StatusOr<Thread> Start(const char* name, absl::AnyInvocable<void()> body,
                                      Stack stack = Stack::kSmall);

  Thread() = default;
  Thread(Thread&& other) noexcept : handle_(std::exchange(other.handle_, std::nullopt)) {}
  Thread& operator=(Thread other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Thread() { Join(); }

  bool is_joinable() const { return handle_.has_value(); }
  // These do nothing unless the thread is joinable. A thread must not join itself.
  void Join();
  void Detach();

 private:
  std::optional<pthread_t> handle_;
};

}  // namespace capsule
