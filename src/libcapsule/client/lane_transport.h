// Sends a channel's capsules through lanes to the switches on this host. See docs/lanes.md.
//
// A lane loses nothing, so an attempt is written once. It has not been executed only if the switch
// refuses it, or closes the lane before it. One timer for all attempts finds those that stay
// unanswered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/polling_clock.h"
#include "client/dispatcher.h"
#include "client/flow.h"
#include "lane/frames.h"
#include "port/socket.h"

namespace capsule::client {

// Where the programs are in the memory of one lane.
class ProgramSegments {
 public:
  // Copies the program into the lane if it is new. May return lane::kInlineProgram.
  uint8_t GetSegment(const Program& program, lane::TenantLane& tenant_lane) {
    const uint64_t entry = recent_[program.id() % recent_.size()];
    return entry >> kSegmentBits == program.id() ? entry : AddSegment(program, tenant_lane);
  }
  const void* GetLastRecentEntry() const { return &recent_.back(); }

 private:
  static constexpr int kSegmentBits = 8;

  uint8_t AddSegment(const Program& program, lane::TenantLane& tenant_lane);

  // A direct-mapped cache of program IDs, each above its segment index.
  std::array<uint64_t, 8> recent_{};
  absl::flat_hash_map<uint64_t, uint8_t> segments_;
};

struct ChannelLane : port::Lane {
  ChannelLane(port::LaneConnection connection, uint8_t index)
      : Lane(std::move(connection)), index(index) {}

  void PrefetchFields() const { PrefetchRange(this, segments.GetLastRecentEntry()); }

  // For CapsuleSlot::lane_index.
  const uint8_t index;
  // False while `backlog` has capsules, and once the lane is closing.
  bool is_writable = true;
  bool is_closing = false;
  uint32_t unsignaled_count = 0;
  // The written capsules that expect no reply. They count as sent once the lane has proved to be
  // open after the write.
  HotVector<uint32_t> one_way_slots;
  ProgramSegments segments;
  // The capsules that wait for room in the ring, and when it last had some.
  std::deque<uint32_t> backlog;
  TimePoint progress_time;
  // As of the last RecordAnswers: the sum of the frames that were read and released, and about
  // when that last rose.
  uint32_t answer_count = 0;
  TimePoint answer_time;
  // Of the last RecordAnswers that found its link silent.
  TimePoint link_overdue_time;
};

class LaneTransport {
 public:
  // The references must outlive this object.
  LaneTransport(PendingCapsules& capsules, FlowTable& flows, Dispatcher& dispatcher,
                port::Socket& socket)
      : capsules_(capsules), socket_(socket), flows_(flows), dispatcher_(dispatcher) {}

  // ---- Sending ----

  // Starts the first attempt of a capsule if that needs nothing but a write. Its flow must be up to
  // date, and `contents` must equal those of the slot.
  bool WriteNewCapsule(uint32_t slot_index, const CapsuleContents& contents) {
    CapsuleSlot& slot = capsules_[slot_index];
    ChannelLane* const lane = slot.flow->lane;
    if (lane == nullptr || !lane->is_writable ||
        (slot.flow->forwards_need_udp && slot.program->can_forward()) || !lane->writer.HasRoom()) {
      return false;
    }
    const TimePoint now = ReadCoarseClock();
    WriteAttempt(*lane, slot_index, contents, now);
    if (lane->unsignaled_count >= capsules_.options().max_batch) [[unlikely]] {
      Flush(now);
    }
    return true;
  }
  // Writes or queues an attempt. Returns false if it must go by UDP, and then asks for a lane now
  // and again. Its flow must be up to date.
  bool SendAttempt(uint32_t slot_index) {
    Flow& flow = *capsules_[slot_index].flow;
    if (flow.lane == nullptr && --flow.lane_request_countdown > 0) return false;
    return SendAttemptSlowly(slot_index);
  }
  bool NeedsFlush() const { return needs_flush_; }
  // Wakes the switches that have new frames, and completes the capsules that expect no reply.
  void Flush(TimePoint now) {
    if (!needs_flush_) return;
    lane::FenceRings();
    FlushAfterFence(now);
  }
  // Requires lane::FenceRings after the last write.
  void FlushAfterFence(TimePoint now);
  // Whether capsules may stay unsent if the caller never polls: they are in a lane that is closing,
  // or expect no reply and wait for room.
  bool HasStrandedCapsules() const { return closing_count_ > 0 || has_one_way_backlog_; }

  // ---- Receiving ----

  // Takes the offers of the socket's last receive.
  void HandleOffers(TimePoint now);
  // Calls handle_reply(reply, lane) for each reply in the lanes, with a copy in the arena.
  template <typename Function>
  void Receive(Function handle_reply);

