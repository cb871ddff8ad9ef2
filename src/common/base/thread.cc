#include "base/thread.h"

#include <link.h>

#include <memory>
#include <span>
#include <system_error>

#include "base/check.h"
#include "base/signal_mask.h"
#include "base/status.h"

namespace capsule {
namespace {

constexpr size_t kSmallStackBytes = 512 << 10;

struct ThreadTask {
  const char* name;
  absl::AnyInvocable<void()> body;
  SignalMask inherited_mask;
};

void* RunThreadTask(void* argument) {
  const std::unique_ptr<ThreadTask> task(static_cast<ThreadTask*>(argument));
  pthread_setname_np(pthread_self(), task->name);
  SetInheritedSignalMask(task->inherited_mask);
  task->body();
  return nullptr;
}

// The C library takes the program's thread-local variables from each thread's stack.
size_t CountThreadLocalBytes() {
  const auto add_object = [](dl_phdr_info* object, size_t, void* byte_count) {
    for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (header.p_type == PT_TLS) *static_cast<size_t*>(byte_count) += header.p_memsz;
    }
    return 0;
  };
  size_t byte_count = 0;
  dl_iterate_phdr(add_object, &byte_count);
  return byte_count;
}

}  // namespace

absl::StatusOr<Thread> Thread::Start(const char* name, absl::AnyInvocable<void()> body,
                                     Stack stack) {
  // Only the objects that are loaded with the program count.
  static const size_t kThreadLocalBytes = CountThreadLocalBytes();
  auto task =
      std::make_unique<ThreadTask>(ThreadTask{name, std::move(body), GetInheritedSignalMask()});
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  if (stack == Stack::kSmall) {
    pthread_attr_setstacksize(&attributes, kSmallStackBytes + kThreadLocalBytes);
  }
  const SignalMask previous_mask = BlockAsynchronousSignals();
  pthread_t handle{};
  const int error = pthread_create(&handle, &attributes, RunThreadTask, task.get());
  ExchangeSignalMask(previous_mask);
  pthread_attr_destroy(&attributes);
  if (error != 0) {
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "cannot start the thread {}: {}; check the limits of threads and of memory",
                     name, std::generic_category().message(error));
  }
  std::ignore = task.release();
  Thread thread;
  thread.handle_ = handle;
  return thread;
}

void Thread::Join() {
  if (!handle_) return;
  const int error = pthread_join(*std::exchange(handle_, std::nullopt), nullptr);
  CAPSULE_CHECK(error != EDEADLK, "an object was destroyed by a callback on its own thread");
}

void Thread::Detach() {
  if (handle_) pthread_detach(*std::exchange(handle_, std::nullopt));
}

}  // namespace capsule
