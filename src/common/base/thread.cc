#include "base/thread.h"

#include <csignal>
#include <memory>
#include <system_error>

#include "base/status.h"

namespace capsule {

absl::StatusOr<Thread> Thread::Start(const char* name, absl::AnyInvocable<void()> body,
                                     size_t stack_bytes) {
  using Body = absl::AnyInvocable<void()>;
  const auto run_body = [](void* argument) -> void* {
    (*std::unique_ptr<Body>(static_cast<Body*>(argument)))();
    return nullptr;
  };
  auto argument = std::make_unique<Body>(std::move(body));
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  sigset_t signals;
  sigset_t previous_signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, &previous_signals);
  pthread_t handle{};
  const int error = pthread_create(&handle, &attributes, run_body, argument.get());
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  pthread_attr_destroy(&attributes);
  if (error != 0) {
    return MakeError(absl::StatusCode::kResourceExhausted, "cannot start the thread {}: {}", name,
                     std::generic_category().message(error));
  }
  std::ignore = argument.release();
  pthread_setname_np(handle, name);
  Thread thread;
  thread.handle_ = handle;
  return thread;
}

void Thread::Join() {
  if (handle_) pthread_join(*std::exchange(handle_, std::nullopt), nullptr);
}

}  // namespace capsule
