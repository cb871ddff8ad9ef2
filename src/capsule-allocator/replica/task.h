// Coroutines on the replica's event loop.
//
// GCC 12 destroys a lambda or a braced aggregate twice when it is a temporary in a co_await
// expression. Name such a value first, or build it in a plain function that returns the Task.
#pragma once

// Asio 1.22's awaitable.hpp uses std::exchange without including <utility>.
// clang-format off
#include <utility>
// clang-format on

#include <asio/awaitable.hpp>
#include <asio/co_spawn.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <asio/use_awaitable.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "base/status.h"
#include "base/timing.h"

namespace capsule::replica {

template <typename Value>
using Task = asio::awaitable<Value>;

template <typename Value>
using ResultTask = Task<absl::StatusOr<Value>>;

// Calls `start(callback)` and resumes with the argument of `callback`, which must be called exactly
// once, on any thread. The coroutine never resumes inside `callback`.
template <typename Value, typename Start>
Task<Value> AwaitCallback(Start start) {
  return asio::async_initiate<const asio::use_awaitable_t<>&, void(Value)>(
      [start = std::move(start)](auto handler) mutable {
        start([shared = std::make_shared<decltype(handler)>(std::move(handler))](Value value) {
          const auto executor = asio::get_associated_executor(*shared);
          asio::post(executor, [handler = std::move(*shared), value = std::move(value)]() mutable {
            handler(std::move(value));
          });
        });
      },
      asio::use_awaitable);
}

// Calls `function` on `pool` and resumes with its result. For work that would stall the event loop.
template <typename Function>
Task<std::invoke_result_t<Function>> RunOnPool(asio::thread_pool& pool, Function function) {
  return AwaitCallback<std::invoke_result_t<Function>>(
      [&pool, function = std::move(function)](const auto& callback) mutable {
        asio::post(pool,
                   [function = std::move(function), callback]() mutable { callback(function()); });
      });
}

// Runs `task` on the thread of `io_context`, and resumes on the caller's.
template <typename Value>
Task<Value> RunOn(asio::io_context& io_context, Task<Value> task) {
  return asio::co_spawn(io_context, std::move(task), asio::use_awaitable);
}

// Starts `task` on an io_context or an executor, without waiting for it. An exception ends the
// event loop.
void SpawnTask(auto& context, Task<void> task) {
  asio::co_spawn(context, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) std::rethrow_exception(exception);
  });
}

inline Task<void> SleepFor(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(asio::use_awaitable);
}

// Lets the handlers that are ready run first.
inline Task<void> YieldToEventLoop() {
  const auto executor = co_await asio::this_coro::executor;
  co_await asio::post(executor, asio::use_awaitable);
}

// Calls `function` now and then again `interval` after each call.
inline Task<void> RepeatForever(Duration interval, std::function<void()> function) {
  while (true) {
    function();
    co_await SleepFor(interval);
  }
}

// Admits a bounded number of coroutines, in arrival order.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->Release(); }
  };
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(size_t permit_count) : free_count_(permit_count) {}

  Task<Permit> Acquire() {
    if (free_count_ > 0) {
      --free_count_;
    } else {
      co_await WaitForRelease();
    }
    co_return Permit(this);
  }

 private:
  Task<bool> WaitForRelease() {
    return AwaitCallback<bool>([this](const auto& callback) { waiters_.emplace_back(callback); });
  }

  void Release() {
    if (waiters_.empty()) {
      ++free_count_;
      return;
    }
    waiters_.front()(true);
    waiters_.pop_front();
  }

  size_t free_count_;
  std::deque<std::function<void(bool)>> waiters_;
};

// Runs an expensive read one at a time, and lets each caller share any run that started after its
// own call did. The result is then as fresh as that of a run of its own.
template <typename Value>
class SharedRead {
 public:
  void DelayNextRun(Duration delay) { next_start_time_ = Clock::now() + delay; }

  Task<std::shared_ptr<const Value>> Get(std::function<Task<Value>()> read) {
    const bool is_first_caller = !next_run_;
    if (is_first_caller) next_run_ = std::make_shared<Run>();
    const std::shared_ptr<Run> run = next_run_;
    const Semaphore::Permit run_permit = co_await run->lock.Acquire();
    if (!is_first_caller) co_return run->result;
    const Semaphore::Permit permit = co_await lock_.Acquire();
    if (Clock::now() < next_start_time_) co_await SleepFor(next_start_time_ - Clock::now());
    next_run_.reset();
    Value value = co_await read();
    run->result = std::make_shared<const Value>(std::move(value));
    co_return run->result;
  }

 private:
  struct Run {
    // The first caller holds it until the result is there.
    Semaphore lock{1};
    std::shared_ptr<const Value> result;
  };

  Semaphore lock_{1};
  // The run that has callers but has not started.
  std::shared_ptr<Run> next_run_;
  TimePoint next_start_time_;
};

}  // namespace capsule::replica

// As in base/status.h, for a coroutine.
#define CAPSULE_CO_RETURN_IF_ERROR(expression)      \
  do {                                              \
    absl::Status macro_status = (expression);       \
    if (!macro_status.ok()) co_return macro_status; \
  } while (false)

#define CAPSULE_CO_ASSIGN_OR_RETURN(declaration, expression)   \
  auto CAPSULE_CONCAT(macro_result, __LINE__) = (expression);  \
  if (!CAPSULE_CONCAT(macro_result, __LINE__).ok()) {          \
    co_return CAPSULE_CONCAT(macro_result, __LINE__).status(); \
  }                                                            \
  declaration = *std::move(CAPSULE_CONCAT(macro_result, __LINE__))
