// The state of a Channel. channel_send.cc submits and sends, channel_receive.cc handles replies,
// channel_refusal.cc the answers that complete nothing, channel_retransmit.cc silence, and
// channel_bypass.cc the capsules that skip the switch.
//
// A capsule is in a batch, then in a SentDatagram, and then completed or, after a refusal, parked.
// Each stay in a SentDatagram is an attempt. A retransmission repeats the datagram's sender ID and
// sequence number, to the same switch, so all the copies of an attempt execute at most once.
// Invariant: unless it is idempotent, a capsule starts another attempt only after the switch has
// stated that no copy of the last one was or will be executed. An idempotent one that writes
// memory neither starts another attempt nor completes with a reply while a copy can still execute,
// unless it bypasses the switch.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "base/fork.h"
#include "base/indexed_pool.h"
#include "capsule/channel.h"
#include "client/bypass_queue.h"
#include "client/capsule_slot.h"
#include "client/destination.h"
#include "client/one_way_samples.h"
#include "client/parked_capsules.h"
#include "client/reply_arena.h"
#include "client/sent_datagrams.h"
#include "client/staged_send.h"
#include "port/socket.h"
#include "wire/reader.h"
#include "wire/reassembler.h"

namespace capsule {

class alignas(64) Channel::Impl {
 public:
  using CapsuleSlot = client::CapsuleSlot;
  using Destination = client::Destination;
  using SentDatagram = client::SentDatagram;

  Impl(const ChannelOptions& options, std::unique_ptr<port::Socket> socket);

  // Whether a capsule for `route` must be refused.
  bool IsFull(const client::Route& route) {
    return (slots_.used_count() > options_.max_pending / 2 && IsPendingLimitReached(route)) ||
           (blocked_count_ > 0 && IsBatchFull(route));
  }
  // Returns the index of the slot.
  uint32_t Submit(client::Route& route, const Program& program, const Request& request);
  void Flush();
  std::span<const Completion> Poll(Duration timeout);
  Completion Call(client::Route& route, const Program& program, const Request& request);
  // May be early. TimePoint::max() when there is none.
  TimePoint GetNextDeadline() const { return std::min(next_batch_deadline_, next_timer_deadline_); }

  bool IsInherited() const { return owner_.IsInherited(); }
  // All that a forked child uses. The rest is the parent's, and may be in the middle of a change.
  struct InheritedCompletions {
    std::vector<Completion> pending;
    std::vector<Completion> delivered;
  };
  InheritedCompletions& inherited() { return inherited_; }
  bool SubmitInChild(const Request& request);

  bool HasOpenBatch() const { return next_batch_deadline_ != TimePoint::max(); }
  size_t EstimateDatagramBytes() const {
    constexpr size_t kTypicalRecordBytes = 112;
    return kTypicalRecordBytes + last_program_bytes_;
  }
  bool HasCompletions() const { return completed_count_ > 0; }
  size_t pending_count() const { return slots_.used_count(); }
  const ChannelCounters& counters() const { return counters_; }
  port::Socket& socket() const { return *socket_; }
  std::chrono::milliseconds timeout() const { return options_.timeout; }

 private:
  using SlotIndexes = absl::InlinedVector<uint32_t, SentDatagram::kMaxCapsuleCount>;

  // channel.cc

  // Does the sends, receives and timers that are due at `now`.
  void RunDueWork(TimePoint now);
  // For the first Poll after kSenderIdIdleTimeout without one. Waits for the sender IDs of capsules
  // that expect no reply, because the next Poll may again come too late to use them.
  void ResumeAfterIdleness(TimePoint start_time);
  // Keeps the replies that a Call or a Flush has received for the next Poll.
  void RetainReplies() {
    has_retained_replies_ = completed_count_ > 0;
    retained_arena_end_ = arena_.end();
  }
  void FreeDeliveredReplies() {
    has_retained_replies_ ? arena_.Truncate(retained_arena_end_) : arena_.Clear();
  }
  // Waits for the completion of a slot, and removes it from completions_. It is not before
  // `position`.
  Completion TakeCompletion(uint32_t slot_index, size_t position);
  // Frees the slot of `completion`, which the caller is about to get. Returns false instead if its
  // epoch is lost and it may bypass the switch. StartBypass must follow then.
  bool Deliver(uint32_t slot_index, Completion& completion);

  // channel_send.cc

