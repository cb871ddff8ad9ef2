// An io_context with a thread of its own.
#pragma once

#include <pthread.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <string>
#include <thread>

namespace capsule {

// Any thread may post to it, also before Start(). Call the other methods from one thread.
class EventLoop {
 public:
  // `thread_name` has at most 15 bytes.
  explicit EventLoop(std::string thread_name) : thread_name_(std::move(thread_name)) {}
  ~EventLoop() { Stop(); }

  asio::io_context& io_context() { return io_context_; }

  void Start() {
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), thread_name_.c_str());
      const auto work_guard = asio::make_work_guard(io_context_);
      io_context_.run();
    });
  }

  // Waits for the handler that is running. The queued ones never run.
  void Stop() {
    io_context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  const std::string thread_name_;
  asio::io_context io_context_{1};
  std::thread thread_;
};

}  // namespace capsule
