// Destroys objects on a thread of its own. Closing a file that a tenant shares can block.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

namespace capsule::relay {

// Thread-safe.
class ReleaseQueue {
 public:
  void Add(std::shared_ptr<void> object) {
    const std::scoped_lock lock(mutex_);
    objects_.push_back(std::move(object));
    has_objects_.notify_one();
    if (!thread_.joinable()) thread_ = std::jthread([this](const auto& token) { Run(token); });
  }

 private:
  void Run(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (has_objects_.wait(lock, stop_token, [this] { return !objects_.empty(); })) {
      std::shared_ptr<void> object = std::move(objects_.front());
      objects_.pop_front();
      lock.unlock();
      object.reset();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_objects_;
  std::deque<std::shared_ptr<void>> objects_;
  std::jthread thread_;
};

}  // namespace capsule::relay
