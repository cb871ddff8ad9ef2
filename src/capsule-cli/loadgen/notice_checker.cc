#include "loadgen/notice_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

namespace capsule::loadgen {
namespace {

bool HasContents(AllocationState state) {
  return state != AllocationState::kLost && state != AllocationState::kInstalling;
}

}  // namespace

bool NoticeChecker::IsSwitchFaulty(SwitchId switch_id, int64_t now_ns) const {
  // The allocator may act on a fault for as long after its end as it may take to report it.
  const auto entry = faults_.find(switch_id);
  return entry != faults_.end() && now_ns - kNoticeDeadlineNs < entry->second.end_ns;
}

void NoticeChecker::RecordArrival(History& history, SwitchId switch_id, int64_t now_ns) const {
  if (!IsSwitchFaulty(switch_id, now_ns)) return;
  const SwitchFault& fault = faults_.at(switch_id);
  // A crashed switch takes nothing over, so the move preceded the crash.
  const bool is_down = fault.is_crash && fault.end_ns == INT64_MAX;
  history.exposures.push_back({is_down ? fault.start_ns : -1, history.epoch, is_down, switch_id});
}

void NoticeChecker::RecordRedirect(AllocationId id, SwitchId switch_id, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  RecordArrival(histories_[id], switch_id, now_ns);
}

void NoticeChecker::RecordAllocation(const AllocationInfo& info, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  History& history = histories_[info.id];
  if (info.revision < history.revision) return;
  if (info.epoch == history.epoch && info.switch_id != history.switch_id) {
    // The move had completed when its source crashed. The models check the contents.
    for (Exposure& exposure : history.exposures) {
      exposure.requires_notice &=
          exposure.epoch != info.epoch || exposure.switch_id == info.switch_id;
    }
    if (history.switch_id != 0) RecordArrival(history, info.switch_id, now_ns);
  }
  if (history.served_epoch != 0 && info.epoch > history.served_epoch) {
    history.loss_times_ns.try_emplace(history.served_epoch, now_ns);
  }
  if (HasContents(info.state) && info.state != AllocationState::kDeleted &&
      info.epoch > history.served_epoch && std::exchange(history.served_epoch, info.epoch) != 0) {
    history.recovery_times_ns.push_back(now_ns);
  }
  history.revision = info.revision;
  history.state = info.state;
  history.epoch = info.epoch;
  history.switch_id = info.switch_id;
  const bool is_moving = info.state == AllocationState::kMoving;
  history.move_destination = is_moving ? info.move_destination_switch_id : 0;
  const bool is_exposed =
      IsSwitchFaulty(history.switch_id, now_ns) || IsSwitchFaulty(history.move_destination, now_ns);
  if (is_exposed && (history.exposures.empty() || history.exposures.back().epoch != info.epoch)) {
    history.exposures.push_back({-1, info.epoch, false, info.switch_id});
  }
}

void NoticeChecker::RecordHandles(AllocationId id, uint32_t epoch) {
  const std::lock_guard lock(mutex_);
  histories_[id].first_handle_epoch = epoch;
}

void NoticeChecker::RecordLeave(AllocationId id, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  histories_[id].leave_ns = now_ns;
}

void NoticeChecker::RecordNotice(const Notice& notice, int64_t now_ns, uint32_t client_index) {
  const std::lock_guard lock(mutex_);
  histories_[notice.allocation_id].notices.push_back({now_ns, client_index, notice});
}

void NoticeChecker::BeginSwitchFault(const std::vector<SwitchId>& switch_ids, bool is_crash,
                                     int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  for (auto& [id, history] : histories_) {
    const bool is_resident = std::ranges::count(switch_ids, history.switch_id) > 0;
    if (is_resident || std::ranges::count(switch_ids, history.move_destination) > 0) {
      const bool has_contents = is_resident && HasContents(history.state);
      history.exposures.push_back(
          {now_ns, history.epoch, is_crash && has_contents, history.switch_id});
    }
  }
  for (const SwitchId switch_id : switch_ids) {
    SwitchFault& fault = faults_[switch_id];
    if (fault.end_ns != INT64_MAX || !fault.is_crash) fault = {now_ns, INT64_MAX, is_crash};
  }
}

void NoticeChecker::EndSwitchFault(const std::vector<SwitchId>& switch_ids, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  for (const SwitchId switch_id : switch_ids) faults_[switch_id].end_ns = now_ns;
}

void NoticeChecker::SetAllocatorAvailable(bool is_available, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  if (is_available != (outage_edges_ns_.size() % 2 == 0)) outage_edges_ns_.push_back(now_ns);
}

bool NoticeChecker::WasAllocatorUnavailable(int64_t begin_ns, int64_t end_ns) const {
  const auto next_edge = std::ranges::upper_bound(outage_edges_ns_, begin_ns);
  return (next_edge - outage_edges_ns_.begin()) % 2 != 0 ||
         (next_edge != outage_edges_ns_.end() && *next_edge <= end_ns);
}

std::optional<int64_t> NoticeChecker::FindNoticeTime(const History& history,
                                                     const Exposure& exposure) const {
  int64_t last_ns = INT64_MIN;
  for (uint32_t index = 0; index < client_count_; ++index) {
    const std::optional<int64_t> time_ns = FindClientNoticeTime(history, exposure, index);
    if (!time_ns) return std::nullopt;
    last_ns = std::max(last_ns, *time_ns);
  }
  return last_ns;
}

std::optional<int64_t> NoticeChecker::FindClientNoticeTime(const History& history,
                                                           const Exposure& exposure,
                                                           uint32_t client_index) const {
  // Replicas that have just restarted need a moment to form a quorum.
  const bool accepts_unreachable = WasAllocatorUnavailable(exposure.start_ns - kNoticeDeadlineNs,
                                                           exposure.start_ns + kNoticeDeadlineNs);
  std::optional<int64_t> unreachable_ns;
  for (const auto& [time_ns, receiver_index, notice] : history.notices) {
    if (receiver_index != client_index) continue;
    if (notice.kind == NoticeKind::kLost && notice.epoch > exposure.epoch) {
      return unreachable_ns.value_or(time_ns);
    }
    if (notice.kind == NoticeKind::kReachable) unreachable_ns.reset();
    if (notice.kind == NoticeKind::kUnreachable && accepts_unreachable && !unreachable_ns) {
      unreachable_ns = time_ns;
    }
  }
  return unreachable_ns;
}

size_t NoticeChecker::CountNotifiedClients(const History& history, uint32_t lost_epoch) {
  std::set<uint32_t> client_indexes;
  for (const auto& [time_ns, client_index, notice] : history.notices) {
    if (notice.kind == NoticeKind::kLost && notice.epoch > lost_epoch)
      client_indexes.insert(client_index);
  }
  return client_indexes.size();
}

void NoticeChecker::CountLosses(AllocationId id, const History& history,
                                NoticeVerdict& verdict) const {
  if (history.loss_times_ns.empty()) return;
  std::ranges::copy(history.recovery_times_ns, std::back_inserter(verdict.recovery_times_ns));
  if (history.leave_ns == INT64_MAX && history.epoch > history.served_epoch) {
    ++verdict.unrecovered_count;
  }
  bool has_loss_without_handle = false;
  for (const auto& [epoch, loss_ns] : history.loss_times_ns) {
    if (history.leave_ns <= loss_ns + kNoticeDeadlineNs) break;
    if (epoch < history.first_handle_epoch.value_or(UINT32_MAX)) {
      has_loss_without_handle = true;
    } else if (const size_t count = CountNotifiedClients(history, epoch); count < client_count_) {
      ++verdict.unnotified_count;
      verdict.violations.push_back(fmt::format(
          "P3: allocation {:#x} was lost at {:.3f} s, and only {} of its {} clients got a notice",
          id, loss_ns / 1e9, count, client_count_));
      return;
    }
  }
  verdict.lost_without_handle_count += has_loss_without_handle ? 1 : 0;
}

void NoticeChecker::JudgeHistory(AllocationId id, const History& history, bool has_unknown_faults,
                                 NoticeVerdict& verdict) const {
  for (const auto& [time_ns, client_index, notice] : history.notices) {
    if (notice.kind == NoticeKind::kDeleted && time_ns < history.leave_ns) {
      verdict.violations.push_back(fmt::format("P2: allocation {:#x} disappeared", id));
    }
    if (notice.kind != NoticeKind::kLost) continue;
    if (client_index == 0) verdict.loss_times_ns.push_back(time_ns);
    if (history.exposures.empty() && !has_unknown_faults) {
      verdict.violations.push_back(
          fmt::format("P3: allocation {:#x} was lost at {:.3f} s with no fault of its switch: {}",
                      id, time_ns / 1e9, notice.reason));
    }
  }
  for (const Exposure& exposure : history.exposures) {
    if (exposure.epoch < history.first_handle_epoch.value_or(UINT32_MAX)) continue;
    const std::optional<int64_t> notice_ns = FindNoticeTime(history, exposure);
    const int64_t delay_ns = std::min(notice_ns.value_or(INT64_MAX), history.leave_ns) -
                             std::max<int64_t>(exposure.start_ns, 0);
    // A fault that is not a crash may be survived, and a later one be the cause of the notice.
    const bool is_cause =
        exposure.requires_notice || (exposure.start_ns >= 0 && delay_ns <= kNoticeDeadlineNs);
    if (notice_ns && is_cause)
      verdict.max_delay_ms = std::max(verdict.max_delay_ms, delay_ns / 1e6);
    // Each client's first notice of the loss counts.
    std::set<uint32_t> told_clients;
    for (const auto& [time_ns, client_index, notice] : history.notices) {
      if (exposure.requires_notice && notice.kind == NoticeKind::kLost &&
          notice.epoch > exposure.epoch && told_clients.insert(client_index).second) {
        verdict.max_lost_delay_ms =
            std::max(verdict.max_lost_delay_ms, (time_ns - exposure.start_ns) / 1e6);
      }
    }
    if (exposure.requires_notice && delay_ns > kNoticeDeadlineNs) {
      verdict.violations.push_back(
          fmt::format("P5: allocation {:#x} got {} after its switch crashed at {:.3f} s", id,
                      notice_ns ? fmt::format("its notice {:.0f} ms", delay_ns / 1e6) : "no notice",
                      exposure.start_ns / 1e9));
    }
  }
}

NoticeVerdict NoticeChecker::ComputeVerdict(bool has_unknown_faults) const {
  const std::lock_guard lock(mutex_);
  NoticeVerdict verdict;
  for (const auto& [id, history] : histories_) {
    JudgeHistory(id, history, has_unknown_faults, verdict);
    CountLosses(id, history, verdict);
  }
  std::ranges::sort(verdict.recovery_times_ns);
  std::ranges::sort(verdict.loss_times_ns);
  return verdict;
}

}  // namespace capsule::loadgen
