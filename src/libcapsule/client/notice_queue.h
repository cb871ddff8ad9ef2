// Carries notices from the threads that detect them to the application.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "capsule/allocation.h"

namespace capsule::client {

// Thread-safe. Bounded, because an application may rely on Allocation::GetNotice and never read the
// queue. The oldest notice is dropped at the limit.
class NoticeQueue {
 public:
  void Push(Notice notice) {
    const std::scoped_lock lock(mutex_);
    if (notices_.size() == kMaxNoticeCount) notices_.pop_front();
    notices_.push_back(std::move(notice));
    changed_.notify_one();
  }

  // Returns nothing after `timeout`, if there is one, and at once after Close.
  std::optional<Notice> Pop(std::optional<std::chrono::milliseconds> timeout = {}) {
    std::unique_lock lock(mutex_);
    const auto is_ready = [this] { return closed_ || !notices_.empty(); };
    if (timeout) {
      changed_.wait_for(lock, *timeout, is_ready);
    } else {
      changed_.wait(lock, is_ready);
    }
    if (closed_ || notices_.empty()) return std::nullopt;
    Notice notice = std::move(notices_.front());
    notices_.pop_front();
    return notice;
  }

  void Close() {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

 private:
  static constexpr size_t kMaxNoticeCount = 65536;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Notice> notices_;
  bool closed_ = false;
};

}  // namespace capsule::client
