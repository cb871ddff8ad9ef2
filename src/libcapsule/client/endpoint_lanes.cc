#include "client/endpoint_lanes.h"

#include <bit>

#include "client/reply_relay.h"
#include "client_limits/limits.h"

namespace capsule::client {
namespace {

// Further replies go by UDP. It exceeds the largest replies to a channel's default max_pending.
constexpr size_t kMaxHeldReplyBytes = 256 << 20;

}  // namespace

void EndpointLanes::UpdateLanes(
    absl::FunctionRef<std::optional<AcceptedRoute>(AllocationId)> find_route) {
  for (port::LaneConnection& connection : socket_.lanes().TakeConnections()) {
    EndpointLane& lane =
        *lanes_.emplace_back(std::make_unique<EndpointLane>(std::move(connection)));
    lane.number = ++last_lane_number_;
    socket_.lanes().Add(lane);
  }
  for (const std::unique_ptr<EndpointLane>& lane : lanes_) {
    const std::optional<AcceptedRoute> accepted = find_route(lane->key.allocation_id);
    if (accepted && (lane->accepted.route == nullptr ||
                     lane->accepted.acceptance_number == accepted->acceptance_number)) {
      lane->accepted = *accepted;
    } else {
      AbandonLane(*lane);
    }
  }
}

std::optional<lane::AddressProof::Words> EndpointLanes::AnswerChallenge(
    const lane::AddressChallenge& challenge, const wire::Token& token) {
  const auto found = std::ranges::find_if(lanes_, [&](const std::unique_ptr<EndpointLane>& lane) {
    return lane->key.allocation_id == challenge.allocation_id && !lane->has_ended &&
           lane->tenant_lane->lane_id() == challenge.lane_id;
  });
  const bool has_lane = found != lanes_.end();
  const auto proof =
      std::bit_cast<lane::AddressProof::Words>(ProveAddress(challenge, token, has_lane));
  if (!has_lane || !(*found)->writer.HasRoom()) return proof;
  lane::WriteEndpointReply((*found)->writer, lane::FrameType::kAddressProof, /*flags=*/0, {}, proof,
                           {});
  needs_flush_ = has_urgent_output_ = true;
  return std::nullopt;
}

void EndpointLanes::EndLane(EndpointLane& lane) {
  if (std::exchange(lane.has_ended, true)) return;
  has_ended_lanes_ = true;
  socket_.lanes().Remove(lane);
  if (const std::unique_ptr<HeldReplies> held = std::move(lane.held_replies))
    held->TakeAll(std::bind_front(&EndpointLanes::SendByUdp, this, std::cref(lane)));
}

[[gnu::noinline]] void EndpointLanes::AbandonLane(EndpointLane& lane) {
  // Loaded first: the switch returns a reply before it releases it.
  const uint32_t released_count = lane.writer.GetReleasedCount();
  for (uint32_t count = 0; count < lane::kRingLines && !lane.has_ended && lane.reader.HasFrame();
       ++count) {
    const lane::FrameHeader header = lane.reader.LoadHeader();
    if (header.type() != lane::FrameType::kForward) HandleOtherFrame(lane, header);
    lane.reader.Consume(header);
  }
  // By its close frame.
  if (lane.has_ended) return;
  EndLane(lane);
  ResendReplies(lane, lane.writer.GetFirstRetainedPosition(), released_count);
}

void EndpointLanes::ResendReplies(EndpointLane& lane, lane::RingPosition start,
                                  uint32_t first_number) {
  lane::RingReader reader(lane.tenant_lane->to_switch(), start);
  for (uint32_t count = std::min(lane.writer.write_count() - start.frame_number, lane::kRingLines);
       count > 0; --count) {
    const lane::FrameHeader header = reader.LoadHeader();
    const auto reply =
        lane::ParseEndpointFrame(lane::FrameType::kEndpointReply, header, reader.frame());
    if (reply && static_cast<int32_t>(reader.read_count() - first_number) >= 0)
      SendByUdp(lane, header.flags(), *reply);
    reader.Consume(header);
  }
}

void EndpointLanes::RemoveEndedLanes() {
  has_ended_lanes_ = false;
  const auto ended = std::ranges::remove_if(lanes_, &EndpointLane::has_ended);
  lanes_.erase(ended.begin(), ended.end());
}

[[gnu::noinline]] void EndpointLanes::HandleOtherFrame(EndpointLane& lane,
                                                       lane::FrameHeader header) {
  using lane::FrameType;
  const Word* const frame = lane.reader.frame();
  if (const auto reply = lane::ParseEndpointFrame(FrameType::kReturnedReply, header, frame)) {
    const uint8_t flags = header.flags() & ~lane::kRetryFlag;
    return flags != header.flags() ? HoldReply(lane, flags, *reply, /*was_returned=*/true)
                                   : SendByUdp(lane, flags, *reply);
  }
  EndLane(lane);
  const std::optional<lane::RingPosition> position = lane::ParseClose(header, frame);
  if (!position) {
    ++counters_.malformed_datagrams;
    return;
  }
  ResendReplies(lane, *position, position->frame_number);
}

void EndpointLanes::SendByUdp(const EndpointLane& lane, uint8_t flags,
                              const lane::EndpointView& reply) {
  ReplyTarget target;
  FillTarget(lane, *reply.frame, target);
  flags |= wire::kEndpointFlag;
  has_urgent_output_ = true;
  outbox_.AddReply(target.client,
                   {.flags = flags,
                    .request_id = target.request_id,
                    .epoch = target.epoch,
                    .version = target.version},
                   reply.results, reply.payload);
  if (lane.accepted.route == nullptr) return;
  const RouteState route = lane.accepted.route->Load();
  // The route now has the token of another allocation.
  if (route.generation != lane.accepted.route_generation) return;
  const uint64_t secret = wire::DeriveForwardSecret(route.GetToken());
  AddRelayRequest(outbox_, MakeEndpointTarget(target.allocation_id, route, secret), target, flags,
                  reply.results, reply.payload);
}

[[gnu::noinline]] void EndpointLanes::HoldReply(EndpointLane& lane, uint8_t flags,
                                                const lane::EndpointView& reply,
                                                bool was_returned) {
  if (held_byte_count_ >= kMaxHeldReplyBytes) return SendByUdp(lane, flags, reply);
  if (lane.held_replies == nullptr)
    lane.held_replies = std::make_unique<HeldReplies>(held_byte_count_);
  if (was_returned) {
    lane.held_replies->AddReturnedReply(flags, reply);
  } else {
    lane.held_replies->AddReply(flags, reply);
    WriteBacklog(lane);
  }
  if (lane.held_replies != nullptr && retry_time_ == TimePoint::max()) ScheduleRetry(Clock::now());
}

size_t EndpointLanes::WriteBacklog(EndpointLane& lane) {
  const size_t count = lane.held_replies->WriteBacklog(lane.writer);
  needs_flush_ |= count > 0;
  if (lane.held_replies->empty()) lane.held_replies.reset();
  return count;
}

void EndpointLanes::ScheduleRetry(TimePoint now) {
  // A client that has stopped makes the switch return each reply again.
  const bool has_persisted = now < last_retry_time_ + kMaxReplyRetryDelay;
  retry_delay_ = std::clamp(has_persisted ? 2 * retry_delay_ : Duration::zero(),
                            kMinReplyRetryDelay, kMaxReplyRetryDelay);
  retry_time_ = now + retry_delay_;
  // With a margin for the polling clock.
  socket_.ScheduleWakeup(retry_time_ + std::chrono::microseconds(10));
}

[[gnu::noinline]] void EndpointLanes::RetryHeldReplies() {
  retry_time_ = TimePoint::max();
  last_retry_time_ = Clock::now();
  has_urgent_output_ = true;
  for (const std::unique_ptr<EndpointLane>& lane : lanes_) {
    if (lane->held_replies == nullptr) continue;
    const bool had_backlog = lane->held_replies->backlog_size() > 0;
    const bool has_delivered = lane->held_replies->StartRounds(lane->writer);
    const size_t written_count = WriteBacklog(*lane);
    if (has_delivered || (had_backlog && written_count > 0)) retry_delay_ = {};
  }
  if (held_byte_count_ > 0) ScheduleRetry(last_retry_time_);
}

void EndpointLanes::Close() {
  for (const std::unique_ptr<EndpointLane>& lane : lanes_) AbandonLane(*lane);
}

}  // namespace capsule::client
