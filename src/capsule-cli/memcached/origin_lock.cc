#include "memcached/origin_lock.h"

#include <fmt/format.h>

#include "base/status.h"
#include "cli_limits/limits.h"
#include "memcached/command.h"

namespace capsule::memcached {
namespace {

// The flag is invalid, so the origin touches no item or counter. It waits for the two bytes of the
// empty data block, which the next renewal sends.
constexpr std::string_view kMarkCommand = "ms capsule-front-end 0 !\r\n";

}  // namespace

absl::StatusOr<std::unique_ptr<OriginLock>> OriginLock::Acquire(Address origin_address,
                                                                Coherence& coherence) {
  std::unique_ptr<OriginLock> lock(new OriginLock(origin_address, coherence));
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

absl::StatusOr<std::unique_ptr<TcpStream>> ConnectToOrigin(Address address) {
  CAPSULE_ASSIGN_OR_RETURN(auto stream, TcpStream::Connect(address));
  stream->SetReceiveTimeout(kLockReplyTimeout);
  return stream;
}

absl::Status OriginLock::Renew() {
  const bool was_marked = marked_stream_ != nullptr;
  bool is_held = was_marked && query_stream_ == nullptr;
  // Before the renewal, after which the origin may not show this mark yet.
  if (was_marked && !is_held) {
    CAPSULE_ASSIGN_OR_RETURN(is_held, CheckOtherMarks());
  }
  const TimePoint previous_mark_time = std::exchange(mark_time_, Clock::now());
  CAPSULE_RETURN_IF_ERROR(RenewMark());
  if (!was_marked || Clock::now() > previous_mark_time + kMaxRenewalGap) {
    // The origin may have restarted, or another front end may have served meanwhile.
    lease_deadline_ = TimePoint();
    conflict_start_time_ = vacancy_start_time_ = std::nullopt;
    CAPSULE_ASSIGN_OR_RETURN(query_stream_, ConnectToOrigin(origin_address_));
  } else if (is_held) {
    if (std::exchange(query_stream_, nullptr) != nullptr) coherence_.SuspendFills(Clock::now());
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
  CAPSULE_ASSIGN_OR_RETURN(const std::vector<std::string> addresses, ListMarks());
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

absl::StatusOr<std::vector<std::string>> OriginLock::ListMarks() {
  std::vector<std::string> addresses;
  std::string address;
  bool is_marked = false;
  // Each connection has the lines "STAT <descriptor>:<name> <value>", in the order of the branches.
  CAPSULE_ASSIGN_OR_RETURN(std::string_view line, query_stream_->Exchange("stats conns\r\n"));
  while (line != "END") {
    std::string_view fields = line;
    if (TakeToken(fields) != "STAT") return MakeReplyError(line);
    const std::string_view name = TakeToken(fields);
    const std::string_view value = TakeToken(fields);
    if (name.ends_with(":addr")) {
      address = fmt::format("{:?}", value);
    } else if (name.ends_with(":state")) {
      is_marked = value == "conn_swallow";
    } else if (name.ends_with(":secs_since_last_cmd") && is_marked &&
               ParseInteger<int64_t>(value).value_or(0) < kMarkLifetime.count()) {
      addresses.push_back(address);
    }
    CAPSULE_ASSIGN_OR_RETURN(line, query_stream_->ReadLine());
  }
  return addresses;
}

}  // namespace capsule::memcached
