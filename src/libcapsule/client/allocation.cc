#include "capsule/allocation.h"

#include <fmt/format.h>

#include <utility>

#include "base/status.h"
#include "client/allocation_tracker.h"
#include "client/program_callback.h"

namespace capsule {
namespace {

// Indexed by TablePolicy.
constexpr std::array kPolicyNames = {"direct", "sketch", "keyed", "or", "sum"};

}  // namespace

std::string_view GetPolicyName(TablePolicy policy) {
  return kPolicyNames.at(static_cast<size_t>(policy));
}

std::string_view GetStateName(AllocationState state) {
  constexpr std::array kNames = {"installing", "serving", "resizing", "moving", "lost", "deleted"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view GetNoticeKindName(NoticeKind kind) {
  constexpr std::array kNames = {"lost", "unreachable", "reachable", "deleted"};
  return kNames.at(static_cast<size_t>(kind));
}

absl::StatusOr<TablePolicy> ParsePolicy(std::string_view name) {
  for (size_t index = 0; index < kPolicyNames.size(); ++index) {
    if (name == kPolicyNames[index]) return static_cast<TablePolicy>(index);
  }
  return MakeInvalidArgument("policy is \"{}\"; expected one of: {}", name,
                             fmt::join(kPolicyNames, ", "));
}

std::string FormatAllocationId(AllocationId id) { return fmt::format("{:016x}", id); }

Allocation::Allocation(const AllocationInfo& info)
    : Allocation(client::AllocationTracker::Create(info, nullptr)) {}

Allocation::Allocation(const std::shared_ptr<client::AllocationTracker>& tracker)
    : Allocation(client::HandleState::MakeHandle(tracker->AddHandle())) {}

AllocationId Allocation::GetId() const { return tracker_->GetId(); }

AllocationInfo Allocation::GetInfo() const { return tracker_->GetInfo(); }

uint64_t Allocation::GetRevision() const { return tracker_->GetRevision(); }

uint32_t Allocation::GetEpoch() const {
  return route_->GetAdoptedEpoch() == min_epoch_ ? min_epoch_ : state_->adopted_epoch();
}

bool Allocation::IsLost() const {
  const uint32_t latest_epoch = route_->Load().latest_epoch;
  return GetEpoch() < latest_epoch;
}

bool Allocation::IsInherited() const { return route_->owner().IsInherited(); }

bool Allocation::IsSwitchAvailable() const {
  return route_->IsSwitchAvailable() && GetEpoch() == route_->GetAdoptedEpoch();
}

std::optional<Address> Allocation::GetRedirectAddress() const {
  return tracker_->GetRedirectAddress();
}

std::optional<Notice> Allocation::GetNotice() const { return tracker_->GetNotice(*state_); }

void Allocation::AdoptEpoch(uint32_t epoch) const { tracker_->AdoptEpoch(*state_, epoch); }

void Allocation::Update(const AllocationInfo& info) const { tracker_->Update(info); }

bool Allocation::ConfirmRecord(TimePoint time) const {
  return !IsInherited() && tracker_->ConfirmRecord(time).has_value();
}

void Allocation::RequestUpdate(const AllocationUpdate& update, StatusCallback callback) const {
  if (IsInherited()) return callback(MakeInheritedError("Allocation"));
  const client::UpdateFunction update_function = tracker_->GetUpdateFunction();
  if (update_function)
    return update_function(GetId(), update, client::WrapProgramCallback(std::move(callback)));
  callback(absl::FailedPreconditionError(
      "the allocation handle has no Client; get it from Client::OpenAllocation"));
}

}  // namespace capsule
