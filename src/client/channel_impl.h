// The state of a Channel. channel.cc sends, and channel_receive.cc handles replies and timers.
//
// A slot goes queued, sent, then either completed or through the backoff state to queued again.
// Invariant: a capsule is queued for a resend only between RunTimers and the send that follows it,
// so a reply never finds its capsule in a batch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "capsule/channel.h"
#include "client/batch.h"
#include "client/capsule_slot.h"
#include "client/shared_socket.h"
#include "client/staged_send.h"
#include "client/timer_lists.h"
#include "wire/reader.h"
#include "wire/udp_socket.h"

namespace capsule {

class Channel::Impl {
 public:
  using CapsuleSlot = client::CapsuleSlot;

  Impl(const ChannelOptions& options, std::shared_ptr<client::SharedSocket> shared, uint32_t index)
      : options_(options),
        shared_(std::move(shared)),
        socket_(shared_->socket.get()),
        index_(index),
        slots_(index) {}

  // Null when the socket already has two channels.
  std::unique_ptr<Impl> MakeSibling() const {
    return shared_->has_sibling.exchange(true) ? nullptr
                                               : std::make_unique<Impl>(options_, shared_, 1);
  }

  bool IsFull() const { return pending_count_ >= options_.max_pending; }
  CapsuleSlot& Submit(client::Route& route, const Program& program, const Request& request);
  // Sends each batch whose deadline is not after `limit`.
  void SendBatches(TimePoint limit);
  std::span<const Completion> Poll(Duration timeout);
  Completion Call(client::Route& route, const Program& program, const Request& request);
  // TimePoint::max() when there is none.
  TimePoint GetNextDeadline() const;

  bool HasCompletions() const { return !completed_.empty(); }
  size_t pending_count() const { return pending_count_; }
  const ChannelCounters& counters() const { return counters_; }
  const wire::UdpSocket& socket() const { return *socket_; }

 private:
  // The timer lists: one for the timeout, then one for each duration of the two backoffs.
  static constexpr uint32_t kTimeoutTimer = 0;
  static constexpr uint32_t kFirstRetryTimer = 1;
  static constexpr uint32_t kRetryTimerCount = 3;
  static constexpr uint32_t kFirstBackoffTimer = kFirstRetryTimer + kRetryTimerCount;

  // Queues the capsule for the switch in `route`, or completes it if it cannot be sent.
  void Dispatch(CapsuleSlot& slot, const client::RouteState& route, bool is_urgent);
  void AddToBatch(CapsuleSlot& slot, Address destination, bool is_urgent);
  // Sends `first` and the slots linked to it, which share a destination.
  void SendList(CapsuleSlot* first, client::StagedSend& send, TimePoint now);
  void StartReplyTimer(CapsuleSlot& slot, TimePoint now);

  // Does the sends, receives and timers that are due at `now`.
  void Advance(TimePoint now);
  void ReceiveReplies();
  // Returns whether the datagram has replies for the sibling channel.
  bool HandleDatagram(const wire::Datagram& datagram);
  // Also ends in time to look at the inbox.
  void WaitUntilReadable(Duration timeout) const;
  void HandleReply(const wire::ReplyView& reply, Address source);
  void HandleRefusal(CapsuleSlot& slot, const wire::ReplyView& reply);
  void RunTimers(TimePoint now);
  // Schedules a resend of a capsule that was not executed, or completes it after its deadline.
  void BackOff(CapsuleSlot& slot, bool may_resend_at_once = false);
  // Completes a capsule that has no results.
  void Fail(CapsuleSlot& slot, Outcome outcome);
  static void FillCompletion(const CapsuleSlot& slot, Completion& completion);
  void ReleaseDelivered();

  const ChannelOptions options_;
  const std::shared_ptr<client::SharedSocket> shared_;
  wire::UdpSocket* const socket_;
  const uint32_t index_;
  std::vector<client::Inbox::Entry> inbox_entries_;
  ChannelCounters counters_;
  size_t pending_count_ = 0;
  client::SlotPool slots_;
  client::TimerLists timers_;

  // By packed switch address. Unused when max_batch is 1.
  absl::flat_hash_map<uint64_t, std::unique_ptr<client::Batch>> batches_;
  // Includes every batch that is not empty.
  std::vector<client::Batch*> open_batches_;
  // No open batch has an earlier deadline.
  TimePoint next_batch_deadline_ = TimePoint::max();

  // Not yet returned to the caller.
  std::vector<CapsuleSlot*> completed_;
  // Returned by the last Poll or Call, whose views point into them.
  std::vector<CapsuleSlot*> delivered_;
  std::vector<Completion> completions_;
};

}  // namespace capsule
