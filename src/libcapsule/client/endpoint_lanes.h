// An endpoint's lanes: forwards arrive in them, and replies return through their switch. A lane
// loses and repeats nothing, so it needs neither a replay filter nor stored replies.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "capsule/endpoint.h"
#include "client/held_replies.h"
#include "client/route.h"
#include "lane/frames.h"
#include "port/socket.h"
#include "wire/outbox.h"

namespace capsule::client {

// What a lane's forwards need of an accepted allocation.
struct AcceptedRoute {
  const Route* route = nullptr;
  uint32_t route_generation = 0;
  uint64_t tag = 0;
  // Changes if the ID has been removed and accepted again, perhaps for another fleet.
  uint32_t acceptance_number = 0;
};

// In ReplyTarget::flags: the forward came in a lane.
inline constexpr uint8_t kLaneTargetFlag = 128;

class EndpointLanes {
 public:
  // The references must outlive this object. `outbox` gets the replies that no lane can carry.
  EndpointLanes(port::Socket& socket, wire::Outbox& outbox, EndpointCounters& counters)
      : socket_(socket), counters_(counters), outbox_(outbox) {}

  // Adds the lanes that have been set up, and closes those for whose allocation
  // `find_route(allocation_id)` returns nothing.
  void UpdateLanes(absl::FunctionRef<std::optional<AcceptedRoute>(AllocationId)> find_route);

  // Fills `add_forward()` for each forward, except for ReplyTarget::receive_number. The views are
  // valid until the next call. Returns whether it has stopped at its limit.
  template <typename Function>
  bool Receive(Function add_forward, TimePoint now);

  // Returns false if the lane of `target`, which has kLaneTargetFlag, is gone.
  bool SendReply(const ReplyTarget& target, uint8_t flags, std::span<const Word> results,
                 std::span<const std::byte> payload);
  // Answers in the lane that `challenge` names. Returns the answer instead if this endpoint lacks
  // that lane, or the lane has no room.
  std::optional<lane::AddressProof::Words> AnswerChallenge(const lane::AddressChallenge& challenge,
                                                           const wire::Token& token);
  bool NeedsFlush() const { return needs_flush_; }
  // Wakes the switches that have new replies. Requires lane::FenceRings after the last of those.
  void FlushAfterFence();
  bool IsRetryDue(TimePoint now) const { return retry_time_ <= now; }
  // Whether Receive has sent a reply again or a proof, which must not wait for the caller's Flush.
  bool TakeUrgentOutput() { return has_urgent_output_ && std::exchange(has_urgent_output_, false); }
  // Passes the replies that no switch will deliver to the outbox. Requires a flush before it.
  void Close();

  // For the steps of client::PrefetchInput.
  const void* GetLastHotField() const { return &held_byte_count_; }
  static void PrefetchLane(const port::Lane& lane) {
    Prefetch(&static_cast<const EndpointLane&>(lane).has_ended);
    lane.writer.PrefetchControl();
  }
  void PrefetchRoute() const { Prefetch(lanes_.front()->accepted.route); }

 private:
  struct EndpointLane : port::Lane {
    using Lane::Lane;

    AcceptedRoute accepted;
    // Unique in the endpoint.
    uint32_t number = 0;
    // It has had its last frame, and stays mapped for the views of its forwards.
    bool has_ended = false;
    // Null while there is none, as after the end.
    std::unique_ptr<HeldReplies> held_replies;
  };

  static void FillTarget(const EndpointLane& lane, const lane::EndpointFrame& frame,
                         ReplyTarget& target);
  static void FillForward(const EndpointLane& lane, const lane::EndpointView& view,
                          Forward& forward);
  // Null if it is gone.
  EndpointLane* FindLane(uint32_t number) const;
  // For any frame but a valid forward.
  void HandleOtherFrame(EndpointLane& lane, lane::FrameHeader header);
  void EndLane(EndpointLane& lane);
  // Ends a lane that may have had no close frame, and drops its forwards. Each reply that the
  // switch has returned or may not have handled goes by UDP. A channel ignores a second copy.
  void AbandonLane(EndpointLane& lane);
  // Sends the replies with frame numbers from `first_number` on by UDP. `start` is not after it.
  void ResendReplies(EndpointLane& lane, lane::RingPosition start, uint32_t first_number);
  void RemoveEndedLanes();
  void ScheduleRetry(TimePoint now);
  void HoldReply(EndpointLane& lane, uint8_t flags, const lane::EndpointView& reply,
                 bool was_returned);
  // Returns the number of replies.
  size_t WriteBacklog(EndpointLane& lane);
  // Straight to the client, and through the lane's switch in case the client is behind a NAT.
  void SendByUdp(const EndpointLane& lane, uint8_t flags, const lane::EndpointView& reply);
  // Follows the read of the lanes, which may have returned replies of the last round.
  void RetryIfDue(TimePoint now) {
    if (IsRetryDue(now)) [[unlikely]] {
      RetryHeldReplies();
    }
  }
  void RetryHeldReplies();

  port::Socket& socket_;
  EndpointCounters& counters_;
  bool needs_flush_ = false;
  bool has_urgent_output_ = false;
  bool has_ended_lanes_ = false;
  TimePoint retry_time_ = TimePoint::max();
  // Where Receive starts, so that its limit starves no lane.
  uint32_t first_index_ = 0;
  uint32_t last_lane_number_ = 0;
  absl::InlinedVector<std::unique_ptr<EndpointLane>, 2> lanes_;

