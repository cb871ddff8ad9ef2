// Decides what happens to a capsule between its attempts, whatever transport carries them.
//
// Invariant: unless it is idempotent, a capsule starts another attempt only after the switch has
// stated that no copy of the last one was or will be executed. An idempotent one that writes
// memory neither starts another attempt nor completes with a reply while a copy can still execute,
// unless it bypasses the switch.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "client/one_way_samples.h"
#include "client/parked_capsules.h"
#include "client/pending_capsules.h"

namespace capsule::client {

class BypassTransport;
class DatagramTransport;
class LaneTransport;

// What a transport knows about the latest attempt of a capsule.
struct Attempt {
  // When its capsule times out, which is at most twice `timeout` after the capsule's `start_time`.
  TimePoint GetDeadline(TimePoint start_time, bool follows_unanswered_attempt,
                        Duration timeout) const {
    return timeout + std::max(follows_unanswered_attempt ? start_time : send_time,
                              std::min(link_overdue_time, start_time + timeout));
  }

  TimePoint send_time;
  // Packed.
  Word switch_address;
  // False if it only asks for a sender ID.
  bool may_execute;
  // The switch may still execute it.
  bool is_in_flight;
  // When its path last carried an answer to any capsule of the channel.
  TimePoint answer_time;
  // When its link was last silent, if the switch answers probes. That link or the next one then
  // sends the attempt or its answer again.
  TimePoint link_overdue_time{};
};

// Its methods may write to a lane, but otherwise only queue capsules.
class Dispatcher {
 public:
  // The references must outlive this object.
  Dispatcher(PendingCapsules& capsules, FlowTable& flows, LaneTransport& lanes,
             DatagramTransport& datagrams, BypassTransport& bypass)
      : capsules_(capsules), flows_(flows), lanes_(lanes), datagrams_(datagrams), bypass_(bypass) {}

  void PrefetchFields() const { parked_.PrefetchFields(); }

  // Queues the next attempt of a capsule, or completes or parks it.
  void Dispatch(uint32_t slot_index);
  // For a capsule that waits for a datagram. Returns false unless a lane has taken it instead.
  bool SendInLane(uint32_t slot_index);
  // Schedules another attempt of a capsule that was not executed.
  void Park(uint32_t slot_index, bool may_resend_at_once = false, bool is_first_denial = false);
  // The switch at `source` has not executed the latest attempt, which has ended.
  void HandleRefusal(uint32_t slot_index, const wire::ReplyView& reply, Address source);
  // The allocation of `flow` is being served.
  void RecordService(const Flow& flow) {
    if (!parked_.IsEmpty()) [[unlikely]] {
      ReleaseParked(flow);
    }
  }
  // An attempt that had been repeated or given up has got its reply.
  void RecordLateReply(TimePoint now) { late_reply_time_ = now; }

  // Completes a capsule that has been sent and expects no reply.
  Completion& CompleteOneWay(uint32_t slot_index, TimePoint now);
  bool HasSentOneWay() const { return one_way_samples_ != nullptr; }
  // For a refusal that no capsule awaits. Requires HasSentOneWay().
  void HandleOneWayRefusal(const wire::ReplyView& reply, Address source);

  enum class Verdict : uint8_t { kWait, kResend, kBypass, kTimeOut };
  Verdict CheckUnansweredAttempt(const CapsuleSlot& slot, const Attempt& attempt, TimePoint now);
  // Carries out a verdict other than kWait, once the transport has given up the attempt.
  void ReplaceAttempt(uint32_t slot_index, const Attempt& attempt, Verdict verdict);
  // When the verdict becomes kBypass, unless the switch answers first. `attempt` may be null.
  TimePoint GetBypassTime(const CapsuleSlot& slot, const Attempt* attempt, TimePoint now) const;

  // Resends or completes about `max_count` of the parked capsules that are due.
  void RunTimers(size_t max_count, TimePoint now);
  TimePoint GetNextDeadline() const { return parked_.GetNextDeadline(); }

 private:
  void ReleaseParked(const Flow& flow);
  // The switch has the attempt, and replies to other overdue ones still arrive.
  bool IsQueuedAtEndpoint(const Attempt& attempt, TimePoint now) const {
    return !attempt.is_in_flight && now < late_reply_time_ + capsules_.options().retry_interval;
  }

  PendingCapsules& capsules_;
  ParkedCapsules parked_;
  // Null until a capsule has been sent without awaiting a reply.
  std::unique_ptr<OneWaySamples> one_way_samples_;
  FlowTable& flows_;
  LaneTransport& lanes_;
  DatagramTransport& datagrams_;
  BypassTransport& bypass_;
  TimePoint late_reply_time_;
  // Scratch space.
  std::vector<ParkedCapsules::Entry> due_entries_;
};

}  // namespace capsule::client
