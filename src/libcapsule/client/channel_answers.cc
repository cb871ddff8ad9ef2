// The answers that do not simply complete the latest attempt of a capsule.
#include "client/channel_impl.h"

namespace capsule {

void Channel::Impl::HandleUnawaitedReply(const wire::ReplyView& reply, Word source, TimePoint now) {
  const wire::ReplyHeader& header = *reply.header;
  // The channel asks for two copies of an endpoint's first replies, and for several sender IDs.
  if ((header.flags & wire::kRelayFlag) == 0 && header.status != ReplyStatus::kUnknownSender) {
    ++capsules_.counters().duplicate_replies;
  }
  if (dispatcher_.HasSentOneWay() && !WasExecuted(header.status))
    dispatcher_.HandleOneWayRefusal(reply, wire::UnpackAddress(source));
  datagrams_.HandleUnawaitedReply(reply, source, now);
}

void Channel::Impl::HandleRefusal(uint32_t slot_index, const wire::ReplyView& reply,
                                  ReplySource source, TimePoint now) {
  const wire::ReplyHeader& header = *reply.header;
  CapsuleSlot& slot = capsules_[slot_index];
  const bool is_in_lane = slot.progress.stage == CapsuleSlot::Stage::kInLane;
  // Only the path of the latest attempt can say that it was not executed.
  if (!slot.IsLatestAttempt(capsules_.MaskRequestId(header.request_id)) ||
      is_in_lane != (source.lane != nullptr) ||
      (is_in_lane ? slot.lane_index != source.lane->index
                  : source.address != datagrams_.GetAttempt(slot).switch_address)) {
    if (header.status != ReplyStatus::kUnknownSender) ++capsules_.counters().duplicate_replies;
  } else if (is_in_lane && header.status == ReplyStatus::kNeedsUdp) {
    lanes_.HandleUdpRequest(slot_index, now);
  } else if (is_in_lane && header.status == ReplyStatus::kBusy &&
             (header.flags & wire::kEndpointFlag) != 0 && slot.progress.unanswered_count == 0) {
    lanes_.CancelAttempt(slot);
    slot.progress.status = ReplyStatus::kBusy;
    admission_.HoldRefusedCapsule(slot_index, now);
  } else if (header.status < ReplyStatus::kDuplicate) {
    is_in_lane ? lanes_.EndAttempt(slot)
               : datagrams_.EndAnsweredAttempt(slot, header, source.address, now);
    dispatcher_.HandleRefusal(slot_index, reply, wire::UnpackAddress(source.address));
  } else if (!is_in_lane) {
    datagrams_.HandleTransportStatus(slot, reply, now);
  }
}

bool Channel::Impl::AcceptEarlierReply(CapsuleSlot& slot, const wire::ReplyHeader& header,
                                       TimePoint now) {
  dispatcher_.RecordLateReply(now);
  if (slot.progress.stage > CapsuleSlot::Stage::kBypassing) {
    const bool is_in_lane = slot.progress.stage == CapsuleSlot::Stage::kInLane;
    const client::Attempt attempt =
        is_in_lane ? lanes_.GetAttempt(slot, now) : datagrams_.GetAttempt(slot);
    // The latest attempt could otherwise overwrite what the caller writes after the completion.
    if (attempt.is_in_flight && slot.WritesMemory()) return false;
    is_in_lane ? lanes_.EndAttempt(slot) : datagrams_.AbandonAttempt(slot);
  }
  // A reply of a lost epoch is not delivered, so the capsule waits for that to its bypass.
  if (slot.progress.stage == CapsuleSlot::Stage::kBypassing &&
      (header.flags & wire::kBypassFlag) == 0 && !slot.flow->IsCurrent()) {
    return false;
  }
  slot.progress.stage = CapsuleSlot::Stage::kNotWaiting;
  return true;
}

}  // namespace capsule
