// Carries notices from the threads that detect them to the application.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "base/file.h"
#include "capsule/client.h"

namespace capsule::client {

// Thread-safe. Bounded, because an application may rely on Allocation::GetNotice and never read the
// queue. The oldest notice is dropped at the limit.
class NoticeQueue {
 public:
  // That of `client`, which this process has not inherited.
  static NoticeQueue& GetQueue(Client& client);

  void Push(Notice notice);
  // Returns nothing after `timeout`, if there is one, and at once after Close.
  std::optional<Notice> Pop(std::optional<std::chrono::milliseconds> timeout = {});
  void Close();
  // For an event loop: the descriptor is readable exactly while Pop would not wait.
  absl::StatusOr<std::shared_ptr<const FileDescriptor>> OpenDescriptor();

 private:
  static constexpr size_t kMaxNoticeCount = 65536;

  bool IsReady() const { return closed_ || !notices_.empty(); }
  void UpdateDescriptor();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Notice> notices_;
  // An eventfd. Null before OpenDescriptor and after Close.
  std::shared_ptr<const FileDescriptor> descriptor_;
  bool closed_ = false;
};

}  // namespace capsule::client
