// Writes to standard output and standard error without waiting for their readers.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/timing.h"

namespace capsule {

// A thread of its own writes the lines. It starts with the first line, so a process may fork until
// then. Thread-safe.
class OutputQueue {
 public:
  static constexpr size_t kMaxQueuedBytes = size_t{1} << 20;
  static constexpr Duration kFlushTimeout = std::chrono::seconds(1);

  // Neither is ever destroyed, because its thread may be blocked when the process exits.
  static OutputQueue& GetStandardOutput();
  static OutputQueue& GetStandardError();

  // Beyond kMaxQueuedBytes it drops the oldest lines, so a fatal message is always kept. A line
  // with their count replaces them. `line` includes its newline.
  void Append(std::string line);

  // Waits for the queued lines for at most kFlushTimeout. Returns the errno of the first write that
  // has failed, or 0.
  int Flush();

 private:
  explicit OutputQueue(int descriptor) : descriptor_(descriptor) {}
  [[noreturn]] void WriteLines();

  const int descriptor_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  // Guarded by mutex_.
  std::deque<std::string> lines_;
  size_t queued_bytes_ = 0;
  uint64_t dropped_count_ = 0;
  int first_errno_ = 0;
  bool has_thread_ = false;
  bool is_writing_ = false;
};

// Writes `line` to standard error after the queued lines, and aborts even if its reader is stalled.
[[noreturn]] void AbortWithMessage(std::string line);

}  // namespace capsule
