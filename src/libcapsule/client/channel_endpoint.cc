// How a Channel keeps the queue of a slow endpoint shorter than the timeout.
#include <algorithm>

#include "client/channel_impl.h"

namespace capsule {
namespace {

// Submit refuses capsules once some have waited for this fraction of ChannelOptions::timeout.
constexpr int kBlockedTimeoutDivisor = 8;
// After this fraction without a Poll, a reply's delay may be the caller's own.
constexpr int kPollGapTimeoutDivisor = 4;
constexpr size_t kMaxTimedOutForwardCount = 4096;

}  // namespace

bool Channel::Impl::IsEndpointQueueFull(const client::Route& route, const Program& program) {
  const std::optional<Word> endpoint_index = client::FindOnlyEndpoint(program);
  if (!endpoint_index) return false;
  const auto found = endpoints_->queues.find(std::pair(&route, *endpoint_index));
  if (found == endpoints_->queues.end()) return false;
  const client::EndpointQueue& queue = *found->second;
  if (queue.slot_indexes.size() < queue.window.size()) return false;
  if (HasOnlyReservedSlots()) return true;
  return queue.window.has_seen_queue() && last_poll_time_ - queue.blocked_time >=
                                              Duration(options_.timeout) / kBlockedTimeoutDivisor;
}

bool Channel::Impl::EnterEndpointWindow(uint32_t slot_index, Word endpoint_index,
                                        const Request& request) {
  CapsuleSlot& slot = slots_[slot_index];
  if (endpoint_index >= kMaxEndpoints) return true;
  if (endpoints_ == nullptr) endpoints_ = std::make_unique<client::EndpointQueues>();
  std::shared_ptr<client::EndpointQueue>& queue = endpoints_->queues[{slot.route, endpoint_index}];
  if (queue == nullptr || queue->route_generation != slot.route_generation) {
    queue = std::make_shared<client::EndpointQueue>();
    queue->route_generation = slot.route_generation;
  }
  if (!slot.progress.has_extension) ExtendSlot(slot, request);
  client::LimitedForward& forward = extensions_[slot.arguments[0]].forward;
  forward.queue = queue;
  if (queue->slot_indexes.empty()) {
    if (queue->window.HasRoom()) {
      forward.entry = queue->window.AddForward();
      return true;
    }
    queue->blocked_time = Clock::now();
    ++blocked_endpoint_count_;
  }
  queue->slot_indexes.push_back(slot_index);
  return false;
}

void Channel::Impl::RecordEndpointReply(const client::LimitedForward& forward, TimePoint start_time,
                                        uint8_t flags, TimePoint now) {
  const bool was_polled =
      now - last_poll_time_ < Duration(options_.timeout) / kPollGapTimeoutDivisor;
  const Duration round_trip = (was_polled ? now : last_poll_time_) - start_time;
  forward.queue->window.RecordReply(forward.entry, std::max(round_trip, Duration::zero()),
                                    (flags & wire::kDeferredFlag) != 0, options_.timeout);
}

void Channel::Impl::HandleLateEndpointReply(uint64_t request_id, uint8_t flags, TimePoint now) {
  const auto node = endpoints_->timed_out_forwards.extract(request_id >> client::kGenerationShift);
  if (node.empty()) return;
  RecordEndpointReply(node.mapped().forward, node.mapped().start_time, flags, now);
}

void Channel::Impl::LeaveEndpointWindow(const CapsuleSlot& slot, bool has_reply) {
  const client::LimitedForward forward = std::exchange(extensions_[slot.arguments[0]].forward, {});
  client::EndpointQueue& queue = *forward.queue;
  const auto admit_capsules = [&] {
    while (!queue.slot_indexes.empty() && queue.window.HasRoom()) {
      const uint32_t slot_index = queue.slot_indexes.front();
      queue.slot_indexes.pop_front();
      if (queue.slot_indexes.empty()) --blocked_endpoint_count_;
      extensions_[slots_[slot_index].arguments[0]].forward.entry = queue.window.AddForward();
      endpoints_->admitted_slot_indexes.push_back(slot_index);
      has_admitted_capsules_ = true;
    }
  };
  if (!has_reply) {
    queue.window.RecordTimeout(forward.entry);
    admit_capsules();
    auto& timed_out_forwards = endpoints_->timed_out_forwards;
    if (timed_out_forwards.size() == kMaxTimedOutForwardCount) timed_out_forwards.clear();
    timed_out_forwards[slot.generation] = {forward, slot.start_time.Expand(last_poll_time_)};
  }
  queue.window.RemoveForward();
  admit_capsules();
}

void Channel::Impl::DispatchAdmittedCapsules() {
  // A Dispatch that completes its capsule admits the next.
  std::vector<uint32_t>& slot_indexes = endpoints_->admitted_slot_indexes;
  size_t index = 0;
  while (index < slot_indexes.size()) Dispatch(slot_indexes[index++]);
  slot_indexes.clear();
  has_admitted_capsules_ = false;
}

}  // namespace capsule
