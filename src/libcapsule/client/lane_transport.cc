#include "client/lane_transport.h"

#include "client/staged_send.h"
#include "wire/id_generator.h"

namespace capsule::client {
namespace {

// A lane costs about as much as 20 UDP sends, so a flow with a single call gets none. The distance
// between requests then doubles, in capsules.
constexpr int32_t kMinCapsulesPerLaneRequest = 8;
constexpr int32_t kMaxCapsulesPerLaneRequest = 1024;
constexpr int32_t kMaxLaneRequestBackoff = 4;
// Visiting this many slots costs about as much as one completion.
constexpr size_t kSlotVisitsPerCapsule = 16;

bool IsInLane(const CapsuleSlot& slot, const ChannelLane& lane) {
  return slot.progress.stage == CapsuleSlot::Stage::kInLane && slot.lane_index == lane.index;
}

}  // namespace

[[gnu::noinline]] uint8_t ProgramSegments::AddSegment(const Program& program,
                                                      lane::TenantLane& tenant_lane) {
  const auto entry = segments_.find(program.id());
  const uint8_t segment =
      entry != segments_.end() ? entry->second : tenant_lane.AddProgram(program.bytes());
  if (segment != lane::kInlineProgram) segments_[program.id()] = segment;
  recent_[program.id() % recent_.size()] = program.id() << kSegmentBits | segment;
  return segment;
}

// ---- Sending ----

[[gnu::noinline]] bool LaneTransport::SendAttemptSlowly(uint32_t slot_index) {
  const CapsuleSlot& slot = capsules_[slot_index];
  Flow& flow = *slot.flow;
  if (flow.lane == nullptr) FindLane(flow, *slot.program);
  if (flow.lane == nullptr) return false;
  const TimePoint now = ReadPollingClock();
  flow.forwards_need_udp = now < flow.udp_end_time;
  if (flow.forwards_need_udp && slot.program->can_forward()) return false;
  ChannelLane& lane = *flow.lane;
  if (lane.is_writable && lane.writer.HasRoom()) {
    WriteQueuedAttempt(lane, slot_index, now);
    return true;
  }
  if (std::exchange(lane.is_writable, false)) lane.progress_time = now;
  // Its timeout is running, unlike that of the capsules that have not been sent.
  slot.progress.has_start_time ? lane.backlog.push_front(slot_index)
                               : lane.backlog.push_back(slot_index);
  has_one_way_backlog_ |= !slot.options.expect_reply;
  backlog_time_ = std::min<TimePoint>(backlog_time_, now + kLaneBacklogInterval);
  capsules_.ScheduleWork(backlog_time_);
  return true;
}

void LaneTransport::WriteQueuedAttempt(ChannelLane& lane, uint32_t slot_index, TimePoint now) {
  const CapsuleSlot& slot = capsules_[slot_index];
  if (slot.progress.attempt_count > 0 && !capsules_.PrepareRepeatedAttempt(slot_index, now)) return;
  WriteAttempt(lane, slot_index, capsules_.GetContents(slot), now);
}

void LaneTransport::FindLane(Flow& flow, const Program& program) {
  if (!tenant_id_) tenant_id_ = flow.target.tenant_id;
  flow.lane_request_countdown = INT32_MAX;
  if (tenant_id_ != flow.target.tenant_id || !socket_.lanes().is_enabled()) return;
  for (const std::unique_ptr<ChannelLane>& lane : lanes_) {
    if (lane == nullptr || lane->key.switch_address != flow.switch_address) continue;
    // The route has changed, perhaps because the switch has been restarted.
    if (socket_.lanes().IsInterrupted(*lane) || lane->is_closing) continue;
    // A flow that is already on a silent link stays, because UDP would add to a congestion.
    const uint64_t lane_id = lane->tenant_lane->lane_id();
    if (flow.last_lane_id != lane_id && lane->tenant_lane->IsLinkOverdue()) continue;
    flow.last_lane_id = lane_id;
    flow.lane = lane.get();
    return;
  }
  const int32_t interval = flow.lane_request_interval;
  flow.lane_request_countdown = flow.lane_request_interval =
      std::clamp(2 * interval, kMinCapsulesPerLaneRequest, kMaxCapsulesPerLaneRequest);
  if (interval == 0) return;
  const Address address = wire::UnpackAddress(flow.switch_address);
  // Each request brings offers to the channel and its endpoints, and the first needs a round trip.
  const TimePoint now = ReadPollingClock();
  const Duration min_delay =
      kRemoteLaneRequestInterval *
      std::min(interval / (2 * kMinCapsulesPerLaneRequest), kMaxLaneRequestBackoff);
  if (flow.route.GetPathDelay().IsRemote() && now < flow.lane_request_time + min_delay) {
    flow.lane_request_interval = interval;
    return;
  }
  flow.lane_request_time = now;
  if (!port::LaneSet::CanReachSwitch(address)) return;
  const auto [secret, is_new] = request_secrets_.try_emplace(flow.switch_address);
  if (is_new) secret->second = wire::IdGenerator().GenerateId();
  const uint8_t flags = wire::kLaneRequestFlag | (program.can_forward() ? wire::kEndpointFlag : 0);
  StagedSend(socket_.udp_socket())
      .OpenBuffer(address)
      .AppendControlRequest(
          {.type = wire::RecordType::kProbe, .flags = flags, .request_id = secret->second},
          flow.target, {});
}

void LaneTransport::CompleteOneWayCapsules(ChannelLane& lane, TimePoint now) {
  for (const uint32_t slot_index : lane.one_way_slots) {
    CapsuleSlot& slot = capsules_[slot_index];
    // A refusal may have come first.
    if (!IsInLane(slot, lane) || slot.options.expect_reply) continue;
    EndAttempt(slot);
    dispatcher_.CompleteOneWay(slot_index, now);
  }
  lane.one_way_slots.clear();
}

void LaneTransport::MarkClosing(ChannelLane& lane) {
  if (std::exchange(lane.is_closing, true)) return;
  lane.is_writable = false;
  lane.one_way_slots.clear();
  ++closing_count_;
  flows_.UnbindLane(lane);
}

void LaneTransport::SendBacklog(ChannelLane& lane, size_t max_parked_count, TimePoint now) {
  for (size_t parked_count = 0; !lane.backlog.empty() && parked_count < max_parked_count;) {
    const bool has_room = !lane.is_closing && lane.writer.HasRoom();
    const uint32_t slot_index = lane.backlog.front();
    const Flow& flow = *capsules_[slot_index].flow;
    if (!has_room && !lane.is_closing &&
        now < lane.progress_time + capsules_.ExtendTimeout(flow, kMinSilenceDuration)) {
      return;
    }
    lane.backlog.pop_front();
    if (has_room) lane.progress_time = now;
    if (capsules_.ExpireQueuedCapsule(slot_index, now)) continue;
    if (flow.lane != &lane || flow.route_sequence != flow.route.GetSequence()) {
      dispatcher_.Dispatch(slot_index);
      ++parked_count;
    } else if (has_room) {
      WriteQueuedAttempt(lane, slot_index, now);
    } else {
      // It then follows its allocation to another switch, or completes as not executed.
      dispatcher_.Park(slot_index);
      ++parked_count;
    }
  }
}

// ---- Answers ----

Attempt LaneTransport::GetAttempt(const CapsuleSlot& slot, TimePoint now) const {
  Attempt attempt{slot.attempt_time.Expand(now), slot.flow->switch_address, /*may_execute=*/true,
                  slot.lane_index == kFailedLaneIndex, /*answer_time=*/{}};
  if (slot.lane_index < kClosedLaneIndex) {
    const ChannelLane& lane = *lanes_[slot.lane_index];
    attempt.switch_address = lane.key.switch_address;
    attempt.answer_time = lane.answer_time;
    if (lane.link_overdue_time > attempt.send_time && slot.flow->route.IsSwitchAvailable())
      attempt.link_overdue_time = lane.link_overdue_time;
    attempt.is_in_flight =
        static_cast<int32_t>(slot.attempt_index - lane.writer.GetReleasedCount()) >= 0;
  }
  return attempt;
}

[[gnu::noinline]] void LaneTransport::RestartBlockedTimeouts(ChannelLane& lane,
                                                             lane::RingReader reader) {
  const TimePoint now = ReadPollingClock();
  if (now - capsules_.last_poll_time() < kLaneCheckInterval) return;
  uint32_t chunk_count = 0;
  while (reader.read_count() != lane.reader.read_count()) {
    const lane::FrameHeader header = reader.LoadHeader();
    chunk_count += header.next_line() % lane::kChunkLines == 0 ? 1 : 0;
    reader.Consume(header);
  }
  if (chunk_count < kFullRingChunkCount) return;
  lane.progress_time = now;
  for (uint32_t slot_index = 0; slot_index < capsules_.slot_count(); ++slot_index) {
    CapsuleSlot& slot = capsules_[slot_index];
    if (IsInLane(slot, lane) && GetAttempt(slot, now).is_in_flight)
      slot.attempt_time = CompactTime(now);
  }
}

void LaneTransport::PostponeTimeouts(const ChannelLane& lane, TimePoint now) {
  const Duration delay = now - check_start_time_;
  for (uint32_t slot_index = 0; slot_index < capsules_.slot_count(); ++slot_index) {
    CapsuleSlot& slot = capsules_[slot_index];
    if (IsInLane(slot, lane))
      slot.attempt_time = CompactTime(std::min(now, slot.attempt_time.Expand(now) + delay));
  }
}

void LaneTransport::HandleUdpRequest(uint32_t slot_index, TimePoint now) {
  Flow& flow = *capsules_[slot_index].flow;
  if (now >= flow.udp_end_time) {
    const bool has_persisted = now < flow.udp_end_time + kMaxUdpFallbackDuration;
    flow.udp_duration = has_persisted ? std::min(2 * flow.udp_duration, kMaxUdpFallbackDuration)
                                      : kMinUdpFallbackDuration;
    flow.udp_end_time = now + flow.udp_duration;
  }
  flow.forwards_need_udp = true;
  TakeBackAttempt(slot_index);
}

void LaneTransport::CancelAttempt(CapsuleSlot& slot) {
  EndAttempt(slot);
  // No answer to it can follow, so the next attempt may have its number.
  --slot.progress.attempt_count;
  --capsules_.counters().sent;
}

void LaneTransport::TakeBackAttempt(uint32_t slot_index) {
  CapsuleSlot& slot = capsules_[slot_index];
  CancelAttempt(slot);
  if (slot.progress.attempt_count == 0 && slot.progress.status == ReplyStatus::kOk)
    slot.progress.has_start_time = false;
  dispatcher_.Dispatch(slot_index);
}

// ---- Opening and closing ----

void LaneTransport::HandleOffers(TimePoint now) {
  for (const auto& [source, offer] : socket_.lane_offers()) {
    const auto secret = request_secrets_.find(wire::PackAddress(source));
    if (secret == request_secrets_.end() || offer.ticket.role != lane::Role::kChannel) continue;
    if (const auto verified = VerifyOffer(offer, source, lane::MakeChannelKey(secret->second)))
      socket_.lanes().Connect({secret->first}, *verified, now);
  }
}

[[gnu::noinline]] void LaneTransport::AddLanes() {
  for (port::LaneConnection& connection : socket_.lanes().TakeConnections()) {
    const size_t index = std::find(lanes_.begin(), lanes_.end(), nullptr) - lanes_.begin();
    if (index == lanes_.size()) lanes_.emplace_back();
    lanes_[index] = std::make_unique<ChannelLane>(std::move(connection), index);
    socket_.lanes().Add(*lanes_[index]);
    newest_lane_ = lanes_[index].get();
    flows_.RepeatLaneSearch(lanes_[index]->key.switch_address);
  }
}

[[gnu::noinline]] void LaneTransport::RemoveLaneAtFrame(ChannelLane& lane,
                                                        lane::FrameHeader header) {
  const std::optional<lane::RingPosition> position = lane::ParseClose(header, lane.reader.frame());
  if (!position) ++capsules_.counters().malformed_datagrams;
  RemoveLane(lane, position);
}

[[gnu::noinline]] void LaneTransport::RemoveLane(ChannelLane& lane,
                                                 std::optional<lane::RingPosition> close_position) {
  const std::optional<lane::RingPosition> first_unread =
      close_position ? close_position : lane.tenant_lane->RevokeUnsentFrames();
  const std::unique_ptr<ChannelLane> owner = std::move(lanes_[lane.index]);
  socket_.lanes().Remove(lane);
  const std::span remaining_lanes = socket_.lanes().lanes();
  newest_lane_ =
      remaining_lanes.empty() ? nullptr : static_cast<ChannelLane*>(remaining_lanes.back());
  flows_.UnbindLane(lane);
  closing_count_ -= lane.is_closing ? 1 : 0;
  for (uint32_t slot_index = 0; slot_index < capsules_.slot_count(); ++slot_index) {
    CapsuleSlot& slot = capsules_[slot_index];
    if (!IsInLane(slot, lane)) continue;
    if (first_unread &&
        static_cast<int32_t>(slot.attempt_index - first_unread->frame_number) >= 0) {
      TakeBackAttempt(slot_index);
    } else if (slot.options.expect_reply) {
      slot.lane_index = close_position ? kClosedLaneIndex : kFailedLaneIndex;
    } else {
      EndAttempt(slot);
      dispatcher_.CompleteOneWay(slot_index, Clock::now());
    }
  }
  for (const uint32_t slot_index : lane.backlog) dispatcher_.Dispatch(slot_index);
}

// ---- Timers ----

[[gnu::noinline]] void LaneTransport::StartChecks(TimePoint now) {
  const ChannelOptions& options = capsules_.options();
  check_start_time_ = now;
  check_time_ = now + std::min({kLaneCheckInterval, Duration(options.timeout) / 4,
                                Duration(options.retry_interval) / 2});
}

void LaneTransport::RunTimers(size_t max_count, TimePoint now) {
  if (backlog_time_ <= now) {
    backlog_time_ = TimePoint::max();
    for (const std::unique_ptr<ChannelLane>& lane : lanes_) {
      if (lane == nullptr || lane->backlog.empty()) continue;
      SendBacklog(*lane, max_count, now);
      lane->is_writable = lane->backlog.empty() && !lane->is_closing;
      if (!lane->backlog.empty()) backlog_time_ = now + kLaneBacklogInterval;
    }
    has_one_way_backlog_ &= backlog_time_ != TimePoint::max();
  }
  if (check_time_ <= now) CheckAttempts(max_count, now);
}

[[gnu::noinline]] void LaneTransport::RecordAnswers(TimePoint now) {
  for (const std::unique_ptr<ChannelLane>& lane : lanes_) {
    if (lane == nullptr) continue;
    if (lane->tenant_lane->TakeRelayEvent()) PostponeTimeouts(*lane, now);
    if (lane->tenant_lane->IsLinkOverdue()) lane->link_overdue_time = now;
    const uint32_t count = lane->reader.read_count() + lane->writer.GetReleasedCount();
    if (std::exchange(lane->answer_count, count) == count) continue;
    lane->answer_time = std::max(check_start_time_, now - kLaneCheckInterval);
    // A caller that polls rarely must not make a dead switch look alive.
    if (lane->tenant_lane->is_relayed()) flows_.RecordLaneAnswer(*lane, check_start_time_);
  }
}

void LaneTransport::CheckAttempts(size_t max_count, TimePoint now) {
  RecordAnswers(now);
  for (size_t work = 0; old_attempt_count_ > 0 && check_index_ < capsules_.slot_count(); ++work) {
    // The check stays due, and continues in the next Poll.
    if (work >= max_count * kSlotVisitsPerCapsule) return;
    const uint32_t slot_index = check_index_++;
    CapsuleSlot& slot = capsules_[slot_index];
    // A flush or the lane's end completes a capsule that expects no reply.
    if (slot.progress.stage != CapsuleSlot::Stage::kInLane ||
        (!slot.options.expect_reply && !lanes_[slot.lane_index]->is_closing)) {
      continue;
    }
    const Attempt attempt = GetAttempt(slot, now);
    const Dispatcher::Verdict verdict = dispatcher_.CheckUnansweredAttempt(slot, attempt, now);
    if (verdict == Dispatcher::Verdict::kWait) continue;
    EndAttempt(slot);
    dispatcher_.ReplaceAttempt(slot_index, attempt, verdict);
    work += kSlotVisitsPerCapsule;
  }
  FinishCheck(now);
}

void LaneTransport::FinishCheck(TimePoint now) {
  check_index_ = 0;
  ++check_number_;
  old_attempt_count_ = attempt_count_;
  check_time_ = TimePoint::max();
  if (attempt_count_ > 0) StartChecks(now);
}

}  // namespace capsule::client