  // The methods for a slot require CapsuleSlot::Stage::kInLane.

  Attempt GetAttempt(const CapsuleSlot& slot, TimePoint now) const;
  void EndAttempt(CapsuleSlot& slot) {
    slot.progress.stage = CapsuleSlot::Stage::kNotWaiting;
    --attempt_count_;
    old_attempt_count_ -= slot.check_number != check_number_ ? 1 : 0;
  }
  // Ends an attempt that the switch has not executed and never will, as if it had not been sent.
  void CancelAttempt(CapsuleSlot& slot);
  // The switch has refused the attempt with ReplyStatus::kNeedsUdp.
  void HandleUdpRequest(uint32_t slot_index, TimePoint now);
  bool HasAttempts() const { return attempt_count_ > 0; }

  // ---- Timers ----

  // Checks about `max_count` overdue capsules.
  void RunTimers(size_t max_count, TimePoint now);
  TimePoint GetNextDeadline() const { return backlog_time_; }
  // When RunTimers must look for unanswered attempts. It is not part of PendingCapsules::work_time,
  // so that a check without any need not touch the other parts of the channel.
  TimePoint check_time() const { return check_time_; }
  // Returns false if a check is due and needs RunTimers.
  bool PassCheck(TimePoint now) {
    if (now < check_time_) [[likely]] {
      return true;
    }
    if (old_attempt_count_ > 0) return false;
    if (socket_.lanes().has_relayed_lanes()) RecordAnswers(now);
    FinishCheck(now);
    return true;
  }

  // The one that most capsules use. May be null.
  const ChannelLane* newest_lane() const { return newest_lane_; }
  void PrefetchFields() const { PrefetchRange(this, &check_time_); }

 private:
  // As CapsuleSlot::lane_index, once the lane is gone: the switch has handled the attempt, or has
  // ended without saying so.
  static constexpr uint8_t kClosedLaneIndex = 254;
  static constexpr uint8_t kFailedLaneIndex = 255;
  static_assert(port::LaneSet::kMaxLaneCount < kClosedLaneIndex);

  // A switch stops reading a lane somewhat after this many chunks of replies, each with a frame.
  static constexpr uint32_t kFullRingChunkCount = lane::kChunkCount / 2;

  void WriteAttempt(ChannelLane& lane, uint32_t slot_index, const CapsuleContents& contents,
                    TimePoint now);
  bool SendAttemptSlowly(uint32_t slot_index);
  // Sets flow.lane, or asks its switch for a lane.
  void FindLane(Flow& flow, const Program& program);
  // Also for a repeated attempt. Requires room in the ring.
  void WriteQueuedAttempt(ChannelLane& lane, uint32_t slot_index, TimePoint now);
  // Dispatches a capsule whose frame the switch has not executed and never will.
  void TakeBackAttempt(uint32_t slot_index);
  void CompleteOneWayCapsules(ChannelLane& lane, TimePoint now);
  // If the replies from `reader` on have filled their ring, only the caller has held up the unread
  // capsules. Must precede the release of those replies.
  void RestartBlockedTimeouts(ChannelLane& lane, lane::RingReader reader);
  // Each step of a change of relay waits for a poll, so the time since the last check does not
  // count.
  void PostponeTimeouts(const ChannelLane& lane, TimePoint now);
  void MarkClosing(ChannelLane& lane);
  void AddLanes();
  // `first_unread_number` is from the close frame, if there is one. Destroys the lane.
  void RemoveLane(ChannelLane& lane, std::optional<lane::RingPosition> close_position);
  void RemoveLaneAtFrame(ChannelLane& lane, lane::FrameHeader header);
  void StartChecks(TimePoint now);
  // Notes which lanes have had an answer or a relay event since the last call.
  void RecordAnswers(TimePoint now);
  void CheckAttempts(size_t max_count, TimePoint now);
  void FinishCheck(TimePoint now);
  void SendBacklog(ChannelLane& lane, size_t max_parked_count, TimePoint now);

  PendingCapsules& capsules_;
  port::Socket& socket_;
  bool needs_flush_ = false;
  // Counts the checks. An attempt is old once a check has begun after it, and a check visits the
  // slots only if one was old before it.
  uint8_t check_number_ = 0;
  uint32_t attempt_count_ = 0;
  uint32_t old_attempt_count_ = 0;
  // Of the slot that the present check visits next. 0 between checks.
  uint32_t check_index_ = 0;
  const ChannelLane* newest_lane_ = nullptr;
  TimePoint check_time_ = TimePoint::max();

