#include "client/handle_state.h"

#include "client/allocation_tracker.h"

namespace capsule::client {

HandleState::~HandleState() { tracker_->RemoveHandle(*this); }

Allocation HandleState::MakeHandle(std::shared_ptr<HandleState> state) {
  Allocation allocation;
  if (state == nullptr) return allocation;
  allocation.state_ = state.get();
  allocation.route_ = state->tracker_->GetRoute();
  allocation.min_epoch_ = state->adopted_epoch();
  allocation.tracker_ = {std::move(state), allocation.state_->tracker_.get()};
  return allocation;
}

Allocation HandleState::DetachHandle(const Allocation& allocation) {
  return MakeHandle(allocation.state_->tracker_->AddHandle(allocation.GetEpoch()));
}

}  // namespace capsule::client
