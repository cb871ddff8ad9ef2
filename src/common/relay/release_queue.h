// Destroys objects on a thread of its own. Closing a file that a tenant shares can block.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/timing.h"
#include "lane/unix_socket.h"

namespace capsule::relay {

// Thread-safe.
class ReleaseQueue {
 public:
  // `grant_connection` is a member of `object` that has sent descriptors, or null. The object, and
  // so its quota, then stays for as long as those are unread.
  void Add(std::shared_ptr<void> object, const FileDescriptor* grant_connection = nullptr) {
    const std::scoped_lock lock(mutex_);
    entries_.push_back({std::move(object), grant_connection});
    has_entries_.notify_one();
    if (!thread_.joinable()) thread_ = std::jthread([this](const auto& token) { Run(token); });
  }

 private:
  static constexpr Duration kUnreadCheckInterval = std::chrono::milliseconds(200);

  struct Entry {
    bool IsReleasable() const {
      return grant_connection == nullptr || !lane::HasUnreadOutput(*grant_connection);
    }

    std::shared_ptr<void> object;
    const FileDescriptor* grant_connection;
  };

  void Run(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "lane-release");
    std::vector<Entry> unread_entries;
    for (TimePoint check_time; !stop_token.stop_requested();) {
      Entry entry = TakeEntry(stop_token, unread_entries.empty() ? TimePoint::max() : check_time);
      if (!entry.IsReleasable()) unread_entries.push_back(std::move(entry));
      if (const TimePoint now = Clock::now(); now >= check_time) {
        check_time = now + kUnreadCheckInterval;
        std::erase_if(unread_entries, [](const Entry& unread) { return unread.IsReleasable(); });
      }
    }
  }

  // The result is empty after a stop or at `deadline`.
  Entry TakeEntry(const std::stop_token& stop_token, TimePoint deadline) {
    std::unique_lock lock(mutex_);
    if (!has_entries_.wait_until(lock, stop_token, deadline, [this] { return !entries_.empty(); }))
      return {};
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    return entry;
  }

  std::mutex mutex_;
  std::condition_variable_any has_entries_;
  std::deque<Entry> entries_;
  std::jthread thread_;
};

}  // namespace capsule::relay
