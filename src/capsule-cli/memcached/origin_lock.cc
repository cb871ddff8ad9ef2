#include "memcached/origin_lock.h"

#include <fmt/format.h>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::memcached {
namespace {

// The mode is invalid, so the origin touches no item or counter. It waits for the two bytes of the
// empty data block, which the next renewal sends.
constexpr std::string_view kMarkCommand = "ms capsule-front-end 0 MX\r\n";

}  // namespace

absl::StatusOr<std::unique_ptr<OriginLock>> OriginLock::Acquire(Address origin_address,
                                                                OriginMonitor& monitor) {
  std::unique_ptr<OriginLock> lock(new OriginLock(origin_address, monitor));
  while (true) {
    CAPSULE_RETURN_IF_ERROR(lock->Renew());
    if (lock->IsHeld(Clock::now())) break;
    std::this_thread::sleep_for(kLockRenewalInterval);
  }
  lock->thread_ = std::thread(&OriginLock::RenewUntilStopped, lock.get());
  return lock;
}

OriginLock::~OriginLock() {
  stop_.Notify();
  if (thread_.joinable()) thread_.join();
}

void OriginLock::RenewUntilStopped() {
  while (!stop_.WaitForNotificationWithTimeout(absl::FromChrono(kLockRenewalInterval))) {
    const absl::Status status = Renew();
    if (!status.ok()) marked_stream_.reset();
    if (absl::IsAlreadyExists(status)) {
      loss_status_ = status;
      is_lost_ = true;
      return;
    }
  }
}

absl::Status OriginLock::Renew() {
  const bool was_marked = marked_stream_ != nullptr;
  bool is_held = was_marked && !is_acquiring_;
  // Before the renewal, after which the origin may not show this mark yet.
  if (was_marked && !is_held) {
    CAPSULE_ASSIGN_OR_RETURN(is_held, CheckOtherMarks());
    if (is_held) CAPSULE_RETURN_IF_ERROR(monitor_.TakeOver());
  }
  const TimePoint previous_mark_time = std::exchange(mark_time_, Clock::now());
  if (is_held) CAPSULE_RETURN_IF_ERROR(monitor_.StartCheck());
  CAPSULE_RETURN_IF_ERROR(RenewMark());
  if (!was_marked || Clock::now() > previous_mark_time + kMaxRenewalGap) {
    // The origin may have restarted, or another front end may have served meanwhile.
    lease_deadline_ = TimePoint();
    conflict_start_time_ = vacancy_start_time_ = std::nullopt;
    is_acquiring_ = true;
    CAPSULE_RETURN_IF_ERROR(monitor_.Connect());
  } else if (is_held) {
    CAPSULE_RETURN_IF_ERROR(monitor_.FinishCheck());
    is_acquiring_ = false;
    if (const TimePoint now = Clock::now(); !IsHeld(now)) lease_start_time_ = now;
    lease_deadline_ = mark_time_ + kLockLeaseDuration;
  }
  return absl::OkStatus();
}

absl::Status OriginLock::RenewMark() {
  const bool is_first = marked_stream_ == nullptr;
  if (is_first) {
    CAPSULE_ASSIGN_OR_RETURN(marked_stream_, ConnectToOrigin(origin_address_));
  }
  const std::string request = fmt::format("{}mn\r\n{}", is_first ? "" : "\r\n", kMarkCommand);
  CAPSULE_ASSIGN_OR_RETURN(std::string_view line, marked_stream_->Exchange(request));
  if (!is_first) {
    // The first line was the error of the previous mark.
    CAPSULE_ASSIGN_OR_RETURN(line, marked_stream_->ReadLine());
  }
  if (line == "MN") return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "{} answered {:?} to a meta command; the origin must be memcached 1.6.10 or "
                   "later, without authentication",
                   origin_address_.ToString(), line.substr(0, 80));
}

absl::StatusOr<bool> OriginLock::CheckOtherMarks() {
  const TimePoint start_time = Clock::now();
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<std::string> addresses, monitor_.ListMarks());
  // A mark is briefly absent during its renewal, so one list decides nothing.
  if (addresses.size() == 1) {
    if (!vacancy_start_time_) vacancy_start_time_ = Clock::now();
    return start_time >= *vacancy_start_time_ + kLockLeaseDuration;
  }
  vacancy_start_time_.reset();
  if (!conflict_start_time_) conflict_start_time_ = start_time;
  if (start_time < *conflict_start_time_ + kConflictTimeout) return false;
  return MakeError(
      absl::StatusCode::kAlreadyExists,
      "the origin {} already has a front end: it is locked from {}, of which one is "
      "this process. Two front ends would serve stale items, so stop the other or give "
      "each its own memcached",
      origin_address_.ToString(), fmt::join(addresses, " and "));
}

}  // namespace capsule::memcached
