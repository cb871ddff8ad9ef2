// The state of a Channel. channel_send.cc submits and sends, channel_receive.cc handles replies,
// and channel_resend.cc handles refusals and timers.
//
// A capsule is in a batch, then in a timer group, and then completed or, after a refusal, parked.
// Invariant: a capsule is queued for a resend only between RunTimers and the send that follows it,
// so a reply never finds its capsule in a batch.
#pragma once

#include <memory>
#include <vector>

#include "base/indexed_pool.h"
#include "capsule/channel.h"
#include "client/capsule_slot.h"
#include "client/destination.h"
#include "client/parked_capsules.h"
#include "client/reply_arena.h"
#include "client/staged_send.h"
#include "client/timer_lists.h"
#include "port/socket.h"
#include "wire/reader.h"

namespace capsule {

class Channel::Impl {
 public:
  using CapsuleSlot = client::CapsuleSlot;

  Impl(const ChannelOptions& options, std::unique_ptr<port::Socket> socket);

  bool IsFull() const { return slots_.used_count() >= options_.max_pending; }
  // Returns the index of the slot.
  uint32_t Submit(client::Route& route, const Program& program, const Request& request);
  // Sends each batch whose deadline is not after `limit`.
  void SendBatches(TimePoint limit);
  std::span<const Completion> Poll(Duration timeout);
  Completion Call(client::Route& route, const Program& program, const Request& request);
  // TimePoint::max() when there is none.
  TimePoint GetNextDeadline() const;

  bool HasCompletions() const { return completed_count_ > 0; }
  size_t pending_count() const { return slots_.used_count(); }
  const ChannelCounters& counters() const { return counters_; }
  port::Socket& socket() const { return *socket_; }

 private:
  // Returns false if the arguments and the payload do not fit a datagram.
  bool ExtendSlot(CapsuleSlot& slot, const Request& request);
  // Queues the capsule for its switch, or completes or parks it if it cannot be sent.
  void Dispatch(uint32_t slot_index, bool is_urgent);
  void AddToBatch(uint32_t slot_index, const Program& program, Word packed_address, bool is_urgent);
  // Sends the batch if it is full, and otherwise sets its deadline.
  void ScheduleBatch(client::Destination& destination, bool is_urgent);
  void SendBatch(client::Destination& destination, client::StagedSend& send, TimePoint now);
  // Requires TimerLists::BeginSend.
  void StartReplyTimer(uint32_t slot_index, CapsuleSlot& slot) {
    // List 0 is for the timeout, and the others for the retry intervals.
    const uint32_t list_index =
        std::min<uint32_t>(slot.progress.unanswered_count + 1, last_retry_list_);
    slot.timer_group = timers_.Add(slot_index, list_index * slot.progress.idempotent);
  }

  // Does the sends, receives and timers that are due at `now`.
  void Advance(TimePoint now);
  void ReceiveReplies(TimePoint now);
  void PrefetchSlots(const wire::Datagram& datagram);
  void HandleDatagram(const wire::Datagram& datagram);
  void HandleReply(const wire::ReplyView& reply, Word source);
  // Returns whether the reply completes the capsule. `source` is a packed address.
  bool HandleUnusualReply(uint32_t slot_index, const wire::ReplyHeader& header,
                          Address moved_address, Word source);
  void ReserveCompletions(size_t added_count);
  // Requires ReserveCompletions. The caller sets the outcome and the fields that come from the
  // reply.
  Completion& AddCompletion(uint32_t slot_index, const CapsuleSlot& slot);
  // Completes a capsule that has no results.
  void Fail(uint32_t slot_index, Outcome outcome);
  // Frees the slot of `completion`, which the caller is about to get.
  void Deliver(uint32_t slot_index, Completion& completion);

  // `source` has refused the latest attempt. `moved_address` is for the status kMoved.
  void HandleRefusal(uint32_t slot_index, const wire::ReplyHeader& header, Address moved_address,
                     Address source);
  // Schedules a resend of a capsule that was not executed.
  void Park(uint32_t slot_index, bool may_resend_at_once = false, bool is_first_denial = false);
  void RunTimers(TimePoint now);
  // These return their work, in capsules.
  size_t ExpireGroup(uint32_t group_index, TimePoint now);
  size_t ResendParked(TimePoint now);
  // Completes the capsule or restarts its timer, unless it returns true for a resend.
  bool HandleMissingReply(uint32_t slot_index, client::SendRecord send, TimePoint now);

  const ChannelOptions options_;
  // 0 when the timeout leaves no time for a resend.
  const uint32_t last_retry_list_ =
      options_.retry_interval < options_.timeout ? client::TimerLists::kListCount - 1 : 0;
  const std::unique_ptr<port::Socket> socket_;
  // XORed into each request ID, so that replies to an earlier socket on the same port do not match.
  const uint64_t request_id_mask_;
  ChannelCounters counters_;

  client::DestinationTable destinations_;
  // Includes every destination whose batch is not empty.
  std::vector<client::Destination*> open_destinations_;
  // No open batch has an earlier deadline.
  TimePoint next_batch_deadline_ = TimePoint::max();

  // The first completed_count_ entries of both have not been returned to the caller. Entries are
  // reused, because zeroing a new one costs as much as filling it.
  size_t completed_count_ = 0;
  std::vector<uint32_t> completed_slots_;
  std::vector<Completion> completions_;
  // Returned by the last Poll.
  std::vector<Completion> delivered_completions_;
  client::ReplyArena arena_;
  // The completions that a Call has left for the next Poll point below this position.
  client::ReplyArena::Position retained_arena_end_;

  IndexedPool<CapsuleSlot> slots_;
  client::TimerLists timers_{{options_.timeout, options_.retry_interval,
                              2 * options_.retry_interval, 4 * options_.retry_interval}};
  IndexedPool<client::SlotExtension> extensions_;
  client::ParkedCapsules parked_;
  TimePoint last_timer_run_ = Clock::now();

  // Scratch space.
  std::vector<uint32_t> sorted_slots_;
  std::vector<client::ParkedCapsules::Entry> due_entries_;
};

}  // namespace capsule
