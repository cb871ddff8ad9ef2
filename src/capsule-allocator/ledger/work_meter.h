// Measures the work of an Authority, so that a long loop can stop and continue in a later turn. A
// turn ends when the caller takes the effects, which sends the renewals, probes and notices.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "ledger/ledger_options.h"

namespace capsule::allocator {

// In units of about 0.25 us.
class WorkMeter {
 public:
  void AddLookups(size_t count) { count_ += count; }
  void AddNotice() { count_ += kNoticeWork; }
  void AddAttempt() { count_ += kAttemptWork; }
  void AddWrite(size_t byte_count) {
    const uint64_t work = kWriteWork + byte_count / kWrittenBytesPerUnit;
    count_ += work;
    write_count_ += work;
  }

  // A loop has work left that waits for nothing but the next turn.
  void RequestTurn() { needs_turn_ = true; }
  void EndTurn() {
    ++turn_number_;
    was_turn_requested_ = std::exchange(needs_turn_, false);
  }
  // In the turn that ended last.
  bool was_turn_requested() const { return was_turn_requested_; }

  uint64_t count() const { return count_; }
  // The part of count() that is from AddWrite().
  uint64_t write_count() const { return write_count_; }
  uint64_t turn_number() const { return turn_number_; }

 private:
  static constexpr uint64_t kNoticeWork = 8;
  static constexpr uint64_t kAttemptWork = 40;
  static constexpr uint64_t kWriteWork = 32;
  static constexpr uint64_t kWrittenBytesPerUnit = 64;

  uint64_t count_ = 0;
  uint64_t write_count_ = 0;
  uint64_t turn_number_ = 0;
  bool needs_turn_ = false;
  bool was_turn_requested_ = false;
};

// The share of each turn that one component may use.
class WorkSlice {
 public:
  WorkSlice(const LedgerOptions& options, const WorkMeter& meter)
      : options_(options), meter_(meter) {}

  // The first call in a turn starts the slice and returns false, so every loop makes progress.
  bool IsOver() {
    if (std::exchange(turn_number_, meter_.turn_number()) != meter_.turn_number()) {
      end_count_ = meter_.count() + options_.max_slice_work;
      end_time_ = options_.get_work_time() + kMaxTime;
      return false;
    }
    return meter_.count() >= end_count_ || options_.get_work_time() >= end_time_;
  }

 private:
  static constexpr Duration kMaxTime = std::chrono::milliseconds(3);

  const LedgerOptions& options_;
  const WorkMeter& meter_;
  std::optional<uint64_t> turn_number_;
  uint64_t end_count_ = 0;
  TimePoint end_time_;
};

}  // namespace capsule::allocator
