// Connects the parts of a Channel: it runs them when they are due, passes each reply to the part
// that awaits it, and waits for input.
//
//   Admission           takes, holds or refuses a new capsule, by its Flow's credits
//   PendingCapsules     slots, request IDs and completions
//   Dispatcher          what happens between attempts: refusals, moves, retries and timeouts
//   LaneTransport       frames in shared memory, to the switches on this host
//   DatagramTransport   batches, windows and retransmissions
//   BypassTransport     capsules that skip the switch
//   BypassGate          capsules that wait for the decision to skip it
#pragma once

#include <memory>
#include <vector>

#include "base/fork.h"
#include "capsule/channel.h"
#include "client/admission.h"
#include "client/bypass_gate.h"
#include "client/datagram_transport.h"
#include "client/epoch_limit.h"
#include "client/lane_transport.h"
#include "client/lost_flows.h"
#include "client/member_scanner.h"
#include "wire/reassembler.h"

namespace capsule {

class alignas(64) Channel::Impl final : public client::PollerMember {
 public:
  Impl(const ChannelOptions& options, std::unique_ptr<port::Socket> socket)
      : PollerMember(Kind::kChannel, std::move(socket)), capsules_(options) {}

  bool Submit(const Allocation& allocation, const Program& program, const Request& request);
  void Flush();
  std::span<const Completion> Poll(Duration timeout);
  Completion Call(const Allocation& allocation, const Program& program, const Request& request);
  // May be early. TimePoint::max() when there is none.
  TimePoint GetNextDeadline() const {
    return capsules_.completed_count() > 0 || lanes_.NeedsFlush() ? TimePoint() : GetWorkTime();
  }

  // The steps of Channel::PrefetchSubmit. Each reads only what the earlier ones have loaded.
  void PrefetchSubmitFields() const;
  void PrefetchSubmitState() const;
  void PrefetchOutput() const;
  // Those of client::PrefetchInput.
  void PrefetchFields() const;
  void PrefetchPollState(const port::Lane& lane) const;
  void PrefetchForFrame(const Word* frame) const;

  bool IsInherited() const { return owner_.IsInherited(); }
  // All that a forked child uses. The rest is the parent's, and may be in the middle of a change.
  struct InheritedCompletions {
    std::vector<Completion> pending;
    std::vector<Completion> delivered;
  };
  InheritedCompletions& inherited() { return inherited_; }
  bool SubmitInChild(const Request& request);

  const client::PendingCapsules& capsules() const { return capsules_; }
  uint32_t& epoch_limit() { return epoch_limit_; }

 private:
  using CapsuleSlot = client::CapsuleSlot;

  TimePoint FlushForPoller(TimePoint now) override;

  // Of the epoch that a new capsule of `allocation` has.
  client::Flow& GetFlow(const Allocation& allocation);
  client::Flow& SelectFlow(const Allocation& allocation, client::Flow& latest_flow);
  // Returns the index of the slot.
  uint32_t AddCapsule(client::Flow& flow, const Program& program, const Request& request,
                      bool is_held);
  // For a capsule that cannot simply be written to a lane.
  void RouteCapsule(uint32_t slot_index, const Request& request, bool is_held);
  // Returns false if the capsule takes the ordinary path to its switch.
  bool RouteBypassCapsule(uint32_t slot_index, const Request& request);

  TimePoint GetWorkTime() const { return std::min(capsules_.work_time(), lanes_.check_time()); }
  // Does the sends, receives and timers that are due at `now`.
  void RunDueWork(TimePoint now);
  // Returns whether no reply can have arrived yet.
  bool SendDueBatches(TimePoint now);
  void RunTimers(TimePoint now);
  // Returns the time of its last pass.
  TimePoint RunUntilCompletion(Duration timeout);
  // Runs the channel until `get_deadline()` has passed.
  void RunUntil(auto get_deadline);
  // For a Poll long after the previous one. The next may again come too late for the capsules that
  // expect no reply, so this one waits for what they need.
  void ResumeAfterIdleness(TimePoint start_time);
  // Frees the slot of `completion`, which the caller is about to get. Returns false instead if its
  // epoch is lost and it may bypass the switch. StartBypass must follow then.
  bool Deliver(uint32_t slot_index, Completion& completion);
  // Follows the release of slots.
  void UseReturnedCredits(TimePoint now);

