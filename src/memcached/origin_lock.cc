#include "memcached/origin_lock.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include "base/status.h"

namespace capsule::memcached {
namespace {

// Longer than any key that the switch holds.
constexpr std::string_view kLockKey = "capsule:front-end-lock";
constexpr std::chrono::milliseconds kRenewalInterval{100};
constexpr std::chrono::seconds kLeaseDuration{1};
constexpr std::chrono::seconds kItemTtl{5};
constexpr std::chrono::seconds kAcquireTimeout = kItemTtl + std::chrono::seconds(2);
constexpr std::chrono::seconds kReplyTimeout{3};
constexpr size_t kMaxHolderNameBytes = 128;

}  // namespace

absl::StatusOr<std::unique_ptr<OriginLock>> OriginLock::Acquire(Address origin_address,
                                                                std::string_view holder_name,
                                                                Coherence& coherence) {
  std::unique_ptr<OriginLock> lock(new OriginLock(origin_address, holder_name, coherence));
  const TimePoint deadline = Clock::now() + kAcquireTimeout;
  while (true) {
    absl::Status status = lock->Renew();
    if (lock->IsHeld(Clock::now())) break;
    if (!status.ok() && (!absl::IsAlreadyExists(status) || Clock::now() > deadline)) return status;
    std::this_thread::sleep_for(kRenewalInterval);
  }
  lock->thread_ = std::thread(&OriginLock::RenewUntilStopped, lock.get());
  return lock;
}

OriginLock::OriginLock(Address origin_address, std::string_view holder_name, Coherence& coherence)
    : origin_address_(origin_address),
      coherence_(coherence),
      data_(fmt::format("{} ({:016x})\r\n", holder_name, absl::BitGen()())),
      add_line_(fmt::format("add {} 0 {} {}", kLockKey, kItemTtl.count(), data_.size() - 2)) {}

OriginLock::~OriginLock() {
  stop_.Notify();
  if (thread_.joinable()) thread_.join();
  if (origin_ == nullptr || !IsHeld(Clock::now())) return;
  origin_->Exchange(fmt::format("delete {}\r\n", kLockKey)).IgnoreError();
}

Command OriginLock::GetRestoreCommand() const {
  return {.kind = CommandKind::kWrite, .line = add_line_, .data = data_, .noreply = true};
}

void OriginLock::RenewUntilStopped() {
  while (!stop_.WaitForNotificationWithTimeout(absl::FromChrono(kRenewalInterval))) {
    if (const absl::Status status = Renew(); absl::IsAlreadyExists(status)) {
      lease_deadline_ = TimePoint();
      loss_status_ = status;
      is_lost_ = true;
      return;
    }
  }
}

absl::Status OriginLock::Renew() {
  if (origin_ == nullptr) {
    CAPSULE_ASSIGN_OR_RETURN(origin_, TcpStream::Connect(origin_address_));
    origin_->SetReceiveTimeout(kReplyTimeout);
  }
  absl::Status status = ExchangeRenewal();
  if (!status.ok()) origin_.reset();
  return status;
}

absl::StatusOr<std::optional<std::string_view>> OriginLock::ReadItem() {
  CAPSULE_ASSIGN_OR_RETURN(const std::string_view line,
                           origin_->Exchange(fmt::format("mg {} v\r\n", kLockKey)));
  std::string_view fields = line;
  const std::string_view code = TakeToken(fields);
  if (code == "EN") return std::nullopt;
  const auto byte_count = ParseInteger<uint32_t>(TakeToken(fields));
  if (code != "VA" || !byte_count) return MakeReplyError(line);
  return origin_->ReadBytes(size_t{*byte_count} + 2);
}

absl::Status OriginLock::ExchangeRenewal() {
  const TimePoint start_time = Clock::now();
  CAPSULE_ASSIGN_OR_RETURN(const std::optional<std::string_view> data, ReadItem());
  if (data && *data != data_) {
    return MakeError(
        absl::StatusCode::kAlreadyExists,
        "the origin {} already has the front end {:?}; two front ends would serve stale "
        "items, so stop that one or give each its own memcached",
        origin_address_.ToString(),
        data->substr(0, std::min(data->size() - 2, kMaxHolderNameBytes)));
  }
  const std::string request = data ? fmt::format("touch {} {}\r\n", kLockKey, kItemTtl.count())
                                   : fmt::format("{}\r\n{}", add_line_, data_);
  CAPSULE_ASSIGN_OR_RETURN(const std::string_view reply, origin_->Exchange(request));
  // The item changed between the two commands. The next renewal sees how.
  if (reply == "NOT_FOUND" || reply == "NOT_STORED") return absl::OkStatus();
  if (reply != "TOUCHED" && reply != "STORED") return MakeReplyError(reply);
  if (const TimePoint now = Clock::now(); !data && !IsHeld(now)) {
    // Another front end may have served since the lease ended, and may still have a lease.
    takeover_time_ = now + kLeaseDuration;
    coherence_.SuspendFills(now);
  }
  if (start_time >= takeover_time_) lease_deadline_ = start_time + kLeaseDuration;
  return absl::OkStatus();
}

}  // namespace capsule::memcached