  // A switch that does not answer gets no slot beyond half of max_pending.
  bool IsPendingLimitReached(const client::Route& route);
  bool IsBatchFull(const client::Route& route);
  // Returns false if the arguments or the payload exceed their limits.
  bool ExtendSlot(CapsuleSlot& slot, const Request& request);
  // Queues the next attempt of a capsule, or completes or parks it. Sends nothing.
  void Dispatch(uint32_t slot_index);
  void SendFullBatch(Destination& destination);
  void SetBatchDeadline(Destination& destination, TimePoint deadline);
  // Sends each batch whose deadline is not after `limit`.
  void SendBatches(TimePoint limit, TimePoint now) {
    if (next_batch_deadline_ <= limit) SendDueBatches(limit, now);
  }
  void SendDueBatches(TimePoint limit, TimePoint now);
  // Sends as much of the batch as the window allows, and leaves the rest blocked.
  void SendBatch(Destination& destination, client::StagedSend& send, TimePoint now);
  bool HasRingBacklog(Address address) const;
  struct EncodedDatagram {
    // Empty if every capsule was cancelled.
    std::span<const std::byte> bytes;
    size_t capsule_count;
  };
  // Starts an attempt of as many of `entries` as fit one datagram.
  EncodedDatagram EncodeDatagram(Destination& destination,
                                 std::span<const client::Batch::Entry> entries,
                                 wire::RequestWriter::Storage& storage, TimePoint now);
  // For a capsule that has had an attempt. Returns false if it has completed instead.
  bool PrepareRepeatedAttempt(uint32_t slot_index, TimePoint now);
  void CompleteOneWay(uint32_t slot_index, TimePoint now);
  uint32_t TrackDatagram(Destination& destination, uint64_t sequence, TimePoint now);
  void SetBlocked(Destination& destination, bool is_blocked, TimePoint now);

  // channel_receive.cc

  void ReceiveReplies(TimePoint now);
  // Precedes a send. Nothing else need read the answers to capsules that await no reply, and
  // without them further ones would be refused too.
  void ReceiveOneWayAnswers(TimePoint now) {
    if (now < one_way_check_time_) [[likely]] {
      return;
    }
    one_way_check_time_ = now + kOneWayCheckInterval;
    // The caller then polls anyway, and its event loop must find the replies in the socket.
    if (sent_.size() > sender_id_request_count_ || AwaitsBypassReply()) return;
    const uint32_t earlier_count = completed_count_;
    ReceiveReplies(now);
    if (completed_count_ > earlier_count) RetainReplies();
  }
  void PrefetchSlots(const wire::Datagram& datagram);
  void HandleDatagram(const wire::Datagram& datagram, TimePoint now);
  // `source` is a packed address.
  void HandleReply(const wire::ReplyView& reply, Word source, TimePoint now);
  // A reply with `flags` ends the attempt of a capsule.
  void EndAnsweredAttempt(CapsuleSlot& slot, uint8_t flags, TimePoint now) {
    const uint32_t index = std::exchange(slot.datagram_index, CapsuleSlot::kNotWaiting);
    SentDatagram& datagram = sent_[index];
    RecordAnswer(datagram, flags, now);
    datagram.reply_flags |= flags;
    if (--datagram.waiting_count == 0) RemoveAnsweredDatagram(index, now);
  }
  static void RecordAnswer(const SentDatagram& datagram, uint8_t flags, TimePoint now) {
    const bool is_resent = (flags & wire::kResentFlag) != 0;
    datagram.destination->RecordAnswer(
        is_resent ? datagram.last_send_time : datagram.first_send_time, now);
  }
  // Ends the attempt of a capsule without learning anything about the path.
  void AbandonAttempt(CapsuleSlot& slot);
  // Updates the timer and the window.
  void RemoveAnsweredDatagram(uint32_t index, TimePoint now);
  void RemoveDatagram(uint32_t index);
  // Stops counting the datagram against the window.
  void EndFlight(SentDatagram& datagram);
  // The caller sets the outcome and the fields that come from the reply.
  Completion& AddCompletion(uint32_t slot_index, const CapsuleSlot& slot);
  void CompleteWithoutReply(uint32_t slot_index, Outcome outcome);

  // channel_refusal.cc

  // For any reply but one that says that the latest attempt was executed. Returns whether it
  // completes the capsule.
  bool HandleRefusalOrEarlierReply(uint32_t slot_index, const wire::ReplyView& reply, Word source,
                                   TimePoint now);
  void HandleRefusal(uint32_t slot_index, const wire::ReplyView& reply, Address source);
  // For a refusal that no capsule awaits.
  void HandleOneWayRefusal(const wire::ReplyView& reply, Word source);
  void HandleUnknownSender(uint32_t datagram_index, const wire::ReplyView& reply, TimePoint now);
  void AdoptSenderId(Destination& destination, uint64_t sender_id);
  // Schedules another attempt of a capsule that was not executed.
  void Park(uint32_t slot_index, bool may_resend_at_once = false, bool is_first_denial = false);
  // Returns its work, in capsules.
  size_t ResendParked(TimePoint now);

  // channel_bypass.cc

  bool AwaitsBypassReply();
  bool ShouldBypass(const CapsuleSlot& slot);
  // When ShouldBypass becomes true, unless the switch answers first.
  TimePoint GetBypassTime(const CapsuleSlot& slot);
  // Queues the capsule for its endpoint, or completes it. Sends nothing.
  void StartBypass(uint32_t slot_index);
  // Does the first sends, and the retransmissions and timeouts that are due.
  void SendBypasses(TimePoint now);
  // Returns false if `buffer` is full.
  bool AppendBypass(const client::BypassQueue::Entry& entry, wire::SendBuffer& buffer);
  // Returns whether it consumed the next record of `reader`.
  bool AnswerClockQuery(wire::RecordReader& reader, Address source);
  TimePoint GetBypassDeadline() const {
    if (bypass_ == nullptr) return TimePoint::max();
    return bypass_->unsent_count > 0 ? TimePoint() : bypass_->check_time;
  }