  bool AwaitsReply() const {
    return lanes_.HasAttempts() || datagrams_.AwaitsReply() || bypass_.AwaitsReply();
  }
  void ReceiveReplies(TimePoint now);
  void ReceiveLanes(TimePoint now);
  void ReceiveDatagrams(TimePoint now);
  // Precedes a send. Nothing else need read the answers to capsules that await no reply, and
  // without them further ones would be refused too.
  void ReceiveOneWayAnswers(TimePoint now);
  void PrefetchSlots(const wire::Datagram& datagram);
  void HandleDatagram(const wire::Datagram& datagram, TimePoint now);
  // Where a reply has come from.
  struct ReplySource {
    // Packed.
    Word address;
    // Null for a datagram.
    const client::ChannelLane* lane;
  };
  void HandleReply(const wire::ReplyView& reply, ReplySource source, TimePoint now);
  void HandleUnawaitedReply(const wire::ReplyView& reply, Word source, TimePoint now);
  void HandleRefusal(uint32_t slot_index, const wire::ReplyView& reply, ReplySource source,
                     TimePoint now);
  // For the reply to an attempt before the latest. Returns whether it completes the capsule.
  bool AcceptEarlierReply(CapsuleSlot& slot, const wire::ReplyHeader& header, TimePoint now);

  client::PendingCapsules capsules_;
  // See client::EpochLimit.
  uint32_t epoch_limit_ = client::kNoEpochLimit;
  client::FlowTable flows_;
  client::LaneTransport lanes_{capsules_, flows_, dispatcher_, *socket_};
  client::Dispatcher dispatcher_{capsules_, flows_, lanes_, datagrams_, bypass_};
  client::Admission admission_{capsules_, flows_, dispatcher_};
  client::BypassTransport bypass_{capsules_, dispatcher_, *socket_};
  client::BypassGate bypass_gate_{capsules_, dispatcher_, bypass_};
  client::DatagramTransport datagrams_{capsules_, dispatcher_, *socket_};
  client::LostFlowTable lost_flows_;
  TimePoint one_way_check_time_;
  // Null until a fragment arrives.
  std::unique_ptr<wire::Reassembler> reassembler_;
  const ProcessOwner owner_;
  InheritedCompletions inherited_;
};

inline void Channel::Impl::PrefetchSubmitFields() const {
  Prefetch(this);
  capsules_.PrefetchSubmitFields();
  Prefetch(&flows_);
  lanes_.PrefetchFields();
  Prefetch(&admission_);
}

inline void Channel::Impl::PrefetchSubmitState() const {
  const client::ChannelLane* const lane = lanes_.newest_lane();
  if (lane == nullptr) return;
  lane->PrefetchFields();
  capsules_.PrefetchFreeSlot();
  PrefetchBytes(flows_.last_flow(), 2 * kCacheLineBytes);
  PrefetchBytes(socket_.get(), port::Socket::kLanePollBytes);
}

inline void Channel::Impl::PrefetchOutput() const {
  const client::ChannelLane* const lane = lanes_.newest_lane();
  if (lane == nullptr) return;
  lane->PrefetchOutput();
  lane->writer.PrefetchControl();
  // Only a flow asks for a lane.
  Prefetch(&flows_.last_flow()->route);
}

inline void Channel::Impl::PrefetchFields() const {
  Prefetch(this);
  capsules_.PrefetchPollFields();
  Prefetch(&flows_);
  lanes_.PrefetchFields();
  dispatcher_.PrefetchFields();
  PrefetchRange(&admission_, &bypass_);
}

inline void Channel::Impl::PrefetchPollState(const port::Lane& /*lane*/) const {
  capsules_.PrefetchCompletions();
  PrefetchBytes(flows_.last_flow(), 3 * kCacheLineBytes);
}

inline void Channel::Impl::PrefetchForFrame(const Word* frame) const {
  capsules_.PrefetchSlot(reinterpret_cast<const lane::ReplyFrame*>(frame)->reply.request_id);
  Prefetch(&flows_.last_flow()->route);
}

}  // namespace capsule