  wire::Outbox& outbox_;
  size_t held_byte_count_ = 0;
  Duration retry_delay_{};
  TimePoint last_retry_time_;
};

inline void EndpointLanes::FillTarget(const EndpointLane& lane, const lane::EndpointFrame& frame,
                                      ReplyTarget& target) {
  const Address switch_address = wire::UnpackAddress(lane.key.switch_address);
  target.client = wire::UnpackAddress(frame.client);
  target.request_id = frame.request_id;
  target.allocation_id = lane.key.allocation_id;
  target.epoch = frame.epoch;
  target.version = frame.version;
  target.answer_index = frame.client >> lane::kClientLaneShift;
  target.answer_generation = lane.number;
  target.switch_ip = switch_address.ip;
  target.switch_port = switch_address.port;
  target.flags = kLaneTargetFlag;
}

inline void EndpointLanes::FillForward(const EndpointLane& lane, const lane::EndpointView& view,
                                       Forward& forward) {
  FillTarget(lane, *view.frame, forward.target);
  forward.tag = lane.accepted.tag;
  forward.arguments = view.arguments;
  forward.words = view.results;
  forward.payload = {reinterpret_cast<const char*>(view.payload.data()), view.payload.size()};
  forward.bypassed = false;
}

template <typename Function>
bool EndpointLanes::Receive(Function add_forward, TimePoint now) {
  // The chunks stay in use until the next call, which only unread frames cause. So they must not
  // fill a ring.
  constexpr uint32_t kMaxChunkCount = lane::kChunkCount / 4;
  // Later replies are in another chunk.
  constexpr uint32_t kMaxPrefetchedReplyCount = 16;
  if (has_ended_lanes_) [[unlikely]] {
    RemoveEndedLanes();
  }
  uint32_t chunk_count = 0;
  for (size_t count = lanes_.size(), index = first_index_; count > 0; --count, ++index) {
    if (index >= lanes_.size()) index = 0;
    EndpointLane& lane = *lanes_[index];
    lane.reader.Release();
    for (uint32_t forward_count = 0; !lane.has_ended;) {
      const lane::FrameHeader header = lane.reader.LoadHeader();
      if (!lane.reader.IsFrame(header)) {
        if (lane.is_disconnected) AbandonLane(lane);
        break;
      }
      if (chunk_count == kMaxChunkCount) {
        first_index_ = index + 1;
        RetryIfDue(now);
        return true;
      }
      Prefetch(lane.reader.GetNextFrame(header));
      chunk_count += header.next_line() % lane::kChunkLines == 0 ? 1 : 0;
      const auto view =
          lane::ParseEndpointFrame(lane::FrameType::kForward, header, lane.reader.frame());
      if (!view) [[unlikely]] {
        HandleOtherFrame(lane, header);
      } else if (lane.accepted.route->IsCurrent(lane.accepted.route_generation, view->frame->epoch))
          [[likely]] {
        ++counters_.accepted;
        if (forward_count < kMaxPrefetchedReplyCount) lane.PrefetchOutput(forward_count++);
        FillForward(lane, *view, add_forward());
      } else {
        ++counters_.rejected;
      }
      lane.reader.Consume(header);
    }
  }
  RetryIfDue(now);
  return false;
}

inline EndpointLanes::EndpointLane* EndpointLanes::FindLane(uint32_t number) const {
  // The numbers ascend.
  const auto lane = lanes_.size() == 1
                        ? lanes_.begin()
                        : std::ranges::lower_bound(lanes_, number, {}, &EndpointLane::number);
  return lane == lanes_.end() || (*lane)->number != number || (*lane)->has_ended ? nullptr
                                                                                 : lane->get();
}

inline bool EndpointLanes::SendReply(const ReplyTarget& target, uint8_t flags,
                                     std::span<const Word> results,
                                     std::span<const std::byte> payload) {
  EndpointLane* const lane = FindLane(target.answer_generation);
  // The caller of a deferred reply may not receive again, and would not see the close frame.
  if (lane == nullptr || lane->writer.IsClosing()) return false;
  const lane::EndpointFrame fields{0, target.request_id, target.epoch, target.version,
                                   lane::MakeClientWord(target.client, target.answer_index)};
  if (lane->held_replies == nullptr && lane->writer.HasRoom()) [[likely]] {
    lane::WriteEndpointReply(lane->writer, lane::FrameType::kEndpointReply, flags, fields, results,
                             payload);
    lane->RecordFrameSize(lane::kFrameWords<lane::EndpointFrame> + results.size(), payload.size());
    needs_flush_ = true;
  } else {
    const lane::EndpointFrame copy = fields;
    HoldReply(*lane, flags, {&copy, {}, results, payload}, /*was_returned=*/false);
  }
  return true;
}

inline void EndpointLanes::FlushAfterFence() {
  needs_flush_ = false;
  for (port::Lane* lane : socket_.lanes().lanes()) {
    if (lane->writer.HasUnsignaledFrames()) port::LaneSet::WakeSwitch(*lane);
  }
}

}  // namespace capsule::client
