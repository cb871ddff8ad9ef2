// Makes datagrams a reliable transport for a channel's capsules. datagram_send.cc has the batches
// and the window, datagram_receive.cc the answers, and datagram_retransmit.cc the timers.
//
// A capsule is in a batch and then in a SentDatagram. Each stay in a SentDatagram is an attempt. A
// retransmission repeats the datagram's sender ID and sequence number, to the same switch, so all
// the copies of an attempt execute at most once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "client/destination.h"
#include "client/dispatcher.h"
#include "client/sent_datagrams.h"
#include "client/staged_send.h"
#include "port/socket.h"
#include "wire/request_writer.h"

namespace capsule::client {

class DatagramTransport {
 public:
  // The references must outlive this object.
  DatagramTransport(PendingCapsules& capsules, Dispatcher& dispatcher, port::Socket& socket)
      : capsules_(capsules), socket_(socket), dispatcher_(dispatcher) {}

  // ---- datagram_send.cc ----

  // Whether the backlog behind the window of the switch of `flow` has reached its limit.
  bool IsBatchFull(const Flow& flow) { return blocked_count_ > 0 && HasFullBacklog(flow); }
  // Returns the destination if SendFullBatch must follow, and otherwise null.
  Destination* QueueNewCapsule(uint32_t slot_index, Word switch_address);
  void SendFullBatch(Destination& destination, TimePoint now);
  // Unlike a new capsule, it does not wait for max_fill_delay.
  void QueueAttempt(uint32_t slot_index, Word switch_address);
  // Sends each batch whose deadline is not after `limit`.
  void SendBatches(TimePoint limit, TimePoint now) {
    if (next_batch_deadline_ <= limit) SendDueBatches(limit, now);
  }

  // ---- datagram_receive.cc ----

  // The methods for a slot require CapsuleSlot::Stage::kInDatagram. `source` is a packed address.

  Attempt GetAttempt(const CapsuleSlot& slot) { return MakeAttempt(sent_[slot.attempt_index]); }
  // Ends the latest attempt, which the switch has executed or refused.
  void EndAnsweredAttempt(CapsuleSlot& slot, const wire::ReplyHeader& header, Word source,
                          TimePoint now);
  // Ends the attempt without learning anything about the path.
  void AbandonAttempt(CapsuleSlot& slot);
  // The switch has answered the latest attempt with a status from ReplyStatus::kDuplicate on.
  void HandleTransportStatus(const CapsuleSlot& slot, const wire::ReplyView& reply, TimePoint now);
  // For a reply that no capsule awaits.
  void HandleUnawaitedReply(const wire::ReplyView& reply, Word source, TimePoint now);

  // ---- datagram_retransmit.cc ----

  // Checks about `max_count` overdue capsules.
  void RunTimers(size_t max_count, TimePoint now);

  TimePoint next_batch_deadline() const { return next_batch_deadline_; }
  TimePoint GetNextDeadline() const { return std::min(next_batch_deadline_, next_timer_deadline_); }
  bool HasOpenBatch() const { return next_batch_deadline_ != TimePoint::max(); }
  bool HasSentDatagrams() const { return !sent_.empty(); }
  bool AwaitsReply() const { return sent_.size() > sender_id_request_count_; }
  // Until when Flush waits for a sender ID. TimePoint() if no datagram asks for one.
  TimePoint GetFlushDeadline() const {
    return sender_id_request_count_ > 0 ? sender_id_deadline_ : TimePoint();
  }
  // Whether a capsule that expects no reply has asked for a sender ID since `time`, and may still
  // wait for it.
  bool AwaitsOneWaySenderId(TimePoint time) const {
    return one_way_request_time_ >= time && sender_id_request_count_ > 0;
  }

 private:
  using SlotIndexes = absl::InlinedVector<uint32_t, SentDatagram::kMaxCapsuleCount>;

  struct EncodedDatagram {
    // Empty if every capsule was cancelled.
    std::span<const std::byte> bytes;
    size_t capsule_count;
  };

  // A relayed reply to a retransmission can overtake the endpoint's direct reply to the first copy.
  // If that still arrives, the window was reduced for no loss, and is restored.
  struct SuspectedLoss {
    Destination* destination = nullptr;
    uint64_t request_id = 0;
    CongestionWindow earlier_window;
    TimePoint expiry_time;
  };

