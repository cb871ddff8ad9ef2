#include "base/output_queue.h"

#include <csignal>
#include <thread>

#include "base/file.h"

namespace capsule {

OutputQueue& OutputQueue::GetStandardOutput() {
  static auto* const kQueue = new OutputQueue(STDOUT_FILENO);
  return *kQueue;
}

OutputQueue& OutputQueue::GetStandardError() {
  static auto* const kQueue = new OutputQueue(STDERR_FILENO);
  return *kQueue;
}

void OutputQueue::Append(std::string line) {
  const std::scoped_lock lock(mutex_);
  queued_bytes_ += line.size();
  for (; queued_bytes_ > kMaxQueuedBytes && !lines_.empty(); lines_.pop_front()) {
    queued_bytes_ -= lines_.front().size();
    ++dropped_count_;
  }
  lines_.push_back(std::move(line));
  state_changed_.notify_all();
  if (has_thread_) return;
  // The thread inherits this mask, so it takes no signal that another thread waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  try {
    std::thread(&OutputQueue::WriteLines, this).detach();
    has_thread_ = true;
  } catch (const std::system_error&) {
    // A process that cannot start a thread must still be able to report that.
    WriteAll(descriptor_, lines_.front());
    lines_.clear();
    queued_bytes_ = 0;
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

int OutputQueue::Flush() {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, kFlushTimeout, [this] { return lines_.empty() && !is_writing_; });
  return first_errno_;
}

void OutputQueue::WriteLines() {
  pthread_setname_np(pthread_self(), "output");
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return !lines_.empty(); });
    std::string text = std::move(lines_.front());
    lines_.pop_front();
    queued_bytes_ -= text.size();
    const uint64_t dropped_count = std::exchange(dropped_count_, 0);
    is_writing_ = true;
    lock.unlock();
    if (dropped_count > 0) {
      text = fmt::format("warning: dropped {} lines because this output was stalled or full\n{}",
                         dropped_count, text);
    }
    const int error_number = WriteAll(descriptor_, text) ? 0 : errno;
    lock.lock();
    is_writing_ = false;
    if (error_number != 0) dropped_count_ += dropped_count + 1;
    if (first_errno_ == 0) first_errno_ = error_number;
    state_changed_.notify_all();
  }
}

void AbortWithMessage(std::string line) {
  OutputQueue::GetStandardError().Append(std::move(line));
  OutputQueue::GetStandardError().Flush();
  std::abort();
}

}  // namespace capsule
