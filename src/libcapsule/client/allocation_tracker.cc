#include "client/allocation_tracker.h"

#include <algorithm>
#include <utility>

#include "client_limits/limits.h"

namespace capsule::client {

std::shared_ptr<AllocationTracker> AllocationTracker::Create(const AllocationInfo& info,
                                                             NoticeSink sink) {
  auto tracker = std::make_shared<AllocationTracker>(info, std::move(sink));
  // A channel with a pointer from the route's previous use can reach the tracker from here on.
  const std::scoped_lock lock(tracker->mutex_);
  tracker->route_ = Route::Acquire(tracker);
  tracker->route_->Store(tracker->state_);
  return tracker;
}

AllocationTracker::AllocationTracker(AllocationInfo info, NoticeSink sink)
    : id_(info.id),
      sink_(std::move(sink)),
      info_(std::move(info)),
      state_{.allocation_id = id_,
             .tenant_id = info_.tenant_id,
             .adopted_epoch = info_.epoch,
             .latest_epoch = info_.epoch,
             .deleted = info_.state == AllocationState::kDeleted} {
  state_.SetToken(info_.token);
  state_.SetSwitchAddress(info_.switch_address);
}

AllocationTracker::~AllocationTracker() { route_->Release(); }

AllocationInfo AllocationTracker::GetInfo() const {
  const std::scoped_lock lock(mutex_);
  return info_;
}

std::optional<Address> AllocationTracker::FindEndpoint(size_t index) const {
  const std::scoped_lock lock(mutex_);
  if (index >= info_.spec.endpoints.size()) return std::nullopt;
  const absl::StatusOr<Address> address = Address::Parse(info_.spec.endpoints[index]);
  return address.ok() ? std::optional(*address) : std::nullopt;
}

UpdateFunction AllocationTracker::GetUpdateFunction() const {
  const std::scoped_lock lock(mutex_);
  return update_function_;
}

void AllocationTracker::SetUpdateFunction(UpdateFunction function) {
  const std::scoped_lock lock(mutex_);
  update_function_ = std::move(function);
}

void AllocationTracker::SetReadFunction(ReadFunction function) {
  const std::scoped_lock lock(mutex_);
  read_function_ = std::move(function);
}

std::optional<ConfirmedRecord> AllocationTracker::ConfirmRecord(TimePoint time) {
  const TimePoint now = Clock::now();
  ReadFunction read_function;
  {
    const std::scoped_lock lock(mutex_);
    if (!read_function_ || confirmed_time_ >= time) return {{info_.revision, metadata_revision_}};
    if (now < next_read_time_) return std::nullopt;
    next_read_time_ = now + kMinRecordReadInterval;
    read_function = read_function_;
  }
  read_function(id_);
  return std::nullopt;
}

void AllocationTracker::MarkConfirmed(TimePoint read_start_time) {
  const std::scoped_lock lock(mutex_);
  confirmed_time_ = std::max(confirmed_time_, read_start_time);
}

std::shared_ptr<HandleState> AllocationTracker::AddHandle(std::optional<uint32_t> epoch) {
  const std::scoped_lock lock(mutex_);
  auto handle =
      std::make_shared<HandleState>(shared_from_this(), epoch.value_or(state_.latest_epoch));
  RaiseAdoptedEpoch(handle->adopted_epoch());
  handles_.insert(handle.get());
  return handle;
}

void AllocationTracker::RemoveHandle(HandleState& handle) {
  const std::scoped_lock lock(mutex_);
  handles_.erase(&handle);
}

std::shared_ptr<HandleState> AllocationTracker::FindHandle() {
  std::unique_lock lock(mutex_);
  if (handles_.empty()) return nullptr;
  if (handles_.size() == 1) return (*handles_.begin())->weak_from_this().lock();
  uint32_t epoch = state_.latest_epoch;
  for (const HandleState* handle : handles_) epoch = std::min(epoch, handle->adopted_epoch());
  lock.unlock();
  return AddHandle(epoch);
}

std::optional<Notice> AllocationTracker::GetNotice(const HandleState& handle) const {
  const std::scoped_lock lock(mutex_);
  if (state_.deleted) return MakeNotice(NoticeKind::kDeleted);
  if (handle.adopted_epoch() < state_.latest_epoch) return MakeNotice(NoticeKind::kLost);
  if (!unreachable_reason_.empty()) return MakeNotice(NoticeKind::kUnreachable);
  return std::nullopt;
}

void AllocationTracker::AdoptEpoch(HandleState& handle, uint32_t epoch) {
  const std::scoped_lock lock(mutex_);
  epoch = std::clamp(epoch, handle.adopted_epoch(), state_.latest_epoch);
  // The route first, so that no channel sees a handle that is ahead of it.
  RaiseAdoptedEpoch(epoch);
  handle.adopted_epoch_ = epoch;
}

void AllocationTracker::Update(const AllocationInfo& info) {
  const std::scoped_lock lock(mutex_);
  if (state_.deleted || info.id != id_) return;
  // Deletion is final, so it needs no revision.
  if (info.state == AllocationState::kDeleted) {
    SetDeleted();
    return;
  }
  if (info.revision < info_.revision) return;
  // During a move the record names the source, and a redirect may be ahead of it.
  const bool keeps_redirect =
      info.state == AllocationState::kMoving && info.switch_address == info_.switch_address;
  if (!keeps_redirect) state_.SetSwitchAddress(info.switch_address);
  state_.SetToken(info.token);
  if (info.spec.metadata_version != info_.spec.metadata_version) metadata_revision_ = info.revision;
  info_ = info;
  revision_ = info.revision;
  if (info.epoch > state_.latest_epoch) {
    RaiseEpoch(info.epoch, info.loss_reason);
  } else {
    route_->Store(state_);
  }
}

void AllocationTracker::MarkDeleted() {
  const std::scoped_lock lock(mutex_);
  if (!state_.deleted) SetDeleted();
}

void AllocationTracker::Redirect(Address source, Address destination, uint32_t version) {
  const std::scoped_lock lock(mutex_);
  // The allocation may have returned to `source` since.
  const bool is_outdated = version < info_.version && info_.state != AllocationState::kMoving;
  if (state_.GetSwitchAddress() != source || is_outdated) return;
  state_.SetSwitchAddress(destination);
  route_->Store(state_);
}

std::optional<Address> AllocationTracker::GetRedirectAddress() const {
  const std::scoped_lock lock(mutex_);
  if (state_.GetSwitchAddress() == info_.switch_address) return std::nullopt;
  return state_.GetSwitchAddress();
}

void AllocationTracker::RevertRedirect(Address source) {
  const std::scoped_lock lock(mutex_);
  if (state_.GetSwitchAddress() != source || info_.switch_address == source) return;
  state_.SetSwitchAddress(info_.switch_address);
  route_->Store(state_);
}

void AllocationTracker::ObserveEpoch(uint32_t epoch) {
  const std::scoped_lock lock(mutex_);
  if (state_.deleted || epoch <= state_.latest_epoch) return;
  RaiseEpoch(epoch, "the switch holds a later epoch");
}

void AllocationTracker::MarkUnreachable(uint32_t epoch, std::string reason) {
  const std::scoped_lock lock(mutex_);
  if (state_.deleted || epoch < state_.latest_epoch || !unreachable_reason_.empty()) return;
  unreachable_reason_ = std::move(reason);
  EmitNotice(NoticeKind::kUnreachable);
}

void AllocationTracker::MarkSilent(Address address, uint32_t epoch) {
  const std::scoped_lock lock(mutex_);
  if (address != state_.GetSwitchAddress() || epoch != state_.latest_epoch) return;
  if (!std::exchange(state_.is_silent, true)) route_->Store(state_);
}

void AllocationTracker::ClearSilence() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(state_.is_silent, false)) route_->Store(state_);
}

