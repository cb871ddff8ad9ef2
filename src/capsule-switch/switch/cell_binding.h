// The one cell that a switch follows.
//
// Terms, sequences and renewal counts are comparable only within a cell, so a switch neither obeys
// nor answers another cell. It passes to one once its own cell has stopped probing it, as after a
// removal, and it has no contents to lose. A switch is in one ledger at a time, so a probe from an
// older ledger than its own cell's is a delayed one, or comes from a deposed leader.
#pragma once

#include <optional>

#include "base/timing.h"
#include "capsule/node.pb.h"

namespace capsule::control {

class CellBinding {
 public:
  enum class Result { kOwnCell, kOtherCell, kChangedCell };

  Result HandleProbe(TimePoint now, const proto::Probe& probe, bool has_allocations,
                     bool has_contents_to_lose) {
    if (!probe.has_cell()) return Result::kOwnCell;
    const bool is_other_cell = IsOtherCell(probe);
    // The steady clock can go back in a restore, which must not keep an empty switch from a cell.
    const bool is_outdated =
        has_allocations && probe.has_ledger_time_ms() && probe.ledger_time_ms() < ledger_time_ms_;
    if (is_other_cell &&
        (now < probe_time_ + kMaxPauseDuration || has_contents_to_lose || is_outdated)) {
      return Result::kOtherCell;
    }
    cell_ = probe.cell();
    probe_time_ = now;
    if (probe.has_ledger_time_ms()) ledger_time_ms_ = probe.ledger_time_ms();
    return is_other_cell ? Result::kChangedCell : Result::kOwnCell;
  }

  template <typename Message>
  bool IsOtherCell(const Message& message) const {
    return cell_ && message.has_cell() && message.cell() != *cell_;
  }

 private:
  std::optional<uint32_t> cell_;
  // Of the last probe from `cell_`.
  TimePoint probe_time_;
  int64_t ledger_time_ms_ = 0;
};

}  // namespace capsule::control
