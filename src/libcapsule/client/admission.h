// Decides whether a channel takes a new capsule, and holds those that wait for a credit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "client/dispatcher.h"
#include "client/pending_capsules.h"

namespace capsule::client {

class Admission {
 public:
  enum class Verdict : uint8_t { kSend, kHold, kRefuse };

  // The references must outlive this object.
  Admission(PendingCapsules& capsules, const FlowTable& flows, Dispatcher& dispatcher)
      : capsules_(capsules), flows_(flows), dispatcher_(dispatcher) {}

  Verdict CheckCapsule(Flow& flow, const Program& program, const Request& request) {
    if (flow.pending_count < std::min(flow.credits.limit(), flow.credits.backlog_limit()) &&
        capsules_.pending_count() <= capsules_.options().max_pending / 2) [[likely]] {
      return Verdict::kSend;
    }
    return CheckLimits(flow, program, request);
  }

  // Keeps the capsule until its flow has a credit. Its timeout runs only if others time out.
  void Hold(uint32_t slot_index);
  // The same for one that a full endpoint has refused, and of which no attempt may have executed.
  // It precedes the others, and each reply to its flow restarts its timeout.
  void HoldRefusedCapsule(uint32_t slot_index, TimePoint now);
  bool HasHeldCapsules() const { return !held_slots_.empty(); }
  // Dispatches the held capsules that have a credit.
  void ReleaseHeldCapsules(TimePoint now);
  TimePoint GetNextDeadline() const { return next_deadline_; }

 private:
  Verdict CheckLimits(Flow& flow, const Program& program, const Request& request);
  bool HasFreeSlot(Flow& flow, bool is_follow_up) const;
  // Records that a capsule of `flow` finds no credit.
  void RecordShortage(Flow& flow, TimePoint now) const;
  void RecordHeldCapsule(Flow& flow);
  // Completes the capsule if it has waited too long, and returns whether it did.
  bool ExpireHeldCapsule(uint32_t slot_index, TimePoint now);

  PendingCapsules& capsules_;
  const FlowTable& flows_;
  Dispatcher& dispatcher_;
  // In the order of their release, and never empty.
  absl::flat_hash_map<Flow*, std::deque<uint32_t>> held_slots_;
  TimePoint next_deadline_ = TimePoint::max();
};

}  // namespace capsule::client