void AllocationTracker::MarkReachable() {
  ClearSilence();
  const std::scoped_lock lock(mutex_);
  if (unreachable_reason_.empty()) return;
  unreachable_reason_.clear();
  EmitNotice(NoticeKind::kReachable);
}

void AllocationTracker::RaiseAdoptedEpoch(uint32_t epoch) {
  if (epoch <= state_.adopted_epoch) return;
  state_.adopted_epoch = epoch;
  route_->Store(state_);
}

void AllocationTracker::RaiseEpoch(uint32_t epoch, std::string reason) {
  state_.latest_epoch = epoch;
  state_.is_silent = false;
  loss_reason_ = std::move(reason);
  unreachable_reason_.clear();
  route_->Store(state_);
  EmitNotice(NoticeKind::kLost);
}

void AllocationTracker::SetDeleted() {
  state_.deleted = 1;
  info_.state = AllocationState::kDeleted;
  unreachable_reason_.clear();
  route_->Store(state_);
  EmitNotice(NoticeKind::kDeleted);
}

Notice AllocationTracker::MakeNotice(NoticeKind kind) const {
  Notice notice{.kind = kind, .allocation_id = id_, .epoch = state_.latest_epoch};
  if (kind == NoticeKind::kLost) notice.reason = loss_reason_;
  if (kind == NoticeKind::kUnreachable) notice.reason = unreachable_reason_;
  return notice;
}

void AllocationTracker::EmitNotice(NoticeKind kind) const {
  if (sink_ && !route_->owner().IsInherited()) sink_(MakeNotice(kind));
}

}  // namespace capsule::client