  bool HasFullBacklog(const Flow& flow);
  void SetBatchDeadline(Destination& destination, TimePoint deadline);
  void SendDueBatches(TimePoint limit, TimePoint now);
  // Sends as much of the batch as the window allows, and leaves the rest blocked.
  void SendBatch(Destination& destination, StagedSend& send, TimePoint now);
  // Removes the first capsules while they have expired or have got a lane.
  void DivertBlockedCapsules(Batch& batch, TimePoint now);
  // Starts an attempt of as many of `entries` as fit one datagram.
  EncodedDatagram EncodeDatagram(Destination& destination, std::span<const Batch::Entry> entries,
                                 wire::RequestWriter::Storage& storage, TimePoint now);
  // Takes several system calls.
  bool ExpectsRelayedLane(const Destination& destination);
  uint32_t TrackDatagram(Destination& destination, uint64_t sequence, TimePoint now);
  void SetBlocked(Destination& destination, bool is_blocked, TimePoint now);

  static Attempt MakeAttempt(const SentDatagram& datagram) {
    return {datagram.first_send_time, datagram.destination->packed_address, datagram.sender_id != 0,
            datagram.is_in_flight,
            datagram.destination->path_delay.IsRemote() ? datagram.destination->silence_start_time
                                                        : TimePoint()};
  }
  static void RecordAnswer(const SentDatagram& datagram, uint8_t flags, TimePoint now) {
    const bool is_resent = (flags & wire::kResentFlag) != 0;
    datagram.destination->RecordAnswer(
        is_resent ? datagram.last_send_time : datagram.first_send_time, now);
  }
  // For a reply that an endpoint has sent both directly and through the switch.
  void RecordRelayTrial(Destination& destination, const wire::ReplyHeader& header, Word source,
                        TimePoint now);
  // Updates the timer and the window.
  void RemoveAnsweredDatagram(uint32_t index, TimePoint now);
  void RemoveDatagram(uint32_t index);
  // Stops counting the datagram against the window.
  void EndFlight(SentDatagram& datagram);
  void HandleUnknownSender(uint32_t datagram_index, const wire::ReplyView& reply, TimePoint now);
  void AdoptSenderId(Destination& destination, uint64_t sender_id);

  // Returns its work, in capsules.
  size_t CheckOverdueDatagram(uint32_t index, TimePoint now);
  // Returns whether the capsule keeps waiting in its datagram.
  bool CheckOverdueCapsule(uint32_t slot_index, TimePoint now);
  void ParkBlockedCapsules(Destination& destination, size_t max_count, TimePoint now);
  void Retransmit(uint32_t index, TimePoint now);
  SlotIndexes ListWaitingSlots(uint32_t datagram_index);
  Duration GetRetransmissionTimeout(const Destination& destination) const {
    return std::min(
        std::max(destination.timer.timeout(), destination.path_delay.GetMinRetransmissionTimeout()),
        Duration(capsules_.options().timeout) / 4);
  }
  // When a switch that answers nothing counts as silent, instead of slow.
  TimePoint GetSilenceDeadline(const Destination& destination) const;
  // When a blocked batch is sent if it is paused, and otherwise parked.
  TimePoint GetBlockedDeadline(const Destination& destination) const;
  void ScheduleTimers(TimePoint deadline) {
    next_timer_deadline_ = std::min(next_timer_deadline_, deadline);
    capsules_.ScheduleWork(deadline);
  }
  void ScheduleTimers(Destination& destination, TimePoint deadline) {
    if (!std::exchange(destination.is_timed, true)) timed_destinations_.push_back(&destination);
    ScheduleTimers(deadline);
  }

  // No open batch, and no timer, has an earlier deadline.
  TimePoint next_batch_deadline_ = TimePoint::max();
  TimePoint next_timer_deadline_ = TimePoint::max();
  // Of destinations.
  uint32_t blocked_count_ = 0;
  // The datagrams that ask for a sender ID, and until when Flush waits for their answers.
  uint32_t sender_id_request_count_ = 0;
  TimePoint sender_id_deadline_;
  // Of the last such datagram with a capsule that expects no reply.
  TimePoint one_way_request_time_;
  PendingCapsules& capsules_;
  port::Socket& socket_;
  Dispatcher& dispatcher_;
  // A list that includes every destination whose batch is neither empty nor blocked.
  Destination* first_open_ = nullptr;
  SentDatagrams sent_;
  // Includes every destination that is blocked, or has a datagram that is not overdue.
  std::vector<Destination*> timed_destinations_;
  // Of the last reply that an endpoint sent both directly and through the switch.
  Destination* relay_destination_ = nullptr;
  uint64_t relayed_request_id_ = 0;
  SuspectedLoss suspected_loss_;
  DestinationTable destinations_;
};

}  // namespace capsule::client