  // channel_retransmit.cc

  void RunTimers(TimePoint now);
  // Returns its work, in capsules.
  size_t CheckOverdueDatagram(uint32_t index, TimePoint now);
  void ParkBlockedCapsules(Destination& destination, size_t max_count, TimePoint now);
  // The switch has the datagram, and replies to other overdue ones still arrive.
  bool IsQueuedAtEndpoint(const SentDatagram& datagram, TimePoint now) const;
  // Returns whether the capsule keeps waiting in its datagram.
  bool CheckOverdueCapsule(uint32_t slot_index, TimePoint now);
  void Retransmit(uint32_t index, TimePoint now);
  SlotIndexes ListWaitingSlots(uint32_t datagram_index);
  Duration GetRetransmissionTimeout(const Destination& destination) const {
    return std::min(destination.timer.timeout(), Duration(options_.timeout) / 4);
  }
  // When a switch that answers nothing counts as silent, instead of slow.
  TimePoint GetSilenceDeadline(const Destination& destination) const;
  void ScheduleTimers(TimePoint deadline) {
    next_timer_deadline_ = std::min(next_timer_deadline_, deadline);
  }
  void ScheduleTimers(Destination& destination, TimePoint deadline) {
    if (!std::exchange(destination.is_timed, true)) timed_destinations_.push_back(&destination);
    ScheduleTimers(deadline);
  }

  // A Poll that finds nothing reads only this cache line.
  const std::unique_ptr<port::Socket> socket_;
  // No open batch, and no timer or parked capsule, has an earlier deadline.
  TimePoint next_batch_deadline_ = TimePoint::max();
  TimePoint next_timer_deadline_ = TimePoint::max();
  TimePoint last_poll_time_ = Clock::now();
  // The first completed_count_ entries of completed_slots_ and completions_ have not been returned
  // to the caller. Entries are reused, because zeroing a new one costs as much as filling it.
  uint32_t completed_count_ = 0;
  // Of destinations.
  uint32_t blocked_count_ = 0;
  uint16_t last_program_bytes_ = 0;
  // delivered_completions_ has been used more recently than completions_.
  bool has_delivered_ = false;
  bool has_retained_replies_ = false;

  const ChannelOptions options_;
  // XORed into each request ID, so that replies to an earlier socket on the same port do not match.
  const uint64_t request_id_mask_;
  ChannelCounters counters_;
  uint32_t last_generation_ = 0;
  // TimePoint::max() until a capsule has been sent without awaiting a reply.
  TimePoint one_way_check_time_ = TimePoint::max();
  // Null until then.
  std::unique_ptr<client::OneWaySamples> one_way_samples_;

  // A list that includes every destination whose batch is neither empty nor blocked.
  Destination* first_open_ = nullptr;
  absl::InlinedVector<uint32_t, 4> completed_slots_;
  std::vector<Completion> completions_;
  // Returned by the last Poll.
  std::vector<Completion> delivered_completions_;

  IndexedPool<CapsuleSlot> slots_;
  client::SentDatagrams sent_;
  // Null until a capsule bypasses its switch.
  std::unique_ptr<client::BypassQueue> bypass_;
  client::ParkedCapsules parked_;
  client::ReplyArena arena_;
  client::DestinationTable destinations_;

  // With has_retained_replies_, the completions that wait for the next Poll point below it.
  client::ReplyArena::Position retained_arena_end_;
  IndexedPool<client::SlotExtension> extensions_;
  // Includes every destination that is blocked, or has a datagram that is not overdue.
  std::vector<Destination*> timed_destinations_;
  // The datagrams that ask for a sender ID, and until when Flush waits for their answers.
  uint32_t sender_id_request_count_ = 0;
  TimePoint sender_id_deadline_;
  // Of the last such datagram with a capsule that expects no reply.
  TimePoint one_way_request_time_;
  // Of the last reply to an original that had been retransmitted or executed anew.
  TimePoint late_reply_time_;
  // Of the last reply that an endpoint sent both directly and through the switch.
  Destination* relay_destination_ = nullptr;
  uint64_t relayed_request_id_ = 0;
  // A relayed reply to a retransmission can overtake the endpoint's direct reply to the first copy.
  // If that still arrives, the window was reduced for no loss, and is restored.
  struct SuspectedLoss {
    Destination* destination = nullptr;
    uint64_t request_id = 0;
    client::CongestionWindow earlier_window;
    TimePoint expiry_time;
  };
  SuspectedLoss suspected_loss_;
  // Null until a fragment arrives.
  std::unique_ptr<wire::Reassembler> reassembler_;
  const ProcessOwner owner_;
  InheritedCompletions inherited_;
  // Scratch space.
  std::vector<client::ParkedCapsules::Entry> due_entries_;
};

}  // namespace capsule
