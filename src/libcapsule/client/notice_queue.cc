#include "client/notice_queue.h"

#include <sys/eventfd.h>

namespace capsule::client {

void NoticeQueue::Push(Notice notice) {
  const std::scoped_lock lock(mutex_);
  if (notices_.size() == kMaxNoticeCount) notices_.pop_front();
  notices_.push_back(std::move(notice));
  UpdateDescriptor();
  changed_.notify_one();
}

std::optional<Notice> NoticeQueue::Pop(std::optional<std::chrono::milliseconds> timeout) {
  std::unique_lock lock(mutex_);
  const auto is_ready = [this] { return IsReady(); };
  if (timeout) {
    changed_.wait_for(lock, *timeout, is_ready);
  } else {
    changed_.wait(lock, is_ready);
  }
  if (closed_ || notices_.empty()) return std::nullopt;
  Notice notice = std::move(notices_.front());
  notices_.pop_front();
  UpdateDescriptor();
  return notice;
}

void NoticeQueue::Close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  UpdateDescriptor();
  changed_.notify_all();
}

absl::StatusOr<std::shared_ptr<const FileDescriptor>> NoticeQueue::OpenDescriptor() {
  const std::scoped_lock lock(mutex_);
  if (descriptor_ == nullptr) {
    FileDescriptor descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!descriptor.is_open()) return MakeErrnoError("cannot create the eventfd for notices");
    descriptor_ = std::make_shared<const FileDescriptor>(std::move(descriptor));
  }
  std::shared_ptr<const FileDescriptor> descriptor = descriptor_;
  UpdateDescriptor();
  return descriptor;
}

void NoticeQueue::UpdateDescriptor() {
  if (descriptor_ == nullptr) return;
  eventfd_t count = 0;
  if (IsReady()) {
    eventfd_write(descriptor_->get(), 1);
  } else {
    eventfd_read(descriptor_->get(), &count);
  }
  // The queue can outlive its client by far, because the handles share it.
  if (closed_) descriptor_.reset();
}

}  // namespace capsule::client
