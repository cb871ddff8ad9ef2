// A thread of a library, whose host program may be at a limit of threads or of locked memory.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <pthread.h>

#include <cstddef>
#include <optional>
#include <utility>

namespace capsule {

class Thread {
 public:
  // After mlockall, the whole stack counts against the limit of locked memory.
  static constexpr size_t kSmallStackBytes = 512 << 10;

  // The thread handles no signal. `name` has at most 15 characters.
  static absl::StatusOr<Thread> Start(const char* name, absl::AnyInvocable<void()> body,
                                      size_t stack_bytes = kSmallStackBytes);

  Thread() = default;
  Thread(Thread&& other) noexcept : handle_(std::exchange(other.handle_, std::nullopt)) {}
  Thread& operator=(Thread other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Thread() { Join(); }

  bool is_joinable() const { return handle_.has_value(); }
  // Does nothing unless the thread is joinable.
  void Join();

 private:
  std::optional<pthread_t> handle_;
};

}  // namespace capsule