  // Of the last StartChecks.
  TimePoint check_start_time_;
  TimePoint backlog_time_ = TimePoint::max();
  FlowTable& flows_;
  Dispatcher& dispatcher_;
  // By ChannelLane::index. Null where one has been removed.
  std::vector<std::unique_ptr<ChannelLane>> lanes_;
  uint32_t closing_count_ = 0;
  bool has_one_way_backlog_ = false;
  // The request ID of the latest request for a lane, by the packed address of the switch.
  absl::flat_hash_map<Word, uint64_t> request_secrets_;
  // A lane belongs to one tenant. Those after the first use UDP, where one send carries the
  // capsules of all.
  std::optional<uint32_t> tenant_id_;
};

inline void LaneTransport::WriteAttempt(ChannelLane& lane, uint32_t slot_index,
                                        const CapsuleContents& contents, TimePoint now) {
  CapsuleSlot& slot = capsules_[slot_index];
  const CapsuleSlot::Options options = slot.options;
  const uint32_t attempt_count = slot.GetAttemptCountAfter(1);
  slot.progress.attempt_count = attempt_count;
  slot.progress.stage = CapsuleSlot::Stage::kInLane;
  slot.RecordStartTime(now);
  slot.attempt_time = CompactTime(now);
  slot.attempt_index = lane.writer.write_count();
  slot.lane_index = lane.index;
  slot.check_number = check_number_;
  const Program& program = *slot.program;
  const uint8_t segment = lane.segments.GetSegment(program, *lane.tenant_lane);
  lane::WriteCapsule(lane.writer,
                     (options.trace ? wire::kTraceFlag : 0) |
                         (options.is_background ? lane::kBackgroundFlag : 0) |
                         (options.retry_on_throttle ? lane::kPriorityFlag : 0) |
                         (options.expect_reply ? 0 : lane::kOneWayFlag),
                     capsules_.MaskRequestId(slot.GetRequestId(slot_index, attempt_count)),
                     slot.flow->target, segment, contents.arguments, contents.payload,
                     segment == lane::kInlineProgram ? program.bytes() : std::span<std::byte>());
  lane.RecordFrameSize(lane::kFrameWords<lane::CapsuleFrame> + contents.arguments.size(),
                       contents.payload.size());
  // The next write reads the line after its frame.
  Prefetch(lane.writer.GetFrame() + lane.frame_line_count * lane::kLineWords);
  if (!options.expect_reply) lane.one_way_slots.push_back(slot_index);
  ++lane.unsignaled_count;
  ++attempt_count_;
  ++capsules_.counters().sent;
  needs_flush_ = true;
  if (check_time_ == TimePoint::max()) [[unlikely]] {
    StartChecks(now);
  }
}

template <typename Function>
void LaneTransport::Receive(Function handle_reply) {
  // Bounds one Poll when an endpoint or one-way capsules flood the lane.
  constexpr uint32_t kMaxFrameCount = lane::kRingLines;
  port::LaneSet& lane_set = socket_.lanes();
  if (lane_set.has_changes()) [[unlikely]] {
    AddLanes();
  }
  // Backward, because a lane may be removed.
  for (size_t index = lane_set.lanes().size(); index-- > 0;) {
    auto& lane = static_cast<ChannelLane&>(*lane_set.lanes()[index]);
    const lane::RingReader first_reader = lane.reader;
    for (uint32_t count = 0;; ++count) {
      const lane::FrameHeader header = lane.reader.LoadHeader();
      if (!lane.reader.IsFrame(header) || count == kMaxFrameCount) {
        if (count >= kFullRingChunkCount) [[unlikely]] {
          RestartBlockedTimeouts(lane, first_reader);
        }
        lane.reader.Release();
        if (lane.is_disconnected) RemoveLane(lane, /*close_position=*/std::nullopt);
        break;
      }
      const std::optional<wire::ReplyView> reply = lane::ParseReply(header, lane.reader.frame());
      if (!reply) [[unlikely]] {
        RemoveLaneAtFrame(lane, header);
        break;
      }
      Prefetch(lane.reader.GetNextFrame(header));
      handle_reply(capsules_.arena().AddReply(*reply), lane);
      lane.reader.Consume(header);
    }
  }
}

inline void LaneTransport::FlushAfterFence(TimePoint now) {
  needs_flush_ = false;
  socket_.RecordLaneSend(now);
  for (port::Lane* base : socket_.lanes().lanes()) {
    auto& lane = static_cast<ChannelLane&>(*base);
    if (std::exchange(lane.unsignaled_count, 0) == 0) continue;
    ++capsules_.counters().batches;
    port::LaneSet::WakeSwitch(lane);
    if (lane.writer.IsClosing()) [[unlikely]] {
      MarkClosing(lane);
    } else if (!lane.one_way_slots.empty()) {
      CompleteOneWayCapsules(lane, now);
    }
  }
}

}  // namespace capsule::client
