#include "udp_proxy/override_marker.h"

#include "services/stored_pool.h"

namespace capsule::udp_proxy {
namespace {

using services::kOverrideLeaseDuration;
using services::kOverrideMark;

constexpr std::chrono::seconds kMarkHoldDuration{5};
constexpr std::chrono::milliseconds kMinUpdateInterval{100};
constexpr std::chrono::milliseconds kMarkTimeout{500};

}  // namespace

bool OverrideMarker::RequestOverride(TimePoint now) {
  need_end_time_ = now + kMarkHoldDuration;
  if (allocation_.ConfirmRecord(now - kOverrideLeaseDuration) && HasMark()) return true;
  if (!first_request_time_) first_request_time_ = now;
  if (now < *first_request_time_ + kMarkTimeout) return false;
  RecordOverride(now);
  return true;
}

void OverrideMarker::RecordOverride(TimePoint now) {
  need_end_time_ = now + kMarkHoldDuration;
  unmarked_pin_time_ = now;
}

bool OverrideMarker::HasMark() {
  const uint64_t revision = allocation_.GetRevision();
  if (std::exchange(revision_, revision) != revision) {
    has_mark_ = allocation_.GetInfo().spec.metadata.ends_with(kOverrideMark);
  }
  return has_mark_;
}

void OverrideMarker::Maintain(TimePoint now) {
  const bool is_needed = now < need_end_time_ || unmarked_pin_time_;
  const TimePoint read_time = now - kOverrideLeaseDuration / 2;
  if (!is_needed || (allocation_.ConfirmRecord(read_time) && HasMark())) {
    first_request_time_.reset();
    if (unmarked_pin_time_ <= read_time) unmarked_pin_time_.reset();
  }
  if (!HasMark() || earliest_removal_time_ == TimePoint()) {
    earliest_removal_time_ = now + kMarkHoldDuration;
  }
  if (HasMark() == is_needed || (!is_needed && now < earliest_removal_time_) ||
      now < next_update_time_ || *is_update_pending_) {
    return;
  }
  AllocationSpec spec = allocation_.GetInfo().spec;
  if (spec.metadata.ends_with(kOverrideMark) == is_needed) return;
  if (is_needed) {
    spec.metadata.push_back(kOverrideMark);
  } else {
    spec.metadata.pop_back();
  }
  next_update_time_ = now + kMinUpdateInterval;
  earliest_removal_time_ = now + kMarkHoldDuration;
  *is_update_pending_ = true;
  allocation_.RequestUpdate(
      {.metadata = spec.metadata, .expected_metadata_version = spec.metadata_version},
      [is_pending = is_update_pending_](const absl::Status&) { *is_pending = false; });
}

}  // namespace capsule::udp_proxy
